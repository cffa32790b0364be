# 1061. A lapse that the witness ended listed no loss

**How it showed.** East's machines were cut off, and their copies wrote on a false `former_machines_off`, out of the witness's hearing. The copies and West's disks were then lost. The originals got their lease back from the witness, and no loss of East's writes was listed.

If the originals took over instead, wrote, and changed leaders, one was listed. But its `after_offset` was past the lost entries, so a reader who had been given those was not refused.

**Cause.** A lapse was recorded only if a word ended it, or if it lasted until the other region's new history came ([232](232-originals-listed-no-loss-for-their-copies-writes.md)). And its window began where the log ended when the shard's present leader first looked.

**Fix.** A directory records a lapse once it has had no grant for 5 s, which is less than a successor needs (`mustNoteLapse`). Only a later answer of the other region clears it. The window begins no later than the last entry that the other region is known to have had.

**What stands.** Originals that keep their lease from the witness throughout have no lapse. To them that run is a plain loss of West's disks. That is [bug 1220](1220-leased-originals-list-no-loss-of-their-copies-writes.md).

**Cost.** Two commits of the directory for each such lapse. If the other region loses power or disks before it next answers, a possible loss is listed for both regions' logs.

**Tests.** `TestALapseListsWhatCopiesWroteOutOfTheWitnessesHearing`, and three planted bugs.

**Found by** a story that a model wrote to [test an allowance's reason](../findings/strict-checks-of-lag-epochs-and-losses.md).
