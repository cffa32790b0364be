# 975. `vouch-after` made two writers

**How it showed.** Seed 152671000164. East handed a tenant to West, and returned on disks from before that, with `vouch-after` set. The link was cut, and both regions acknowledged the tenant's writes until the heal. The documents said only that such a restore loses unreplicated writes.

**Cause.** The standing word let a restarted shard go on in a cut without its peer shard. The simulator could not show it while it turned the setting off before restoring disks (bug 711).

**Fix.** The word stands in for the peer shard only once the other region is deposed and its lease has expired (`presumedCurrent`).

**Rejected.** Calling the restore a false word, in the checker and the promises. A setting is given once and forgotten, so it should not be able to break the one rule.

**Cost.** Under `vouch-after`, a shard whose three machines all lose power in a cut waits for the link or an operator, as it does without the setting.

**Test.** `TestAFalseStandingWordMakesNoSecondWriter`.

**Found by** the simulator's random runs.
