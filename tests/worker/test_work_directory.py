import shutil

from qpunet.compute.worker.work_directory import create_work_directory, has_been_emptied


def test_a_successor_deletes_a_cache_that_was_emptied_and_used_again(tmp_path):
    with create_work_directory(tmp_path) as cache:
        shutil.rmtree(cache.path)
        (cache.path / "programs").mkdir(parents=True)
        cache.restore_lock()
        with create_work_directory(tmp_path):
            assert cache.path.exists()
        cache.close()  # As SIGKILL does.
        with create_work_directory(tmp_path):
            assert not cache.path.exists()


def test_a_cleaner_that_skips_the_locked_file_is_noticed(tmp_path):
    with create_work_directory(tmp_path) as sockets:
        assert not has_been_emptied(sockets.path)
        for path in set(sockets.path.iterdir()) - {sockets.path / "lock"}:
            path.unlink()
        assert has_been_emptied(sockets.path)
