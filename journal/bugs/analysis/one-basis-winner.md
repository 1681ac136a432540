# A ranking of one basis named the worst cut as winner

**Found by** a tester (a model). The winner in Z had 8 times the X plus Z of the others.

**Cause.** The verdict ignored the basis.

**Fix.** It names the basis, and `winner` is null without X plus Z. The README's study and `make run` have both bases. The general tests of rankings now use a circuit without a basis, with unchanged assertions.

**Cost.** `make run` samples twice as many configurations.

**Test.** `test_ranking_of_one_basis_names_no_overall_winner`
