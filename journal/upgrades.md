# The queue across an upgrade

## Problem

A plan belongs to one engine version. After an upgrade, every planned configuration failed when a host first tried to
run it, even one without a shot. Its owner needed the original files to submit it again. With the original idempotency
key that was refused: the fingerprint covered the configuration's JSON, which gains each new key's default.

## Options

| Option | Verdict |
|---|---|
| Keep the old engine for old plans | Not built. It would carry known wrong answers forward, and double the engine. |
| Restart half-run configurations in place | Not built. Committed counts would go backward. |
| Migrate when a replica opens | Not built. Hosts open at different positions, so their states would differ. |
| The host that gets a lease discards the old plan | Not built. It races with other leases, and the queue shows wrong states until each configuration's turn. |
| An entry in each term's first record names the engine | Chosen. It follows every record of the old release and precedes all scheduling, without any lock. |

A repeated submission is compared by fingerprint first. If that differs, the stored configurations are parsed with
today's models and compared again. `rerun` builds its submission in the same way. This relies on a key's default
never changing between releases, which held from 0.1 to 0.2.

## Checks

`tests/stored_data/release-*.tar.xz` were written by the releases themselves. Each has a half-run sweep and one that is
planned without shots. The earlier archives had no such sweep, and their test expected the failure.
