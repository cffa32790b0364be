# 2425. The witness forgot its histories after going back

**How it showed.** The witness was upgraded and went back to 0.4.0, where a region began a history. Upgraded again, it called its sound file damaged, and dropped its list of retired histories. The first fix of [2342](2342-one-damaged-byte-at-the-witness-fenced-both-regions.md) had brought this, and it was never released.

**Cause.** The checksum was a new field. 0.4.0 keeps a field that it does not know, and wrote it back beside the changed list. We had seen that, and wrongly let it stand as a cost.

**Fix.** The checksum is an earlier value of a field that 0.4.0 knows. The later value wins, so that release writes back a plain list.

**Test.** `TestAListThatAnEarlierReleaseHasChangedIsRead`.

**Found by** a model, testing on real processes.
