"""An expected failure without `raises`, or one that is not strict, can hide a broken test."""


def is_valid_mark(mark):
    return mark.kwargs.get("raises") not in (None, Exception) and mark.kwargs.get("strict", True)


def test_every_collected_expected_failure_is_strict_and_names_its_exception(request):
    assert request.config.getini("xfail_strict")
    invalid_node_ids = [
        item.nodeid
        for item in request.session.items
        if not all(map(is_valid_mark, item.iter_markers("xfail")))
    ]
    assert invalid_node_ids == []
