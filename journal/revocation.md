# Refusing a removed host

## Problem

A host that was removed while it was lost could return with a valid certificate. It had no vote, but it could
read the ledger, append entries, write to etcd and use other machines' nodes.

## Options

| Option | Verdict |
|---|---|
| Accept only current members | A host with an empty or old ledger does not know the members, and would refuse the leader that repairs it. |
| Refuse removed names | A name may join again. A host that has seen the removal but not the return would refuse that member for as long as it leads. |
| Short-lived certificates | A wrong clock would disconnect a host. |
| Refuse the serial numbers of removed hosts | Chosen. A revocation is permanent, so an old list errs only towards accepting. |

The ledger did not know any certificate, because hosts issue their own from `join.json`. Each host now
registers its serial number with an ordinary entry. A field of the membership would have made that a
membership change for each host, and those run one at a time.

- Agents check every frame, not only the handshake, so an open connection ends its service too.
- etcd reads a CRL file at each handshake and checks no signature (`checkCRL` in `listener_tls.go`), so the
  host signs it with its own key and etcd needs no restart. A missing file makes etcd refuse everybody, so it
  lies beside the identity and not on the disk that may be wiped.
- Python's `ssl` can check a CRL too, but only one that the authority has signed, and only after a reload of
  the context. Nodes look the serial number up in a text file instead, once for each connection.
- The operator's commands called all local hosts with the first one's certificate. They now use each host's own.

`join.json` holds the authority's key on every host, so that the key survives any minority. Whoever keeps a copy
can issue a new certificate. Revocation therefore stops a returning host, not its owner.
