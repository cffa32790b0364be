# 1195. A directory on old disks waits for the seats that it has left

**How it showed.** Seed 160673000208 did not settle on 61ca6bd4. Drains had moved two of the three seats of East's directory. The three nodes that then held it returned on disks from before the move, and the drained nodes kept their current ones. Every node ran, but nobody led the directory again. East listed no wait, so `homeport recover` had no step to take. No check found a loss or a wrong answer.

**Cause.** Say that the directory moved from a, b and c to c, d and e.

1. Only c has a log, whose voters are a, b and c. It needs the vote of a or b.
2. Those two erased their replicas, and their cluster map seats c, d and e. `bootstrapper.tick` looked for an invitation only on a node that its own map seats, so neither made a replica.
3. d and e learn that later map, and make empty replicas. They are no voters by c's log, and `verifier.found` founds no group while c has one.
4. c does not revive the group with them, because `historian.lastReplica` holds only for a replica that has no vote.

**Fix.** A node without a seat asks the seats what they hold, once no controller has spoken for 10 s (`directory/unseated.go`). It joins with an empty replica if one of them counts it as a voter,
every other answers that it has no log or counts it too, and nobody knows of a leader or a later map. Those conditions matter, since a vote for a replica that is merely left over would revive a second directory.
The group then compares logs as after any loss of two disks.

**Cost.** Three questions a beat from each such node, while there is no controller.

**What remains.** If d or e is down, it may have the current log, so a and b stay out. No word ends that. The status lists it as `node_needed`, and `recover` names the node, and goes on once it has been started, on an empty disk if its own is gone.

**Tests.** `TestADirectoryFormsOnDisksFromBeforeItsMove` and `TestFormerSeatsStayOutWhileASeatMayRememberTheMove`. `TestADirectoryFormsOnDisksFromBeforeItsMoveThoughASeatIsDead` has a seat down, and starts it. `TestAWordSparesADeadSeatOfADirectoryOnDisksFromBeforeItsMove` does not, and is marked.

**Found by** the simulator, with a random seed.
