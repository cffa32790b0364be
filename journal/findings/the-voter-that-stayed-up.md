# The voter that stayed up

2027-01-05

**The problem.** With `vouch-after`, replicas B and C [go on without A](../decisions/what-needs-a-human.md). If the word is false and B's disk is old, that should cost the writes that only A and B had,
and be listed as a possible loss. Every test of it had A restart, so that it compared logs and was erased. A review let A stay up instead, cut off or paused.
A then returns with a longer log, under terms that B has forgotten, and Raft prefers it.

| A was | What happened |
|---|---|
| Cut off | A was elected and could commit nothing. The shard stopped for good |
| Paused while it led | B erased itself for A's history. All that B and C had acknowledged was lost, and with it the `Restart` that reported the first loss |
| Cut off, and C then lost its disk | The same loss |

`TestAVoterThatStayedUpYieldsToThoseThatWentOnWithoutIt` tells these stories and three more.

## What we tried

| Option | Result |
|---|---|
| Begin an era, as `vouch disks` does | Not built: it [can lose a write although the word is true](../decisions/what-needs-a-human.md#what-we-built) |
| Raise the term by 2²⁰ on going on without a voter | Mends those three, and keeps the two histories from using one term. We guessed that it was enough. It is not if A and B had earlier gone on without C, since A's term was raised too |
| Raise the term to the time of day | Not built. It would order the raises, but no answer may depend on the calendar |
| Also ignore a node's claim to lead while its log is better and lacks our last `Restart` | Mends the rest. Its answers still raise our term, so the next entry outranks it. Chosen, with the raise |

Two smaller rules followed.

- A replica noticed a contradiction only in the part of its log that it still had, so one whose log was trimmed past the leader's end stayed behind for ever.
  Terms only rise along a log, which shows the contradiction without the entry.
- If each history has a `Restart` of its own and the third replica restarts just then, either may win. We cannot keep both, so the replica that is erased now
  has the group commit another `Restart`, which lists a possible loss.

The word also used to cover a disk that the watermark had shown to be old. It no longer does.

## What remained

`TestRandomLossesAreReported` loses any number of disks while voters are missing, and demands that a lossy `Restart` follow every acknowledged write that is gone.
Run more of it with `go test ./internal/core/raft/replica -run TestRandomLossesAreReported -seeds 2000`.

This left two faults open: a crash could drop the report of an erased rival, and a group could fail to form again after a move. Both [have since been mended](four-loose-ends.md), as have four faults in the rules above.
