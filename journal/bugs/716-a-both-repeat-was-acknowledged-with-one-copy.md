# 716. A `both` repeat was acknowledged with one copy

**How it showed.** East made a write and then lost all its disks. Its repeat in West, with `Homeport-Durability: both`, was answered 200.

**Cause.** A repeat waited for nothing if the other region had made the write, or had ever confirmed it.

**Fix.** A `both` answer needs the peer shard's word, given after the request, that it has the entry. That holds for an entry of either log (`mirror/delivery.go`).

**Cost.** Such a repeat takes a round trip. In a cut it is refused, with an unknown outcome, since a cut looks the same as lost disks. That takes back part of the fix of [bug 46](46-a-repeat-for-both-regions-was-refused-in-a-cut.md).
The same repeat without `both` still gets its first answer.

**Tests.** `test/stories/retries/both_regions_test.go`.

**Found by** an audit of recorded requests, made by a model.
