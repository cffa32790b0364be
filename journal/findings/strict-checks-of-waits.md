# Strict checks of waits

The tests' operators gave words after faults that call for none, so a needless wait could not fail a run. Each allowance now
has its true reason. The planted bugs are in [waits_test.go](../../test/mutants/waits_test.go).

## The simulator's operator

| It could speak after | It now speaks only if |
|---|---|
| Any two restarts in a run with damage | One of the nodes started on a damaged log, or on ruined files |
| Any two restarts, one of them unproved | The second began before the first node had caught up and regained its proof |
| Any restart beside a dead machine, between two sites | Both are voters of the directory, and the restart took over 4 s or had another fault beside it |
| Any reboot during a restart, between two sites | The restart took over 4 s, or had another fault beside it |
| Any restart beside a paused or cut-off machine, between two sites | Never. The replicas wait for that machine |
| Any `vouch disks` | A machine was missing while the word held, and a node has restarted |

`TestTheOperatorOfTwoSitesSpeaksOnlyForAReason` demands the verdict, and recovery without a word where none is allowed.
It catches a system that begins a history after a brief restart (bugs 208 and 244), and one that does so whenever all
processes restart.

## Corrected addresses

After copies, the operator restarted every node that was out of touch and had any stale address. It now does so only if there is
a node that it cannot call, and that cannot call it. Across the link, any running node of the other region will do.

`TestNobodyCorrectsAnAddressThatANodeCanLearn` catches a directory that never calls back a peer at a new address.
[Bug 1080](../bugs/1080-nodes-never-found-a-leader-that-they-followed.md) was of this kind.
