# 1210. A failed scan counted as agreement

**How it showed.** A replica that may be the odd one, as each is after the upgrade, answers nobody until a comparison finds another like it.
In unit tests an odd replica answered all the same, once its own scan or another's had met a damaged value, or hung for 30 s. It was not shown on real processes.

**Cause.** A scan ended at the first damaged value, with no checksum. So that a value which is lost everywhere would not silence the shard, `isBacked` let a missing checksum match any.

**Fix.** A scan goes past a damaged value, and sums up its key alone. Two replicas back each other only if both scans reached the last key with the same sum (`replica/divergence.go`).
A comparison in which a replica could not read everything is repeated even while a voter is down, since a repair may have come since.

**Cost.** A field in the heartbeats of a damaged replica. After the upgrade, a replica whose damage no other shares is silent until it is mended and compared again.

**What it left.** A sum that left values out condemned nobody. [2701](2701-a-lost-value-hid-an-odd-replica.md) ended that.

**Tests.** `TestAScanThatIsGivenUpBacksNobody` and `TestAScanThatMeetsDamageBacksOnlyAReplicaLikeItsOwn`.

**Found by** a model that read the code.
