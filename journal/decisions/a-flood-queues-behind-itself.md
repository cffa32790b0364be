# A flood queues behind itself

2027-01-05

**The problem.** The gate and admission serve callers in a fair order. Between them, a request crossed several queues that were first come, first served, and it had a fixed time to do so.
So a flood made a neighbour slow, and the neighbour's time limit then turned slowness into failure. Two rules now replace the shares and paces that had been added one by one:

- **Callers' work waits only where it can be put in a fair order.** What cannot be reordered, such as a socket's buffer, is kept short.
- **A write is given up for silence, and not for slowness.** It has 3 s to be proposed. After that it is waited for, as long as the node that has it answers.

All timings are single runs on four cores of a machine whose load was 100 to 180 on 32, so trust only the counts of failures and the large ratios.

## The test that failed twice

`TestAFloodDuringACutIsShedAndCostsNoLease` had twice failed on an oversubscribed machine, and its message was lost. From its name we suspected the lease. It was never that. With the race detector, on two to four cores, it failed
every time, because some of the flood's writes were `unavailable` where they should have been served or shed:

| Cause | What changed |
|---|---|
| A write could queue for 2.5 s of its 3 s. A round of Raft then took longer than was left, so the write was answered `unknown`, and applied | A write that may have been proposed is waited for, for 5 s more. A leader that fails still ends the wait at once |
| A write's time ran out in the queue before the sweep reached it, or in a change of leader just after the queue | A write that has queued is `overloaded` when its time runs out, wherever it then is |
| A write that was passed to the new leader waited behind the flood for over 0.45 s, twice, and was refused as late | That counts as having queued too. The window below makes it rare |

| Runs of the test with the race detector, each held to a few cores | Failed |
|---|---|
| Before, on two to four cores | 8 of 8 |
| With the first two changes, on two or three | 1 of 13, for the third cause |
| With all that this entry describes, on two or three | 0 of 16 |
| The same, with all nine processes on one core, which others used too | 1 of 3: writes that were passed to another node came too late, or found none that answered. We did not look further |

The test itself did not change. To repeat this, run `GOMAXPROCS=32 taskset -c 0,1 go test -race -count 1 ./test/overload`. The flood in `test/hostile` of waits that are over at once had a like cause: an operator's
order queued behind the flood on its way to the directory's leader, and was refused as late each time. That failed in both of two starved runs before, and in neither of two after.

## Between nodes

A node sent every request that it had memory for, up to 48 MiB, straight into one connection, and the receiver's loop decoded them in order. Three separate mechanisms limited that for three of the cases: a share of 2 MiB for small
forwarded writes, a queue of 8 MiB for large ones, and a pace of 70 MB a second for large answers. Each had a bandwidth built into it, and the queue and the count of remote reads had no idea of payers at all.

| Option | |
|---|---|
| Scale the share by the measured round trip | It still counts writes that wait at their owner, and does nothing for reads. Not built |
| A connection for each credential | Fair on the wire, but not in the receiver's loop, and thousands of handshakes. Not built |
| **A window of bytes that the receiver's loop has not yet taken, and a fair queue at the sender** | Chosen, in `call`, for every line that callers can use. It replaces all three |

We had [rejected a window before](../findings/what-got-past-the-gate.md), because a flood's writes can wait at their owner for most of a second and would hold the window meanwhile. That is true of a window that opens with the *answer*. This one opens
when the packet has been *received*. Its size is what the path delivered in the last round trip, scaled to a queue of 50 ms, as in TCP Vegas. So it follows the link's bandwidth, the other nodes that share the link, and a receiver that is short of
processors, all alike. Acknowledgements ride on the answers, and a line asks for one of their own only once its window is half full. A write's expiry is set as it leaves, so nothing expires in the sender's queue and is then sent in vain.

With a link of 40 Mbit/s, 512 MiB nodes, and a neighbour who makes about 2,000 requests of all kinds without retries, in each attack of 8 s:

| The flood, from all of West's nodes | Before | After |
|---|---|---|
| Forwarded writes of 200 KB | The neighbour's of 50 KB took up to 5.0 s | 0.6 s |
| Remote reads of 20 KB | 32 of its 44 remote reads failed | None |
| Remote reads of 1 MB | 15 of 15 failed | 1 of 70, for the second reason below |

**A wrong guess:** that the window was enough. One answer of 1 MB is larger than any window, and took 1.5 s on its share of that link, so 12 of 20 small reads still failed behind it. To cut answers into pieces would need reassembly, and memory for each
payer's half-sent one. Large answers take a connection of their own instead. They shared it at first with large forwarded writes, whose receipts then waited behind them.

The last failure had another cause. A node's first remote read of a shard is a quorum read, and the others wait for it. If that was the flood's, and too large to arrive in time, the next in line was the flood's too. Another credential's now goes next.
That was shown on simulated machines only.

**What it costs.** We first dropped the pace on large answers with nothing in its place, and a flood then had the node read pages only to throw them away. A payer's reads are now held while its bulky answers wait for the window. Even so, a flood of large reads
gets two to five times as many answers as the pace gave it, and takes the processors for them. With eight nodes on three cores, a neighbour's writes took 42 and 125 ms at the median under two such floods, against 7 and 29 ms. The main job was not timed again.

## Forwarded writes

A forwarded write must be answered within a second of a cut, so it had 0.9 s in all, and 0.65 s to be proposed. Large writes already waited for as long as the owner answered probes. Now all do, in the same code. Each *attempt* still expires on the owner's
clock before its sender could give up. An owner that cannot propose it in time declines it, and the sender tries again while the probes are answered, for up to 3 s.

Commits that each name a new tenant, sent to both regions, failed 27 of a neighbour's forwarded writes in 15 s. They now fail none, in two runs of 12 s.

## On the loop

- A request's start was timed and took its turn, but its later steps were not. A pause that ended, or an entry that arrived, set off every waiting request in one event, and a flood that waited for the link was looked at again every 10 ms. Those steps now go through the same queue as starts.
- A request that is answered leaves the queues that it is in. Before, it either kept its memory until it came up, or kept its place for free.
- Admission sorted all the tenants that waited, fifty times a second, to shed the late ones. It now keeps each credential's writes in order of age, and looks only at the oldest.
- Bulk commits took turns by tenant, so a credential that named 3,000 put 3,000 commits in front of a neighbour's one, and all of the neighbour's were shed. They take turns by credential.
- Reads of logs, lists of tenants, remote reads and questions for the other region were all charged to one nameless credential once they had left the node where they entered. They keep their caller's name.

The elections that had been seen under floods were not elections. A loaded leader took itself to be slow, and handed its groups over. It no longer does, and seven floods in a row then raised no Raft term.

## Not done

The answers to writes, and the expiry of a request, are not timed. Each happens once for a request that was timed as it started. A flood of writes can put the other region many seconds behind, above all on a narrow link, since nothing holds writes back for lag.
Whatever waits for that region then waits too: a `both` write, or a creation. Within one credential, a quiet tenant cannot be told from each of 3,000 that flood a little.
