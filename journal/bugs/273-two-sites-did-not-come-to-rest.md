# 273. Two sites did not come to rest

**How it showed.** Between two sites, after full disks, damage and false words, the regions had not settled 90 s after the last fault, though an operator was at hand.

**Open.** Not traced. In seed 81000173, full disks alone stopped whole regions during cuts, and both then waited for `homeport recover`. That looks like a wait which docs/recovery.md lists, and which the simulator does not expect.

**Test.** `TestTwoSitesComeToRestAfterFullDisks`, which is expected to fail.

**Found by** the simulator on `636df519`: 71081000109.
