# A restore that keeps client files

## Problem

After the loss of a majority, `restore` made a new certificate authority, so every user needed a new client file.
The new authority was also all that kept returning hosts away from the restored cluster.

## Options

| Option | Verdict |
|---|---|
| Keep the authority, and revoke the old hosts' certificates | Not built. A backup does not know hosts that joined later, and callers do not check the revocation of the host that they call. |
| Keep the authority, and add a cluster ID to every handshake | Not built. Agents, etcd and nodes each have a handshake, and etcd's is not ours. |
| A new authority, signed by the old one | Chosen. Only the client port presents the chain, so clients trust the new hosts and old hosts cannot call them. |

Separation is not enough. Client files still list the old hosts, and a majority of them would elect a leader and accept
sweeps. A client that has seen the restored cluster gets 503 from them, but each CLI command is a new client. So the
restored leader calls each old host twice a second, with the chain as its certificate, until that host has recorded
its replacement and stopped. An old majority that clients can reach and the restored leader cannot still serves:
nothing can tell it of the restore.
