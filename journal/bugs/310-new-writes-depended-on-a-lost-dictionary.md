# 310. New writes depended on a lost dictionary

**How it showed.** Every stored copy of a tenant's dictionary was damaged, and an alarm said so. A put that was acknowledged after that could not be read once its region had restarted.

**Cause.** The leader still had the dictionary in memory, and went on compressing with it.

**Fix.** A replica does without a dictionary once it knows both its copies to be lost (`onlyInMemory` in `shard/lost.go`). The copy in memory now mends them instead ([715](715-damage-costs-more-than-it-hit.md)).

**The test** is `TestNoNewWriteDependsOnALostDictionary` in `test/stories/damage`.

**Found by** an independent review.
