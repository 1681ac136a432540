from qpunet.compute.worker.program_cache import ProgramCache


def publish(cache, name, content="program"):
    directory = cache.create_directory()
    (directory.path / "link.bin").write_text(content)
    cache.publish_directory(directory, name)
    return directory


def test_eviction_bounds_the_cache_and_spares_what_any_host_has_open(tmp_path):
    first_host, second_host = ProgramCache(tmp_path), ProgramCache(tmp_path)
    with publish(first_host, "open"):
        for index in range(100):
            publish(second_host, f"closed-{index}").close()
        second_host.evict()
        assert len(list(tmp_path.rglob("link.bin"))) == 17
        assert first_host.open_directory("closed-0") is None
        with second_host.open_directory("open") as directory:
            assert (directory.path / "link.bin").read_text() == "program"


def test_a_second_publication_leaves_both_directories_usable(tmp_path):
    cache = ProgramCache(tmp_path)
    with publish(cache, "name", "first") as first, publish(cache, "name", "second") as second:
        assert (first.path / "link.bin").read_text() == "first"
        assert (second.path / "link.bin").read_text() == "second"
        first.delete()
        assert cache.open_directory("name") is None


def test_a_nearly_full_disk_keeps_few_unused_directories(tmp_path, monkeypatch):
    cache = ProgramCache(tmp_path)
    monkeypatch.setattr(cache, "_get_free_bytes", lambda: 8 * 2 * len("program"))
    for index in range(10):
        publish(cache, f"closed-{index}").close()
    cache.evict()
    assert len(list(tmp_path.rglob("link.bin"))) == 2


def test_a_failed_build_is_evicted_at_once(tmp_path):
    cache = ProgramCache(tmp_path)
    with cache.create_directory() as directory:
        (directory.path / "link.bin").write_text("a part")
        cache.evict()
        assert directory.path.exists()
    cache.evict()
    assert not directory.path.exists()


def test_hosts_leave_most_of_their_disk_to_the_ledger(tmp_path, monkeypatch):
    cache = ProgramCache(tmp_path, host_count=3)
    monkeypatch.setattr(cache, "_get_free_bytes", lambda: 11 << 30)
    assert 5 << 30 < 3 * cache.compute_budget(0) < 5.5 * 2**30
