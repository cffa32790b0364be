# Handing over: for a bad link, and in one round trip

2027-01-04

> Partly superseded by [Who leads a shard](who-leads.md): one policy replaced the separate rules for moving leadership.

Two faults of leadership showed at full size. A leader whose own machine could not reach the other region went on leading, and
its shards stopped replicating. And every few seconds some request took over half a second, often near a handover.

## Who should lead when a link is bad

Only the second of these was built; the others fell on paper.

| Rule | Why not |
|---|---|
| Hand over when the twin is silent and the region's link is up | A far shard with no leader is silent too, so leadership would go round for ever. And a leader that can hear but not send finds nothing wrong |
| **Every copy probes the group's far copies; leadership goes to a copy that reaches more** | |
| A follower that hears the twin searching claims the lead | It is direct evidence, but says nothing of when to go back. The old leader returns after two seconds, and the pair is broken again |

The count is a *handicap*, which `replica` carries in its pulses without knowing what it means. Only differences matter, so a
cut, a dead far node and a dead region move nothing. If both ends of a broken pair react, each moves once to a copy that has
no bad link, and neither returns before its own is mended. A probe is a round trip, so the direction of the fault is of no account.

A far node is missed after 1.75 s, and a difference must last for 2 s more. Without that wait, leaders moved in every simulated cut, since
copies notice it a little apart. The price is that a leader also gives way for a bad link to a far *follower*, which it does not need.

The directory follows the same rule. We had not set out to mend that, but a directory's leader that lost both the other region
and the witness let the whole region's lease lapse, and now hands over first.

The simulator's new fault, `bad_link`, found [a way to lose a region's records](../findings/bugs-found-by-simulation.md) in its first 300 seeds.

## Where the half seconds came from

The raw results of the three peaks had two kinds, which we had taken for one.

**About 550 ms, on far writes and far token reads alone.** A connection over the link takes three round trips to open. A new leader opened
one to greet its twin, and then two more for entries and far writes. They had been open once, but an unused one is closed after a minute or two.
The probes above keep them open.

**About 650 ms, on plain reads too.** No handover delays a plain read. Stopping one node for 700 ms gave the same figure: the client waited
500 ms for it, and then paused for a fifth of the call's age. So the handover was not the cause; most likely a machine had stalled. A read now
leaves a silent node after 300 ms, and the first retry does not pause.

With the connections open, a simulated clock showed what was left. Each line is a case of `TestAPlannedHandoverCostsOneRoundTrip`, which fails without its mend.

| Cause | The slowest request | The mend |
|---|---|---|
| The router looked again every 10 to 30 ms | A write 26-38 ms, then 7-12; a far write 180-203, then 153-157 | A new leader or twin ends the pause |
| The new leader sent again what the twin was still committing, and was told of a gap | A far token read 238-250 ms, then 143-155 | A hello names the offset that it expects next |
| The twin's entries overtook its greeting, and were dropped as a stranger's | 232-238 ms, then under 145 | The first entries carry a greeting |
| A busy shard's few hundred entries were paced like a heal's backlog | 152-158 ms, then under 146 | Up to 1,024 go like new ones |

One more cause was of the handovers themselves. A node's mean sync time started again from zero after a quarter second with few syncs. So a very slow
node looked four times faster than it was, and was given shards. And a successor that had not yet heard of the slowness handed a shard back after 110 ms.

## On real processes

Two regions of three nodes, 70 ms apart, with the load generator, on four cores of a busy machine: 2,500 writes and 10,000 reads a second. Old and new ran
alternately, three times each. The figures are each run's slowest request, in ms; a far write usually takes 75.

| | Before | After |
|---|---|---|
| A node is slowed and sheds its shards, with idle connections closed after 4 s instead of a minute: far write | 403, 512, 518 | 170, 152, 159 |
| The same: token read | 334, 356, 406 | 128, 115, 141 |
| A restarted node takes its shards back: far write | 307, 287, 295 | 176, 148, 157 |
| The same: token read | 252, 266, 256 | 79, 58, 74 |
| A paused node takes its shards back, with its connections open: far write | 176, 117, 110 | 90, 120, 133 |
| A node stops for 700 ms: read | 627, 623, 631 | 295, 293, 283 |
| The same: write | 754, 737, 741 | 754, 762, 741 |

With the connections open, the gain is lost in the noise. A write still waits out a stalled leader. And in the four quiet seconds before the faults, the slowest
far write was 91, 84 and 91 ms before, but 147, 152 and 147 after. The logs of later runs show the likely reason: in both builds nodes shed shards while the data
is loaded, and take them back in the first seconds after.

## When probes cannot tell

*2027-01-04.* A shard stayed stalled, with no alarm, if every node missed a different far node, or if a path lost only large packets. Stories showed both.

| Option | |
|---|---|
| Pad the probes | A large packet that is lost stops its whole connection, which also carries the lease. By the entries' connection they would queue behind a drain, and move leaders for that |
| Count the far leader for more | Mends only the first case |
| **Watch the outcome: a leader under which a shard stalls takes a handicap for ten minutes** | Chosen; the others were not built |

The objection to the first rule of this page was that a far shard with no leader is silent too. So far followers now answer a greeting by naming their
leader, and only then does silence count. Both ends see a stall, and if both moved at once they could meet on the next bad pair, so East gives way after 6 s and West after 20.
Once every replica has failed the handicaps are equal, leadership rests, and an alarm names the shards and the two nodes.
