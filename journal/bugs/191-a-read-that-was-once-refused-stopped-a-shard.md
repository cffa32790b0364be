# 191. A read that was once refused stopped a shard

**How it showed.** A region came back on old disks of different moments. Two replicas of a shard were erased for the third, whose index was damaged. All three disks refused some reads for a few seconds. The shard then stayed stopped, though the other region could re-seed it.

**Cause.** A group is not reassembled while a disk may yet return what it has refused. But an erased replica never read its keys again, and a damaged index hid the values of the third. So the refusals stayed on their lists.

**Fix.** A replica without a state reads again, in each round of repair, what its disk has refused (`RecheckRefused` in `storage/segments/damage.go`). That writes nothing, and learns only what a restart would.

**Test.** Seed 1021010865 of `test/simulation`, which took this course after the fix of bug 185. There is no story, so a later change may take the seed elsewhere.

**Cost.** None.

**Found by** the simulation, while a developer was fixing bug 185.
