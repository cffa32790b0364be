# 273. Two sites did not come to rest

**How it showed.** Between two sites, after full disks, damage and false words, the regions had not settled 90 s after the last fault, though an operator was at hand.

**Cause.** Two replicas went on by `vouch disks`. One was empty, and damage held the other, so they could commit no Restart. The third returned with a sound log, and stayed out because they seemed to be at work.
They in turn reassembled nothing, because it was up and not stuck.

**Fix.** A replica reports that it is stuck. If the heir with the best log is, the one that was left out joins them, as it does if an heir has restarted (`areStalled`).

**A second cause,** in seed 81000173. With `vouch-after`, a directory that restarted in a cut went on without a process that was two seconds late. Between two sites that history needs an operator, so the setting made things worse.
The directory now waits for the latecomer there, as it does without the setting.

**Tests.** `TestALeftOutReplicaJoinsHeirsThatDamageHolds` and `TestBetweenTwoSitesTheStandingWordAwaitsALatecomerInACut`. Both seeds pass on `683973ad` with these two changes.

**Found by** the simulator on `636df519`: 71081000109.
