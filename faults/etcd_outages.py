"""Scenarios in which the etcd program is deleted, fails, or has different versions on the hosts."""

import os
import shlex
import shutil
from collections.abc import Sequence
from pathlib import Path

from faults.deployment import Deployment, Host
from faults.liveness import wait_until
from faults.scenario_steps import Run
from qpunet.control.replication.etcd.binary import find_etcd, read_etcd_version
from qpunet.support.paths import get_cache_directory

NEWER_ETCD_VARIABLE = "FAULTS_NEWER_ETCD"
"""Names an etcd of the next minor version. Without it, `mix_etcd_versions` emulates one."""

_FAILURE = "cannot load libinjected.so"
_WRAPPER = """#!/bin/sh
host=$(tr '\\0' '\\n' < /proc/$PPID/cmdline | grep -x 'host-[0-9]*')
[ -f {directory}/etcd-$host.sh ] && . {directory}/etcd-$host.sh
exec {etcd} "$@"
"""
_REFUSE_TO_JOIN = """case "$*" in *cluster-state=existing*) echo '{"level": "fatal", \
"msg": "discovery failed", "error": "incompatible with current running cluster"}'; exit 1; esac"""
"""What etcd 3.4.16 does when it is added to members of version 3.5.1."""


def get_kernel_environment() -> dict[str, str]:
    """Return the variable with which a cluster that has another cache reuses compiled kernels."""
    return {"NUMBA_CACHE_DIR": os.getenv("NUMBA_CACHE_DIR", str(get_cache_directory() / "kernels"))}


def install_etcd_wrapper(deployment: Deployment) -> None:
    """Give the cluster a cache of its own, whose etcd first runs a script for its host."""
    program = deployment.directory / "user-cache" / "qpunet" / "bin" / "etcd"
    program.parent.mkdir(parents=True)
    directory, etcd = shlex.quote(str(deployment.directory)), shlex.quote(str(find_etcd()))
    program.write_text(_WRAPPER.format(directory=directory, etcd=etcd))
    program.chmod(0o700)
    deployment.environment |= get_kernel_environment() | {
        "XDG_CACHE_HOME": str(program.parents[2]),
        "QPUNET_ETCD": str(program),
    }


def _get_script(run: Run, host: Host) -> Path:
    return run.deployment.directory / f"etcd-{host.name}.sh"


def _wait_for_cause(run: Run, hosts: Sequence[Host], condition: str) -> None:
    def is_named() -> bool:
        replies = [run.deployment.get_document(host, "/health") for host in hosts]
        replies.append(run.deployment.get_document(run.deployment.hosts[-1], "/v1/cluster"))
        return all(_FAILURE in str(reply) for reply in replies)

    with run.measure_duration(f"cause named when {condition}"):
        wait_until(is_named, f"health and status do not name the cause when {condition}")


def break_etcd_program(run: Run) -> None:
    """etcd cannot start on one host, and then on any. The hosts must say why, and recover."""
    deployment = run.deployment
    for hosts in (deployment.hosts[:1], deployment.hosts):
        processes = deployment.list_role_processes("etcd", hosts)
        for host in hosts:
            _get_script(run, host).write_text(f"echo {_FAILURE}; exit 127")
        with run.injector.disturb_processes("kill", "etcd", processes):
            _wait_for_cause(run, hosts, f"etcd fails on {len(hosts)} of {len(deployment.hosts)}")
            for host in hosts:
                _get_script(run, host).unlink()
        run.wait_for_recovery()
        deployment.wait_for_etcd_members()


def _build_version_scripts() -> tuple[str, str]:
    """Return the scripts of an older and a newer host."""
    if newer_etcd := os.environ.get(NEWER_ETCD_VARIABLE):
        return "", f'exec {shlex.quote(newer_etcd)} "$@"'
    minor = read_etcd_version(find_etcd())[1] // 2 * 2  # The options change at 3.6.
    template = '[ "$1" = --version ] && echo etcd Version: 3.{}.16 && exit\n'
    return template.format(minor) + _REFUSE_TO_JOIN, template.format(minor + 1)


def mix_etcd_versions(run: Run) -> None:
    """All hosts but the first get a newer etcd, which refuses a member of an older version."""
    older_host, *newer_hosts = run.deployment.hosts
    older_script, newer_script = _build_version_scripts()
    run.deployment.wait_for_etcd_voters()
    for host in newer_hosts:
        _get_script(run, host).write_text(newer_script)
    processes = run.deployment.list_role_processes("etcd", newer_hosts)
    with (
        run.injector.crash_hosts([older_host]),
        run.injector.disturb_processes("kill", "etcd", processes),
    ):
        _get_script(run, older_host).write_text(older_script)
        run.workload.wait_for_new_sweep()
    with run.measure_duration("etcd complete after the older host returns"):
        run.deployment.wait_for_etcd_voters()
    for host in run.deployment.hosts:
        _get_script(run, host).unlink()


def delete_user_cache(run: Run) -> None:
    """The user's cache is deleted with the etcd program in it, and each agent in turn restarts."""
    run.deployment.wait_until_ready()
    with run.injector.record_fault("delete cache", ""):
        shutil.rmtree(run.deployment.environment["XDG_CACHE_HOME"])
    for host in run.deployment.hosts:
        with run.injector.terminate_agent(host):
            pass
        run.deployment.wait_until_ready()
    run.deployment.wait_for_etcd_voters()
