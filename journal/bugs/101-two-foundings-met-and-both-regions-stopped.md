# 101. Two foundings meet, and both regions stop

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), East had moved to new machines. Its founders started on empty disks and founded it again, and West came back on disks from before the move.
West rightly ignored the second founding, and the first went on writing with the witness's lease. When the network was mended, both regions stopped until East was given `vouch region`. No write was lost.

**Cause.** The second founding's replicas gave up their history, and so asked the first one's groups for a Restart that lists a possible loss. The first directory then counted as restarted, and waited for West to confirm it.
West took it for a stranger, since its old disks name the founders' addresses ([bug 26](26-a-region-was-founded-twice.md)). West waited to be confirmed too, so it could not take over.

**Fix.** A replica of a directory asks for no Restart if the winner sits on other machines (`isOtherFounding` in `replica/rival.go`). A directory lists no losses, and the winner has forgotten nothing. The shards still restart and list theirs.
If West has dealt with the second founding, it takes the first over as before.

**Test.** `TestARegionThatMeetsItsSecondFoundingNeedsNoOperator`, in `test/stories`: with a witness on empty disks and on copies, and between two sites on empty disks.

**Cost.** None.

**Found by** an independent reader's check of the promises, on real processes.
