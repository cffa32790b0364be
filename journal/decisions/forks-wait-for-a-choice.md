# Shards that have forgotten or forked wait for an operator

**The problem.** [Bug 126](../bugs/126-disks-that-were-put-back-undid-later-writes.md) had twelve failing tests after a long row of fixes, each of which improved a guess about which of two histories was the later.
Its page shows why none can be right: a rehearsal and a restore are one run. [Bug 185](../bugs/185-a-shard-that-was-empty-in-both-regions-passed-for-new.md) and
[bug 8](../bugs/08-an-older-use-of-a-key-superseded-a-write.md) came from two shards that had both forgotten confirming each other.

**The decision.** [Both cases wait for a word](../../docs/development/ownership.md#forks). The dates of bumps and meetings, the note of a proved restart and the witness's word on successors are deleted.

| Choice | The alternative | Why not |
|---|---|---|
| A shard gives way unasked only to one that has stayed current | A later recovery and a restart are enough, as first specified | A rehearsal's disks carry the later recovery. If both regions restart, they would win |
| "Later" compares the dates of operators' words | Compare generations | The loser's own return causes a bump, which only the side that serves can count. Former machines would become the later by waiting |
| An open takeover that lacks a delivered entry is a fork too | Only a mutual lack is | Machines that were left running, and took over, may have delivered nothing that the other side lacks. Their takeover undid `both` writes |
| Of two sides that serve, at least one stops, and stays stopped in a cut | Both go on | Both may hold a lease, and own the same tenant |
| The refusal of keys is part of the recovery, and needs a vouch of both regions | Mark the possible loss, which takes one line | Clearing a real loss would bring the wrong answer back. And either region may have made the second use |
| A command says that it is under the new rules | Judge every command by them | A Raft log of 0.1.0 may hold the confirmation of a blackout. Its replay would refuse the writes that followed |

The alternatives were judged by these stories and were not built, except as the planted bugs of `test/mutants/forks_test.go`.

**A wrong guess.** It was thought that a `both` write could be acknowledged before its delivery was durable. It could not, but a quota, a creation, a discard and a failback could. Each now waits for that commit too.

**What it cost.**

- A power loss in both regions needs `homeport recover`, unless `vouch-after` is set. So does a survivor's, if the other region has lost power too and has not yet caught up.
- Repeats of earlier idempotency keys are then refused for up to about 77 minutes, unless both regions are vouched for.
- Former disks that return while the other region has restarted or rests on a vouch, and former machines that were left running, need `--keep`. Many such stories used to end by themselves.
- A chosen shard takes no writes until an epoch bump, which is at least 5 s after the last.
- A plain write or read costs nothing more. An idle shard no longer logs a command every ten minutes.

**A limit.** A shard in which one region has merely more than the other has not forked, and the other takes what it lacks. If that came from a rehearsal whose copies were not renamed, its writes come into force. `homeport rehearse` prevents that, and so does the fix of [743](../bugs/743-a-rehearsals-writes-came-into-force.md) if the other has not restarted.
