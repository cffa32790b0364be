# 2550. Equal adds on a returning disk counted once

**How it showed.** Eight clients added 1 to a counter, with no idempotency key. East acknowledged 400 adds in a cut and lost its disks, and one disk came back. Forcing the 400 items made 257, and closed the rest as `superseded`.

**Cause.** A rescued write with no key is known by its date in milliseconds and its content, so that its command on one disk and its entry on another are one write. Equal writes of one millisecond were one write too.

**Fix.** From level 5, two such items are different writes if both are entries with different offsets, or both are commands with different IDs (`rules/ledger_twins.go`). They keep their shared key, as two uses of one key do.
A key with the offset in it would have changed what both regions file, and they reach a level at different entries.

Below that level a leader refuses the replay of such an item, and says to finish the upgrade.

**Cost.** One more read to judge a rescued write that has no key.

**What stands.** Until the upgrade is finished, one that comes in a later batch than its equal is not filed, and a discard closes both. `TestEqualAddsAreAllFiledBeforeTheUpgradeIsFinished` is expected to fail.
At any level a command and an entry cannot be told apart. If one disk has only some such writes, as commands, and another has more, as entries, the first to return can hide the rest.

**Tests.** `shard/twins_test.go`.

**Found by** a model, testing on real processes.
