# 756. Wide damage was hardly repaired

**How it showed.** One node lost 1.2 million values. It passed its memory limit, its loop stood still for seconds, writes failed at healthy nodes, and no alarm was raised.

**Cause.** A sweep listed every damaged value at once. Each round of repair, of 512 values, sorted that list on the loop and compared all of it with each of the 512.

**Fix.** A sweep pauses while 16,384 values of the store await repair. Values that were sought in vain do not count, so all damage is still found. A round looks its values up by key. Wide damage raises `damage_unrepaired`.

**Cost.** The repair is still by values, which is slower than a snapshot.

**What stands.** A value that every replica within reach was asked for in vain stays in memory, at a few hundred bytes. A leader needs that list to let a put replace one, and so does a re-seed.
One sound replica within reach keeps it empty, so the fault of one machine never fills it.

**Test.** `TestWideDamageIsListedOnlyAsFastAsItIsDealtWith`.

**Found by** an independent test of the store, made by a model.
