# 270. A node that was cut off gave a healthy voter up

**How it showed.** In seed 2000005112, between two sites, one of East's processes restarted and was cut off for longer than `vouch-after`. When it returned, East waited for `homeport recover`. Nothing was lost.

**Cause.** The node counted its own isolation as the other voters' silence. It heard one of them a moment before the other, and went on at once without the second. That began a history of the directory.

**Fix.** On the standing word, a replica gives a voter up only once it has heard the others for a second (`canSpare` in `replica/absent.go`).

**The test** is `TestANodeThatRestartsCutOffGivesNoVoterUpAsItReturns` in `test/stories/olddisks`.

**Found by** the simulator's random runs.
