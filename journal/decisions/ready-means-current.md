# Ready means current

2027-01-05

## The problem

`/readyz` said 200 once each replica had applied what was committed before its process started, and it never changed its mind. So a node
that fell behind later, without restarting, stayed ready. We paused one for 15 s under 5,600 writes a second. For the 41 s that its
snapshot then took it answered 200, `homeport node list` showed nothing behind, and it served reads from before the pause. An operator who followed our own rolling restart stopped the next node, and
with it the shard's writes ([the figures](a-snapshot-outruns-the-log.md#what-buyers-got)). No alarm rose, because the shard still had a leader.

Writing the stories showed three more ways to be wrongly ready: a node that is cut off from its peers, a node that has been given a replica and is still receiving it,
and a node that has lost its replicas but kept the file with its region's placement.

## The options

Only the last was built. The others each fail one of those stories on paper.

| Option | |
|---|---|
| The leader tells a follower when it is behind | The follower that most needs telling is paused or cut off, and hears nothing |
| Compare the applied index with the commit index that the follower knows | A follower that needs a snapshot knows only an old commit index, and has applied all of it |
| Be unready while no leader is known | A leader that wakes from a pause knows one: itself. And readers run before the loop has noticed anything |
| A quorum read for every read | A round trip and a turn of the loop for each of 300,000 reads a second |
| Use the leader's roll call | It travels behind the entries, so an overload of writes would stop the reads |
| **A proof that expires, renewed on the pulses** | Chosen |

## The rule

A replica is **current** while it can prove that it has applied all that its group had committed 3 s ago ([current.go](../../internal/core/raft/replica/current.go)).
The proof is Raft's quorum read, made continuously on the pulses that nodes exchange anyway, so it adds no message. It yields an instant on the node's own clock, and each user compares that with the clock.
No code has to run for a replica to stop being current. That is what covers a pause, and the cases that nobody has thought of.

- A node is ready if it has been told its placement in this run, each group that is placed on it has a current replica that votes, and no sync has hung for 3 s.
- `node list`, `copies_behind` in the status, and `homeport_copies_behind` count the replicas that fail that test.
- A replica that is not current passes its reads to another. That includes reads with a token, since the Go client attaches one that may be an hour old.
- A leader that has entries to commit, and has committed none for 3 s, raises an alarm.

The bound must outlast an election, or every leader's death would interrupt reads. By the timers, the longest ordinary gap is about 1.4 s. We doubled it.

A region that was back from a freeze had a similar gap. It passed reads to the other region only until it had applied the takeover, which is at the start of its backlog.
In the story it then answered with write 31 of 202. It now passes them on until its lag is normal, as its status had been claiming.

## What it costs

**A replica that has lost both its peers refuses reads after 3 s,** where it used to answer for ever. It cannot tell their death from a cut behind which they go on writing. It refuses at once, so that
the client loses no time in turning to the other region.

**A node is unready while it receives a replica,** so a load balancer spares it during a move. We kept one meaning for `/readyz` rather than add a second probe.

**Ready speaks for one node.** We considered demanding that its peers be current too, so that one 200 would permit any stop. But one dead machine would then take its whole cell out
of the load balancer. The rolling restart therefore begins by checking every node. That missed [two followers that cannot reach each other](../findings/four-loose-ends.md#followers-that-cannot-reach-each-other), which are now both unready.

## Wrong guesses

- We first refused at once whenever the peers did not count as up. A node that wakes from a pause is told by both that they have not heard it, and so it refused reads that they could have answered. Now it refuses at once only if it hears nobody.
- We planted a bug in which a leader takes its own word without a majority, and the story of the node that is cut off did not catch it: such a leader steps down within a second anyway. The majority matters only just after a pause, which now has its own story.
