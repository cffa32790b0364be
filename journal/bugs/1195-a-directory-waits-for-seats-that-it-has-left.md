# 1195. A directory on old disks waits for the seats that it has left

**Open.**

**How it showed.** Seed 160673000208 did not settle on 61ca6bd4. Drains had moved two of the three seats of East's directory. The three nodes that then held it returned on disks from before the move, and the drained nodes kept their current ones. Every node ran, but nobody led the directory again. East listed no wait, so `homeport recover` had no step to take. No check found a loss or a wrong answer.

**Cause.** Say that the directory moved from a, b and c to c, d and e.

1. Only c has a log, whose voters are a, b and c. It needs the vote of a or b.
2. Those two erased their replicas, and their cluster map seats c, d and e. `bootstrapper.tick` looks for an invitation only on a node that its own map seats, so neither makes a replica.
3. d and e learn that later map, and make empty replicas. They are no voters by c's log, and `verifier.found` founds no group while c has one.
4. c does not revive the group with them, because `historian.lastReplica` holds only for a replica that has no vote.

**What ends it.** Set c's folder aside, start c on an empty one, and run `homeport recover`. The three empty replicas found a new directory. Stopping c does not help, and nor does restarting every process.

**No fix was tried.** The first to try: let a and b accept c's invitation though their map does not seat them. They would ask the region once no controller has spoken for a long time. They would join only if their map seats c, its other seats all answer that they have no log, and nobody knows of a leader or a later map. The group then compares logs as after any loss of two disks. Those conditions matter, since a vote for a replica that is merely left over would revive a second directory. Until the group forms, status should list a wait.

**Test.** `TestADirectoryFormsOnDisksFromBeforeItsMove`, marked. It fails on 569d8299 too. `TestADirectoryFormsOnceTheSeatThatStayedIsEmptied` shows the way out.

**Found by** the simulator, with a random seed.
