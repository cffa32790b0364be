# 275. A former machine took its name back

**How it showed.** East was founded again while two of its former machines ran, out of reach. When they came into reach, one took the name `east-0` from the running node, erased its replicas, and got the lease. It acknowledged nothing under an old epoch. The directory began a history, and the lease lapsed for half a second.

**Cause.** No node of the new region remembered the former disks, so the calendars ordered their IDs, and those had gone back. Neither former machine was heard while its successor ran.
But what each said of the *other's* disk was believed. With that mended, a node still followed the former controller's hint, took its map, and so passed the lease on.

**Fix.** While a node is heard at one address, nothing that its namesake says of disks or of controllers is believed (`HearsElsewhere`). That is as if the message were lost, so it is safe.

**Tests.** `TestAReplacedEastDoesNotWriteOnItsSuccessorsLease`, and `TestFormerMachinesDoNotTakeTheirNamesBackThroughEachOther`, which sets the calendars.
The second passes without either half of the fix, since a node also refuses the former directory's map (`mayFollow`).
So each half has a test of its own, which catches its planted bug: `TestWhatARunningNodesNamesakeSaysOfDisksIsNotBelieved` and
`TestTheHintOfARunningNodesNamesakeIsNotFollowed`.

**Found by** that test.
