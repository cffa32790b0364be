# 745. Three small wrong answers

**How it showed.** A tenant's `bytes` was too high after one of several records that were lost with their lengths was replaced.

**Cause.** Only a record itself had its document's length. Of several, only the sum was left ([48](48-smaller-wrong-answers.md)).

**Fix.** The store's index keeps that length beside the checksum. It goes with the damage through compactions and snapshots.

**Cost.** One to three bytes of the index for each record. A record that an earlier release stored gets them when its file is next rewritten. If several are lost before that, no count can be right until the last is replaced, and `damage_unrepaired` names them meanwhile.

**Tests.** `TestTheDeletionOfOneOfTwoLostRecordsFreesItsBytes`, and `TestReplacingTheLastLostRecordCountsATenantsBytesAfresh`.

The other two had been fixed already:

- Lag that was understated by 650 ms, by the roll call: `TestALeaderThatIsCutOffAsItHandsOverBringsNoNews`.
- A node that slept through a rejoin and then acknowledged a stranded write. `acknowledge` demands that its lease has never lapsed, whatever the terms' numbers: `TestAWriteIsNotAcknowledgedUnderALaterLease`. That story has no rival takeovers.

**Found by** the project, which had admitted it.
