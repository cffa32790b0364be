# What needs a human

2027-01-05

**The problem.** Stop every node, and start all but one: both regions stayed down until an operator said `vouch disks`. So did a shard whose second node was merely
restarted while a third was dead. A replica that had started compared logs with every other voter, whatever it knew about itself. In a region of three nodes that
stopped East's directory, and West, which had restarted too, waited for East to confirm it. `TestEveryProcessRestartsButOne` showed it.

We listed every state that waits for an operator, and asked of each for two runs that the waiting nodes cannot tell apart, and that demand different things of them.
[The runbook](../../docs/runbooks/needs-a-human.md) has those that remain. The ones about leases are argued in [two](what-no-design-can-do.md) other [entries](a-survivor-needs-no-human.md). This one is about the missing machine.

## The two runs

A shard has the replicas A, B and C. All lose power, and only B and C return.

1. A is gone for good, and both disks are current. Waiting never ends.
2. A write was acknowledged by A and B, in a cut or in the last 35 ms. B is back on a copy of its disk from just before. A is slow to boot.

In the second run one disk is old and one machine is late, which P1 and P6 both cover. So B and C may go on only with evidence that it is the first.

| Evidence | What it shows |
|---|---|
| B and C agree, to the last entry | Nothing: stop C, copy B's disk, and then write |
| The peer shard has nothing that B and C lack | Nothing about a write that had not crossed. It would catch a disk that is much older, unless the link was cut |
| The witness's last grant, compared with a time on the disks | That the disks are at most a lease old. The window narrows and does not close |
| C stayed up, and was the leader | Nothing: A and B may have elected A while C was cut off from them |
| A has been silent for `--replace-after` | Nothing: a longer fault is still one that may cost only time |
| **The watermark of each, or that it stayed up** | That neither has forgotten anything. Chosen. It survives a crash, an upgrade or a full disk, but not a reboot |
| **An operator's word, given in advance** | The same, if it is true. Chosen, and off unless it is set |

This is the known bound for replicas whose disks can be rolled back. With one replica absent and one rolled back, some third place must have known of the write before it was acknowledged.

## What we built

**Proof.** A voter can be spared when every other is proved. That is the test that already decided whether to report a possible loss, so the watermark now carries Raft's
safety as well as an alarm. So does its caveat: it proves nothing if the data has meanwhile run on other machines. `model/disks.pml` holds with the rule over 24 million states,
and breaks without the replica's own proof, without the other's, if a power loss keeps the proof, or if a replica is proved before it has caught up.

Two things followed. A replica that missed a `Restart` used to be erased, so a node that came up a few seconds late would have been sent every shard again.
Only a `Restart` that may have lost entries now enters the lineage. And a group of one voter had never counted as lossy, since that took two unproved voters. Now it does.

**The standing word.** An operator who is woken to say `vouch disks` knows one thing that the nodes do not: that nobody restores snapshots here. That can be said beforehand, with `--vouch-after`.
It is narrower than the command, because it does not cover an emptied disk: each log records whether its replica has caught up since it was empty. It is never taken for proof, so a possible loss is listed.

We first meant it to share the command's path, which begins a new era and erases any replica that was left out. On paper that loses a write although the word is true. B begins
the era on C's report, C dies before B has caught up, and A returns with the only other copy, and is erased. So the standing word begins no era, and A is erased only
once B and C have both committed the `Restart`. The command had that window until [we closed it](both-regions-lose-power.md#a-vouch-that-lost-a-write).

## What we did not build

After a real power loss, with no standing word, the shard still waits, and so does its peer if that lost power too. Three designs would shorten that. We weighed them on paper only.

| Design | Why not |
|---|---|
| Acknowledge on all three replicas, and record in the other region when one drops out | It is a proof. But every write waits for the slowest disk, and a machine that fails in a cut stops its shards' writes, against P4 |
| Take a machine that has long been dead out of the voters, even with none to replace it | Also a proof, but only for a machine that died well before the power loss, and only regions of three nodes lack it today |
| Let B and C tell West what they hold without voting, and let West take over | We thought it safe, since East's write is then stranded on A and reaches the ledger if A returns. [It is not](both-regions-lose-power.md): West's own disks may be old too |

Going on after a timeout by default, with a loss window, would have been one line. It makes the second run lose a write that waiting keeps, so it would weaken P6.

## What the tests found

The simulator's operator used to vouch whenever a machine was destroyed and another had restarted. It now does so only for an unproved restart with no standing word, and half of all runs end with a blackout.

- Seed 4004598 wrote on after stranded creations had been replayed, which no run had done. The replay chose an epoch above every takeover, but not above a raise, so a tenant went from epoch 2,000,004 to 5. That is mended.
- Seed 9101006 was the simulator's own fault. A takeover on a false word was lost with its disks, which [leaves no trace](../../docs/reference/promises.md#what-is-not-true), and the blackout still held the other region to it.
- The real-process test of `vouch disks` killed processes and called that a power loss. The shard now rightly goes on by itself, so the test also drops the watermarks.

Without the new rules 8 of 40 seeds fail. With them, `make simulate FROM=9110000 SEEDS=3000` at `d803e6e` failed one seed, 9111324, in a story with no machine missing:
a ruler on old disks that the witness confirms. `make simulate FROM=9130000 SEEDS=1500` at `380a395` failed none. On real processes, `TestBothRegionsComeBackWithoutOneMachine` covers both kinds of evidence.

Seed 1064023122 later showed a lag of 0.1 s in a region that lacked writes 17 s old. The lag was right: the other region had lost them, and listed the loss. A node had found a gap in its log after a reboot,
and lost power again before it wrote anything. More damage then zeroed all that followed the gap, which passed for a torn end, so the standing word covered it while the only other copy was down.
A node that finds a gap now records that durably as it starts (`TestAStandingWordDoesNotCoverALogThatOnceHadAGap`). Damage that takes a log's whole end before any start has seen a gap still looks like an old disk, and the simulator can still draw that.
