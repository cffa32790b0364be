# 745. Three small wrong answers

**Still open: a tenant's `bytes` is too high** after one of several records that were lost with their lengths is replaced. Only the sum of those lengths is left anywhere, so no count can be right until the last is replaced ([48](48-smaller-wrong-answers.md)).
A fix would keep each length a second time, in the index. It was not tried. The marked test is `TestTheDeletionOfOneOfTwoLostRecordsFreesItsBytes`.

The other two had been fixed already:

- Lag that was understated by 650 ms, by the roll call: `TestALeaderThatIsCutOffAsItHandsOverBringsNoNews`.
- A node that slept through a rejoin and then acknowledged a stranded write. `acknowledge` demands that its lease has never lapsed, whatever the terms' numbers: `TestAWriteIsNotAcknowledgedUnderALaterLease`. That story has no rival takeovers.

**Found by** the project, which had admitted it.
