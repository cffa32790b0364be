# 1002. A replay beside a lost dictionary stopped its shard

**How it showed.** Each replay of an add whose record needed a lost dictionary held all three replicas for a second, and failed other tenants' writes. A bulk replay made no item of the shard.

**Cause.** The fix of [715](715-damage-costs-more-than-it-hit.md) named lost dictionaries only in commits.

**Fix.** Replays name them too. One place heeds that, `Source.Dictionary`, and treats them like one that a re-seed went without. Such a replay is refused, and a bulk replay passes over it.

**Cost.** None.

**Test.** `TestAReplayThatNeedsALostDictionaryStopsNoOther`.

**Found by** an independent test of that fix, made by a model.
