# Four faults of the dashboard and the report

**Found by** a tester (a model). Back lost the position in the lists, the progress bar ignored `max_errors`, hiding one curve hid all marks of plan changes, and the table of links named no switch.

**Cause.** A new visit built its lists anew. The bar divided by the requested shots. One trace held the marks of all curves. The table had only the QPUs.

**Fix.** The scroll offsets outlast a visit, and return with the same lists. The expected finish bounds the shots to come. Each curve has its own marks, which the caption explains. A link names the first switch with both of its QPUs.

**Cost.** The marks have no legend entry.

**Test.** `test_back_returns_to_the_position_in_the_list`, `test_progress_bar_follows_the_expected_finish`, `test_hiding_one_series_keeps_the_plan_changes_of_the_others`, `test_legend_hides_the_plan_changes_of_its_own_series`, `test_each_link_names_the_first_switch_with_both_of_its_qpus`
