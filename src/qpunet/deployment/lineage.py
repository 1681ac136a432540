"""Chains the authorities of clusters that descend from one original cluster.

A host or client trusts only its own cluster's authority, and OpenSSL follows a single chain. So a
cluster can retire another one, and serve its clients, only if that one is in its lineage: its own
authority, then those of its predecessors, each of which has signed the one before it.
"""

import itertools

from msgspec.structs import replace

from qpunet.network.identity import JoinFile, Predecessor
from qpunet.network.tls import cross_sign_authority


def list_lineage(join_file: JoinFile) -> list[str]:
    """Return the certificates of the authorities, from the cluster's own to the original one."""
    return [join_file.authority.certificate, *(p.ca_certificate for p in join_file.predecessors)]


def rebase_lineage(join_file: JoinFile, base: JoinFile) -> JoinFile:
    """Return `join_file` with the lineage of `base` from their first common authority on."""
    shared = list_lineage(base)
    own = [*itertools.takewhile(lambda p: p.ca_certificate not in shared, join_file.predecessors)]
    certificate = cross_sign_authority(list_lineage(join_file)[len(own)], base.authority)
    link = Predecessor(base.authority.certificate, certificate, tuple(base.seeds))
    return replace(join_file, predecessors=(*own, link, *base.predecessors))


def merge_lineages(first: JoinFile, second: JoinFile) -> JoinFile:
    """Return a join file whose lineage includes both, or `first` if their keys cannot sign one."""
    candidates = [first, second]
    for join_file, base in itertools.permutations([first, second]):
        if join_file.authority.certificate not in list_lineage(base):
            candidates.append(rebase_lineage(join_file, base))
    expected = {*list_lineage(first), *list_lineage(second)}
    return next((file for file in candidates if set(list_lineage(file)) == expected), first)
