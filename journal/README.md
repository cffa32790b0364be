# The journal

Why Homeport is as it is: each problem, the options, their numbers, and what we got wrong. An entry
describes the day it was written; [docs/](../docs) says what is true now. *The starting design* is the
sketch that we began from, and *the peak* is [workloads/peak.json](../workloads/peak.json).

## The protocol

- [Why Raft for each shard](why-raft-for-each-shard.md): consensus inside a region and none across the link, in many small groups
- [Why a witness with no disk](why-a-witness-with-no-disk.md): a third site that only breaks ties, and why forgetting is its safest state
- [Mirroring a log](log-mirroring.md): order, loop prevention and lag, with the receiver as the only judge
- [Lag as a proof](lag-as-a-proof.md): one bound in place of five corrections, and what to say when nothing is known
- [Leases and fencing tokens](leases-and-fencing.md): why an epoch alone cannot stop a stale region
- [The right to write, mended](right-to-write-mended.md): the holes that showed once a region was several processes
- [Which exceptions to one writer could be closed](what-no-design-can-do.md): presence, doubts, and why the rest must stand
- [A directory behind its shards](a-directory-behind-its-shards.md): a takeover that no shard carried out, an epoch that fell, and why the shards cannot mend it alone
- [A shard checks the count](a-shard-checks-the-count.md): an epoch that fell on a true word, and why a takeover has an ID
- [Epochs that still fell](epochs-that-still-fell.md): why a doubt is agreed before it is used, and why a raise adds a million
- [A quicker takeover](a-quicker-takeover.md): a shorter lease, and more patience with a region in which some machine still runs
- [A survivor needs no human](a-survivor-needs-no-human.md): why a grant from the witness now proves that there was no takeover, and why the witness still has no disk
- [A late ask, and two vouches](a-late-ask-and-two-vouches.md): two writers with no operator, and why neither the model nor the simulator had found them
- [The length of a lease](the-length-of-a-lease.md): a setting in which nodes may differ, and both ends of its trade
- [A takeover in six seconds](takeover-timing.md): overlapping the silence with the wait for a lease's end
- [A stranded entry stays where it is](stranded-entries-stay-in-place.md): the rejoin and the ledger, with no side channel
- [Closing a large item](closing-a-large-item.md): a replay that stalled its neighbours, and not for the reason that we guessed
- [A replay undoes nothing](a-replay-undoes-nothing.md): telling a later write from equal bytes, stranded tenants, and items too large to show
- [One write, one fate](one-write-one-fate.md): replays and discards across successive takeovers, and a stranded write that came back
- [What a caller cannot see](what-a-caller-cannot-see.md): tokens after old disks, losses that left the list, and misspelt headers
- [The run that did not converge](the-run-that-did-not-converge.md): slow or stuck, and what was tried to find out
- [The voter that stayed up](the-voter-that-stayed-up.md): a false `vouch-after` cost more than it should, and three rules for a rival history
- [Four loose ends](four-loose-ends.md): a lost write that looked saved, followers cut from each other, a report that a crash dropped, a group with no voter, and four more faults of rival histories
- [Old and empty disks](old-and-empty-disks.md): one way back into a Raft group, for any disk
- [A directory that may have forgotten](a-directory-that-forgets.md): why a stale placement is dangerous, and the rules against it
- [Closing the last known gaps](closing-the-last-gaps.md): seven ways to a wrong answer that had been excused
- [A re-seed keeps the old records](a-re-seed-keeps-the-old-records.md): two banks of keys, one switch, and a few shards at a time
- [What needs a human](what-needs-a-human.md): going on with a machine missing, and why agreement is not proof
- [Both regions lose power](both-regions-lose-power.md): why the region that is whole must wait too, and a vouch that lost a write
- [Possible losses](possible-losses.md): why neither region can prove a disk current, and sixteen bytes that can
- [Proving the link before a move](proving-the-link.md): one echoed clock, and the window that no design closes
- [Zeros that were not true](zeros-that-were-not-true.md): lower bounds, and three ways to ask a region that is cut off
- [A region comes back](a-region-comes-back.md): reads that are passed on, the loops behind an outage, and a simulator that charges for work
- [Ready means current](ready-means-current.md): one proof that expires, for probes, reads, lists and alarms
- [A snapshot outruns the log](a-snapshot-outruns-the-log.md): catching up under load, a shard that does not fit twice, and deletes on a full disk
- [No stream outlives a freeze](streams-and-freezes.md): the last place where a write could wait unseen
- [Repair never destroys](repair-never-destroys.md): mending a value by its checksum, and what to do when no replica has it
- [A shard that cannot be repaired](a-shard-that-cannot-be-repaired.md): putting three damaged replicas together, to hand their writes to the other region
- [Entries that leave a log](entries-that-leave-a-log.md): one rule for keeping them, and a way from a damaged Raft log to the ledger

## Speed and size

