# Strict checks of waits

The tests' operators gave words after faults that call for none, so a needless wait could not fail a run. Each allowance now
has its true reason. The planted bugs are in [waits_test.go](../../test/mutants/waits_test.go).

## The simulator's operator

| It could speak after | It now speaks only if |
|---|---|
| Any two restarts in a run with damage | One of the nodes started on a damaged log, or on ruined files |
| Any two restarts, one of them unproved | The second began before the first node had caught up and regained its proof, or while a damaged node had given up its proof |
| Any restart beside a dead machine, between two sites | Both are voters of the directory, and the restart took over 4 s or had another fault beside it |
| Any reboot during a restart, between two sites | The restart took over 4 s, or had another fault beside it |
| Any restart beside a paused or cut-off machine, between two sites | Never. The replicas wait for that machine |
| Any `vouch disks` | A machine was missing while the word held, and a node has restarted |

`TestTheOperatorOfTwoSitesSpeaksOnlyForAReason` demands the verdict, and recovery without a word where none is allowed.
It catches a system that begins a history after a brief restart (bugs 208 and 244), and one that does so whenever all
processes restart. It allows no word for a reboot beside damage that nobody has met, or that has been mended. Those cases only
mark a node as damaged, and damage no file.

The operator of one ordeal could also stay on into the next, and speak where that demands that nobody does. In seed
150671000170 it revived a region whose takeover the ordeal then awaited. It now leaves with its ordeal.

## Corrected addresses

After copies, the operator restarted every node that was out of touch and had any stale address. It now does so only if there is
a node that it cannot call, and that cannot call it. Across the link, any running node of the other region will do. Nobody need call a node that holds no replica and that another's cluster map lacks. With seven nodes a region, a rule that asked only for the first restarted four members.

`TestNobodyCorrectsAnAddressThatANodeCanLearn` catches a directory that never calls back a peer at a new address.
[Bug 1080](../bugs/1080-nodes-never-found-a-leader-that-they-followed.md) was of this kind.

## Torture

Every round ended with an operator who gave `recovery` and `former_machines_off` whenever asked. Now one comes only if two nodes
of a region restarted while one of its nodes lacked the proof of its disk, and the region was not seen whole in between
([restarts_test.go](../../test/faults/restarts_test.go)). Whole means that every node is ready, and has its watermark.
The rule uses no length of time. A slow machine sees a region whole less often, and so excuses more.

`TestTorture` catches a system that takes two restarted processes for a loss of memory.

## Stories

`Attend` gave the same words after any fault. It now says nothing unless a region has had an unproved restart and a fault of a
second machine. Even then it is silent if the witness and the other region remember, and the region has never taken over.
No story needed a word beyond that.

## One run of `recover`

`Cluster.Recover` ran the command up to three times, for six minutes. That outlasted the replacement of a dead member, and hid a stuck run in the story of bug 760.
It now runs it once. Four stories then failed, for bugs [1240](../bugs/1240-recover-takes-its-own-word-for-other-disks.md) and [1241](../bugs/1241-a-plan-leaves-out-the-shards-takeover.md).
They get a second run only after that bug's own message (`RecoverThoughItStops`), and never after one that was stuck.

## What then failed

Of 1,000 fresh seeds and the kept ones, two showed a rule to be too narrow, and none a needless wait. In 2080000047 a node that
was no member had lost all its founders. In 151672001026 a running node met damage in its log as another rebooted.
That seed now passes even with no allowance for damage, so it no longer shows the reason.

## What is still wider than its reason

- Torture allows a word even where the witness and the other region could confirm the restart. It cannot see whether the witness holds a vote.
- The stories' rule counts all the restarts of a story, whether or not they overlapped.
- All three take a blank watermark for an unproved disk, so they would excuse a node that is slow to regain its proof.
- A node with no replica counts as no member if any running node's map lacks it, or one has no map yet. Which map will prevail is not known when addresses are corrected.
- Any restart of a node that was damaged since the last rest counts as unproved, even if the damage has been mended.
- The simulator's operator runs `recover` again whenever it stops. It withholds untrue steps, and faults may go on, so one run is not promised there.
