# Replays were outside the shares

**Found by** a model, by reading. Beside one user's six parallel requests for samples, three others got 57 CPU seconds in 50 s on 3 cores, instead of about 100.

**Cause.** Replays run on the hosts without a lease, and only their number was limited.

**Fix.** The leader charges them, and delays a user's next one beyond a share. That applies only on hosts that compute, and while another user has work.

**Tests.** `test_replays_get_a_share_and_count_in_it` and `test_a_replay_is_charged_and_delays_only_its_users_next_one`.

**Cost.** A long export of samples is slower on a busy small cluster. Hosts have a further call, `charge_replay`.
