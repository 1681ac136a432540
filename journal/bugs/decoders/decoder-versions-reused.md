# Counts of a decoder's former version were reused

A model tester upgraded `tesseract-decoder` on a worker whose host lacked it. The next sweep reused all 4,096 shots, with
283 errors instead of 280. Two versions could also have mixed in one configuration.

Cause: admission and the reuse keys covered only the libraries that the host has.

Fix: each executor states its optional decoders' and plug-ins' versions. The plan records that of the machine that made it,
both reuse keys cover it, and only machines with that version get the work. If only other versions are connected for 30 s,
the configuration is computed again, or it would wait for ever after an upgrade.

Tests: `test_reuse_key_follows_everything_that_determines_a_batch` and `test_a_configuration_never_mixes_decoder_versions`.

Cost: machines with another version do not help with a running configuration.
