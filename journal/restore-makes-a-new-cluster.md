# A restore makes a new cluster

This replaces the design in `restore.md`.

## Problem

`restore --keep-authority` kept client files valid, so one file reached two clusters. Whatever the former one acknowledged was lost.
Release 0.4 tried to stop that cluster through marker files, records in the user's home and cache, probes between the hosts, and a
header that clients stored. It also repeated the revocations that came after the backup, from five sources. That was about 800 lines in eight
modules, and over twenty `bug-*.md` entries here. Four expected failures remained: an unreachable former majority, a revived token after
the loss of all records, and two ways in which a trial restore revoked a user of the real cluster.

None of them can be fixed. A cut-off host cannot learn that it is replaced, and a backup cannot know what followed it.

## Options

| Option | Verdict |
|---|---|
| Keep repairing afterwards | No. Each source of evidence can be lost, or can come from a trial. |
| A lease that former hosts must renew | No. It would rest a promise on a clock, and stop a healthy cluster whose operator is away. |
| Revoke all tokens at a restore | Safe, and needs no ledger state. But 40 users would each need a new secret, over a private channel. |
| A new authority, and disabled tokens | Chosen. Users keep their secret, and all get one public file. |

## Decisions

- No client file trusts both clusters, so a former host needs no stopping for safety. It is simply another cluster.
- The tokens are disabled by the record that creates the cluster, not by `restore`. So a directory that 0.4 restored but never started gets the same treatment.
- `user enable` takes names, and has no `--all`. The administrator's memory of later revocations is the only safeguard, and one flag would skip it.
- A disabled administrator does not count when the last administrator is protected from revocation.
- `update-file` reads a file instead of fetching the certificate from the new address. Trust on first use would send the token to whoever answers there.

## What stays for released directories

Two reads remain. A directory with a `replaced-by` file does not start, as in 0.4: the restored cluster may still accept its client files.
A host with a `chain.pem` still presents it, since those files must keep working.

## Cost

After a real restore, each user runs one command, and the administrator two. A former cluster that is left running still serves the files that were not updated.
