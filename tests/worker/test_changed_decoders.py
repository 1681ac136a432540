"""Whether work continues after a plug-in's files change under a running host."""

import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from qpunet.scheduler.work import WorkTraits
from qpunet.spec.optional_decoders import DecoderChangedError, _hash_package
from qpunet.worker.lease_runner import LeaseRunner
from tests.support.scheduling import Simulation


@pytest.mark.xfail(
    reason="an executor keeps the version of a partly installed package until its restart",
    raises=DecoderChangedError,
    strict=True,
)
def test_an_executor_accepts_a_plugin_after_its_identical_reinstallation():
    read_version = Mock(return_value="1+partial")
    resources = Mock(version_readers={"plugin:mine": read_version}, changed_versions={})
    resources.info.decoder_versions = {"plugin:mine": "1+complete"}
    member = Mock(source=Mock(configuration_json=b'{"decoder": "plugin:mine"}'))

    def check_new_lease():
        runner = Mock(_resources=resources, members={member.source.key: member})
        asyncio.run(LeaseRunner._require_unchanged_decoder(runner, member.source.key))

    with contextlib.suppress(DecoderChangedError):
        check_new_lease()
    read_version.return_value = "1+complete"
    check_new_lease()
    assert not resources.changed_versions


@pytest.mark.xfail(
    reason="a host with a changed decoder counts as able to run its former version's plans",
    raises=AssertionError,
    strict=True,
)
def test_a_host_with_a_changed_decoder_does_not_block_its_plans_replacement():
    simulation = Simulation(0, hosts_per_machine=1, core_count=2)
    host = simulation.add_machine(2, decoders=["tesseract"])
    [job] = simulation.submit("ada", 1, 1000, 0.5, 0.5, traits=WorkTraits(decoder="tesseract"))
    simulation.run(5)
    host.failure = lambda _: ("transient", "the decoder has changed", 0, False, False, True)
    simulation.add_machine(2, is_worker=True, decoders=["tesseract"], decoder_version="2")
    simulation.run(60)
    assert job.verdict == ("obsolete", 'no machine can run decoder "tesseract" 1 any more')


@pytest.mark.xfail(
    reason="a plug-in's version covers its whole package", raises=AssertionError, strict=True
)
def test_a_script_that_nothing_imports_does_not_change_a_plugins_version(tmp_path, monkeypatch):
    (package := tmp_path / "edited_plugin").mkdir()
    (package / "__init__.py").touch()
    monkeypatch.syspath_prepend(tmp_path)
    expected = _hash_package(package.name)
    (package / "plot.py").write_text("print(1)\n")
    assert _hash_package(package.name) == expected