- [The slowest percent of writes](the-slowest-percent.md): where it came from, on separate machines
- [One leader a cell](one-leader-a-cell.md): a third of the packets and syncs; BBR; and trying to give Go priorities
- [The cost of a packet](the-cost-of-a-packet.md): plain frames for the Go client, a cheaper clock, and a gap that the node asks for
- [Imports, long pages and the loop](imports-and-the-loop.md): starved by admission; what left the loop; three loops for a cell
- [Handing over](handing-over.md): when one machine's link is bad, and where the half-second requests came from
- [Interrupted changes of members](interrupted-changes-of-members.md): five ways to elect nobody, a leader long gone, and a forged record
- [What a leader's death costs](a-leader-dies.md): a wait that fits each machine, and nodes that never heard of the election
- [Large far writes](large-far-writes.md): the body first, and waiting while the link answers
- [The loop and the transport](transport.md): fine timers, who writes to the socket, resuming after a cut, and gRPC against plain frames
- [The loop never waits](the-loop-never-waits.md): applying on workers, holding a shard, and a simulator that forbids the disk
- [Callers cannot touch the lease](callers-cannot-touch-the-lease.md): where a heartbeat waited, and precedence in a language with no priorities
- [What it costs to wake up](waking-up.md): fewer threads, and a log write that none waits for
- [The Raft log](raft-log.md): in Pebble, or on its own
- [A store without a memtable](no-memtable.md): recent changes in a hash table, and whole tables for Pebble
- [The store](the-store.md): Pebble, bbolt and our own, alone and on a cluster
- [An index over segments](an-index-over-segments.md): the design of our own store, and the cache that it made needless
- [More data and more tenants than memory](more-than-memory.md): a cache of tenants, and the takeover and the digest that grew with them too
- [Compress a document once](packing-documents.md): dictionaries at the leader, and whether the full size fits its disks
- [What a read costs](what-a-read-costs.md): shared dictionaries, a larger cache, and an iterator that did not help
- [Cells of three](placement-in-cells.md): placing shards so that a node has two peers
- [Following the load](following-the-load.md): leaderships that come to rest, and which shard leaves a busy cell (superseded by the next)
- [Who leads a shard](who-leads.md): one policy in place of five rules, and why nothing moves for load
- [What a node pays for size](what-a-node-pays-for-size.md): idle cost from 6 nodes to 300, and simulated to 1,000
- [A full disk, and a small budget](a-full-disk-and-a-small-budget.md): a reserve to start in, and where 128 MiB went
- [Shedding load](shedding-load.md): refusing early, at the expense of whoever floods
- [Charging callers](charging-callers.md): attacks on a node; shares of memory and time; telling a burst from an overload
- [One gate](one-gate.md): slots beneath the protocols, and one account in place of a list of prices
- [Strangers and the node's own time](strangers-and-the-nodes-own-time.md): an honest connection was closed for a delay that was the node's; a lobby, stalls in place of a clock, and new connections at a gateway
- [What got past the gate](what-got-past-the-gate.md): the peers' port, work that outlived its connection, the link, tenants without end, and a slow neighbour that was our own test
- [A flood queues behind itself](a-flood-queues-behind-itself.md): a window between nodes, writes that are given up for silence and not for slowness, and the test that failed twice
- [What decoding and waiting may cost](decoding-and-waiting.md): a request is measured before it is decoded; closing a connection freed nothing; idle strangers; floods of creations
- [Waiting in front of Raft](admission.md): a lease lost to an overload; fairness between tenants; short pauses
- [Pacing catch-up](pacing-catch-up.md): fixed against adaptive
- [A share of each round](a-share-of-each-round.md): catching up with no pace and no deadline
- [Where a write's time goes in a drain](where-a-drain-goes.md): each stage timed, a dozen things switched off, and shards that drain one after another
- [Draining a backlog](draining-a-backlog.md): runs of entries, the shape of the store, and room on the disk
- [What a write overwrote](what-a-write-overwrote.md): before-images copied, referred to or left unread, against fetching them
- [Counting a tenant's size](counting-a-tenants-size.md): quotas, and why every write reads what it replaces after all
- [The stale return](the-stale-return.md): a deadline of its own, and an undo that does less
- [A busy tenant, and a slow load](a-busy-tenant.md): two limits that looked like the machines' and were our own
- [The client](client-and-packets.md): few packets, and no timer for each call
- [The client finds the living region](finding-the-living-region.md): a generator that is told nothing, and writes that wait without asking

## Interfaces

- [HTTP without re-encoding](http-without-re-encoding.md): one path for HTTP and gRPC, and documents byte for byte
- [Trusting credentials for a few seconds](trusting-credentials.md): a revoked token at a node that restarted, froze or was cut off
- [A gateway without a secret](a-gateway-without-a-secret.md): many callers on one connection, and telling a cut from a death
- [Serving the fleet](serving-the-fleet.md): hundreds of quiet processes, with gateways and without
- [Signing tokens](signing-tokens.md): a key that travels in the log, and the token that nobody can judge
- [The console](the-console.md): showing the other region without needing it, and no framework
- [Backups from outside](backups-from-outside.md): a tenant at one moment, with nothing held open for it
- [What is checked can be restored](what-is-checked-can-be-restored.md): one deep document, and one high epoch, spoiled every backup
- [A cluster on one machine](local-cluster.md): a link that can be cut without root, and no process left behind
- [A first day](a-first-day.md): what tripped a new user and an operator who had only the documents

## How we know

- [Checking a history](checking-histories.md): judging answers when writes can be taken back
- [Checking every answer](checking-every-answer.md): the load generator's oracle, at 325,000 a second
- [What the models found](what-the-models-found.md): seven small models, and a mutant for each rule
- [Reads between rivals](reads-between-rivals.md): when one region may answer for the other
- [Bugs found by simulation](bugs-found-by-simulation.md): each with its seed, and those not mended
- [Doubts from reading](doubts-from-reading.md): six suspicions about restarts and words, the bugs behind them, and two seeds that never recovered
- [Bugs found on real processes](bugs-found-by-fault-tests.md): and what the tests themselves got wrong
- [Taking things out](taking-things-out.md): Pebble, interfaces with one implementation and a cached clock went; what the router's queues are worth
- [Planted bugs](planted-bugs.md): whether the tests can fail, and the nine that they first missed
- [An outside audit](an-outside-audit.md): a second checker, written from the documents alone, and what it found
- [A fair PostgreSQL](postgresql-peer.md): how the system that we compare with is set up
