# 901. A log of 0.2.0 applied differently

**How it showed.** A start applies the Raft log again from the last checkpoint, which is at another place on each replica. After the upgrade some commands of 0.2.0 had another effect, so replicas could differ.

**Cause.** Fixes since 0.2.0 changed what a command does. Some went by `afterFirstRelease`, which 0.2.0 sets too, and three by nothing:

- a replay under a name that has had a deletion (`judgeTenant`);
- which items a deletion erases (`doomedUnder`);
- whether a survivor that missed an epoch bump gives way (`yieldsTo`).

**Fix.** All go by `beforeThirdRelease`. The three were found by comparing the tokens of every function of the shard and the directory with those of 0.2.0. The directory's commands had not changed.

**Cost.** The old rules stay in the code for as long as folders of 0.2.0 are opened.

**Tests.** `TestEarlierReleasesLogsApplyAsTheyDid`, now with two stories of deletions and namesakes; `TestACommandOfTheSecondReleaseKeepsItsVerdict`; and two of `shard/identity_test.go`.

**Found by** the test of earlier releases' logs, and a review of the code made by a model.
