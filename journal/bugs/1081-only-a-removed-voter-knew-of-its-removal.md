# 1081. Only a removed voter knew of its removal, and the group elected nobody

**How it showed.** In seed 151671000172 on `cfb5ca22`, a shard had no leader for good, though all its nodes ran. The status
listed no wait for it. Damage and `vouch disks` led there in the seed. But it takes only the leader's death at the end of a
move, and a restart of the other processes.

**Cause.** A group moves from c to d, and a dies when only c has heard that its removal is committed. b and d take c's word
when they compare logs, so they go on as two of three. Their Raft still counts four voters. `learnMembership` would tell it,
but believed only a replica that had compared logs, and one that knows of its own removal never does. After `vouch disks`,
c is also left out of the recovery generation. If a returns, it then waits for b and d, which seem to be at work.

**Fix.** A replica takes the commit from any other whose membership is that very entry of its own log, after the same Restarts
(`commitShownBy` in `replica/membership_change.go`). It does so before it concludes, or begins a recovery generation.

If c is down too, nobody can tell of the commit. On `vouch disks`, whichever of b and d has the best log then takes the removal
in it to be committed, unless either has seen a later term (`presumeRemoval`).

**Cost.** None.

**What still waits.** While a is down, b and d go on counting four voters if neither has the entry, because one of them is on
an old disk. No word ends that. The status lists it as `node_needed`, and `recover` names a, and goes on once it has been started,
on an empty disk if need be. If c is down too, b and d cannot know that, so `recover` names the nodes once its word has not helped for 12 s.

We had believed that starting a always ended the wait. It did so only before any word. On a word, b and d began a recovery generation
without c. a could then never compare logs, since c was up and in another generation, and c waited for b and d. Now no
generation begins among replicas that could elect nobody (`cannotElect` in `replica/absent.go`).

For a while the wait had no marked test and was in no list, since its test had been rewritten to start the node. A fix needs c, which has left the group, to hand its last entries to b and d. That was not tried.

**Rejected.** b could write that membership afresh, as `revive` does. Its log would then outrank a's, which has acknowledged
writes that b lacks. If d died and a returned before the Restart, those would be given up without need.

**Test.** `TestARemovedReplicaThatRestartsDoesNotStrandTheOthers`, `TestRecoverGoesOnWithoutTheLeaderAndARemovedVoter` and
`TestAPresumedRemovalLosesNothingIfTheOthersReturn`. For what waits: `TestAWordSparesTheLeaderThoughOnlyARemovedVoterHasItsRemoval`, which is marked, `TestRecoverGoesOnThoughOnlyARemovedVoterHasItsRemoval`,
`TestAWordInVainDoesNotShutARemovedVoterOut` and `TestRecoverAsksForANodeOnceItsWordHasNotHelped`.

**Found by** the simulator's fresh seeds, run by a model.
