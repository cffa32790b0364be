# 796. A clean stop of the whole cluster lists a loss

**Open.** The upgrades from 0.2.0 with no reboot are marked, in `TestWhatEarlierReleasesStoredOpensWhole`. They compare tenants and records before they fail.

**How it shows.** The epochs rise, a possible loss is listed, and repeats under earlier idempotency keys are refused.

**Cause.** The witness has restarted too, so nothing rules out that a region ran elsewhere meanwhile ([313](313-a-witness-on-an-old-disk-hid-a-successor.md)).

**Found by** the project's own tests.
