# The journal

The journal says why Homeport is as it is. A [decision](#decisions) records a problem, the options, their numbers and what we got wrong.
A [finding](#findings) records what a test, a measurement or a review showed, and what was mended as a result.

An entry describes the day on which it was written, in [the words of that day](#old-words-and-new); [docs/](../docs) says what is true now.
An entry that has been superseded says so under its date. *The starting design* is the
sketch that we began from, and *the peak* is [benchmarks/workloads/peak.json](../benchmarks/workloads/peak.json).

## Decisions

### The protocol

- [Why Raft for each shard](decisions/why-raft-for-each-shard.md): consensus inside a region and none across the link, in many small groups
- [One command to recover](decisions/one-command-to-recover.md): how `homeport recover` plans its words, and where `homeport init` is enforced
- [A level in the shard's state](decisions/a-level-in-the-shards-state.md): how replicas change their rules at one entry, in a rolling upgrade
- [A new format for the fixes](decisions/a-new-format-for-the-fixes.md): why folders of disk format 10 are refused, and not converted
- [Why a witness with no disk](decisions/why-a-witness-with-no-disk.md): a third site that only breaks ties, and why forgetting is its safest state
- [Mirroring a log](decisions/log-mirroring.md): order, loop prevention and lag, with the receiver as the only judge (*partly superseded*)
- [Lag as a proof](decisions/lag-as-a-proof.md): one bound in place of five corrections, and what to say when nothing is known
- [Leases and fencing tokens](decisions/leases-and-fencing.md): why an epoch alone cannot stop a stale region
- [Which exceptions to one writer could be closed](decisions/what-no-design-can-do.md): presence, doubts, and why the rest must stand
- [One model for recovery](decisions/one-model-for-recovery.md): the five rules in one state space, and the four places in which they were wrong
- [A directory behind its shards](decisions/a-directory-behind-its-shards.md): a takeover that no shard carried out, an epoch that fell, and why the shards cannot mend it alone (*partly superseded*)
- [A shard checks the count](decisions/a-shard-checks-the-count.md): an epoch that fell on a true word, and why a takeover has an ID
- [Epochs that still fell](decisions/epochs-that-still-fell.md): why a doubt is agreed before it is used, and why a raise adds a million
- [Generations from a date](decisions/generations-from-a-date.md): epochs that pass what nobody remembers, with no migration, and why terms still have a date
- [Takeovers, epoch bumps and failbacks go in steps](decisions/handovers-in-steps.md): one small entry decides, and each tenant is handed over when it is needed
- [A quicker takeover](decisions/a-quicker-takeover.md): a shorter lease, and more patience with a region in which some machine still runs
- [Who confirms a directory](decisions/who-confirms-a-directory.md): a peer with a lease or an operator, no predecessor presumed dead, and why the witness now keeps one file
- [Which of the old guards stay](decisions/which-old-guards-stay.md): two could go, and the rest limit what a false word costs
- [A survivor needs no human](decisions/a-survivor-needs-no-human.md): why a grant from the witness now proves that there was no takeover, and why the witness still has no disk
- [The length of a lease](decisions/the-length-of-a-lease.md): a setting in which nodes may differ, and both ends of its trade (*partly superseded*)
- [A takeover in six seconds](decisions/takeover-timing.md): overlapping the silence with the wait for a lease's end (*partly superseded*)
- [A stranded entry stays where it is](decisions/stranded-entries-stay-in-place.md): the rejoin and the ledger, with no side channel
- [A replay undoes nothing](decisions/a-replay-undoes-nothing.md): telling a later write from equal bytes, stranded tenants, and items too large to show
- [The owner works changes out](decisions/the-owner-works-changes-out.md): adds and merges on a document's text, conflicts by field, and an order from both coasts
- [One write, one fate](decisions/one-write-one-fate.md): replays and discards across successive takeovers, and a stranded write that came back
- [Safe writes](decisions/safe-writes.md): one rule for the feed, for callers, and for creations and quotas
- [Indexes](decisions/indexes.md): rows in the write's own entry, and why they are no hidden records
- [An index is defined as a write is made](decisions/index-requests.md): a key, an identity, and all or nothing
- [Expiry](decisions/expiry.md): a sweep by the leader, the second latest calendar, and why a stranded one is not filed
- [Dividing package shard](decisions/dividing-shard.md): five packages by type, and how a move was shown to change nothing
- [Numbers](decisions/numbers.md): why a sequence gives no number twice, with nothing to do at a takeover, and where that ends
- [Latest and snapshot reads](decisions/latest-and-snapshot-reads.md): three checks at the owner, and a moment in the cursor
- [Keys are text](decisions/keys-are-text.md): the seven places in which a key had been taken for plain, and one table of requests
- [The change feed](decisions/the-change-feed.md): a cursor of two offsets a shard, and resets that wait for the logs
- [The ledger says what will happen](decisions/the-ledger-says-what-will-happen.md): a conflict comes from a rehearsal, and force passes no condition of an add
- [No add rests on an override](decisions/no-add-rests-on-an-override.md)
- [A replay never makes a guard true again](decisions/a-replay-never-makes-a-guard-true.md): every small history against an oracle, and one rule
- [Reconciling in bulk](decisions/reconciling-in-bulk.md): steps that judge as one replay does, and a summary by trial
- [A cheaper replay](decisions/a-cheaper-replay.md): what a step remembers and prefetches, and what is left in filing
- [Deleting a tenant](decisions/deleting-a-tenant.md): an order that nothing undoes, a tombstone that can be, and a purge that waits for both regions
- [Old and empty disks](decisions/old-and-empty-disks.md): one way back into a Raft group, for any disk (*partly superseded*)
- [A directory that may have forgotten](decisions/a-directory-that-forgets.md): why a stale placement is dangerous, and the rules against it
- [A re-seed keeps the old records](decisions/a-re-seed-keeps-the-old-records.md): two banks of keys, one switch, and a few shards at a time (*partly superseded*)
- [What needs a human](decisions/what-needs-a-human.md): going on with a machine missing, and why agreement is not proof
- [Both regions lose power](decisions/both-regions-lose-power.md): why the region that is whole must wait too, and a vouch that lost a write
- [Possible losses](decisions/possible-losses.md): why neither region can prove a disk current, and sixteen bytes that can
- [Proving the link before a move](decisions/proving-the-link.md): one echoed clock, and the window that no design closes
- [A region comes back](decisions/a-region-comes-back.md): reads that are passed on, the loops behind an outage, and a simulator that charges for work
- [Ready means current](decisions/ready-means-current.md): one proof that expires, for probes, reads, lists and alarms
- [A machine comes back](decisions/a-machine-comes-back.md): why its return cost more than its absence, a paced catch-up, and cells against shared followers
- [A snapshot outruns the log](decisions/a-snapshot-outruns-the-log.md): catching up under load, a shard that does not fit twice, and deletes on a full disk
- [No stream outlives a freeze](decisions/streams-and-freezes.md): the last place where a write could wait unseen
- [Repair never destroys](decisions/repair-never-destroys.md): mending a value by its checksum, and what to do when no replica has it
- [A shard that cannot be repaired](decisions/a-shard-that-cannot-be-repaired.md): putting three damaged replicas together, to hand their writes to the other region
- [Tables and kinds, each declared once](decisions/tables-and-kinds.md): making the compiler ask for every part of a new kind of entry
- [Packages out of `replica` and `shard`](decisions/packages-out-of-replica-and-shard.md): the log, the keys and salvage moved, and why conflicts and replays did not
- [The quick moves of the layout](decisions/the-quick-moves.md): four packages divided, with the same simulated runs
- [Entries that leave a log](decisions/entries-that-leave-a-log.md): one rule for keeping them, and a way from a damaged Raft log to the ledger
- [Which directory a node obeys](decisions/which-directory-a-node-obeys.md)
- [Replicas compare checksums](decisions/replicas-compare-checksums.md)
- [Only a scan condemns a replica](decisions/only-a-scan-condemns.md)

### Speed and size

- [One leader a cell](decisions/one-leader-a-cell.md): a third of the packets and syncs; BBR; and trying to give Go priorities (*partly superseded*)
- [The cost of a packet](decisions/the-cost-of-a-packet.md): plain frames for the Go client, a cheaper clock, and a gap that the node asks for (*partly superseded*)
- [One thread on two cores, and a cheaper clock](decisions/one-thread-and-a-cheaper-clock.md): the vDSO, threads by the load, and what saved nothing
- [Imports, long pages and the loop](decisions/imports-and-the-loop.md): starved by admission; what left the loop; three loops for a cell (*partly superseded*)
- [Handing over](decisions/handing-over.md): when one machine's link is bad, and where the half-second requests came from (*partly superseded*)
- [Large far writes](decisions/large-far-writes.md): the body first, and waiting while the link answers
- [The loop and the transport](decisions/transport.md): fine timers, who writes to the socket, resuming after a cut, and gRPC against plain frames
- [The loop never waits](decisions/the-loop-never-waits.md): applying on workers, holding a shard, and a simulator that forbids the disk
- [Callers cannot touch the lease](decisions/callers-cannot-touch-the-lease.md): where a heartbeat waited, and precedence in a language with no priorities
- [What it costs to wake up](decisions/waking-up.md): fewer threads, and a log write that none waits for
- [The write path](decisions/the-write-path.md): commits by the batch, waits in proportion, and why writes still do not scale with threads
- [What is left in a write](decisions/what-is-left-in-a-write.md): less garbage, fewer batches on the link, and the designs that saved cores only by making writes wait
- [A standby, and applying in lumps](decisions/a-standby-and-lumps.md): one follower for a commit, a hedge, and why a saturated write's cost is no longer in rounds
- [The least checkpoint](decisions/the-least-checkpoint.md): why a small node filled its disk with syncs, and why overlapping them did not help
- [Giving way, and one thread](decisions/giving-way.md): why one thread had the worse tail, rounds that wait for a sync, and Go's monitor
- [Shards that rest](decisions/shards-that-rest.md): idle shards take turns, the count of shards, and a giant's cell
- [Paying once for the shards that rest](decisions/paying-once-for-resting-shards.md): shared dates, renewed grants, a brief status, and one timer
- [Smaller batches of reads, and what is left of the tail](decisions/smaller-batches-of-reads.md): half the wait for reads, the designs that lost, and why each target on one machine is missed
- [The Raft log](decisions/raft-log.md): in Pebble, or on its own (*partly superseded*)
- [A store without a memtable](decisions/no-memtable.md): recent changes in a hash table, and whole tables for Pebble (*partly superseded*)
- [The store](decisions/the-store.md): Pebble, bbolt and our own, alone and on a cluster
- [An index over segments](decisions/an-index-over-segments.md): the design of our own store (*partly superseded*)
- [The store's share](decisions/the-stores-share.md): a cache of values again, less compaction, and how checkpoints stopped a node
- [What a write costs each copy](decisions/what-a-copy-costs.md): looking ahead, cheaper checkpoints, and the most that three other designs could gain
- [Reads from the disk](decisions/reads-from-the-disk.md): prefetching by the batch, around the kernel's cache
- [Compress a document once](decisions/packing-documents.md): dictionaries at the leader, and whether the full size fits its disks (*partly superseded*)
- [A dictionary for each tenant](decisions/a-dictionary-for-each-tenant.md): five ways to compress so that tenants share nothing, and how often a document is written
- [Splitting a shard](decisions/splitting-a-shard.md): the child is a clone of its parent (*not shipped*)
- [Cells of three](decisions/placement-in-cells.md): placing shards so that a node has two peers (*partly superseded*)
- [Following the load](decisions/following-the-load.md): leaderships that come to rest, and which shard leaves a busy cell (*superseded*)
- [Who leads a shard](decisions/who-leads.md): one policy in place of five rules, and why the first balancer went (*partly superseded*)
- [One judgement of a node's health](decisions/one-judgement-of-health.md): telling a sick node from a busy one, and giving up a move
- [Judging a leader by its progress](decisions/judging-a-leader-by-its-progress.md): the work that gets done, in place of a list of timed calls
- [Paths that lose large packets](decisions/paths-that-lose-large-packets.md)
- [Lasting imbalance](decisions/lasting-imbalance.md): shards move for load and size again, copies go side by side, and a rebuild fills no disk
- [A full disk, and a small budget](decisions/a-full-disk-and-a-small-budget.md): a reserve to start in, and where 128 MiB went (*partly superseded*)
- [Shedding load](decisions/shedding-load.md): refusing early, at the expense of whoever floods (*superseded*)
- [Charging callers](decisions/charging-callers.md): attacks on a node; shares of memory and time; telling a burst from an overload (*partly superseded*)
- [One gate](decisions/one-gate.md): slots beneath the protocols, and one account in place of a list of prices (*partly superseded*)
- [Strangers and the node's own time](decisions/strangers-and-the-nodes-own-time.md): an honest connection was closed for a delay that was the node's; a lobby, stalls in place of a clock, and new connections at a gateway
- [A gateway that falls behind](decisions/a-gateway-that-falls-behind.md): timing requests from the kernel, and refusing the late ones
- [Withdrawing a gateway](decisions/withdrawing-a-gateway.md): a planned stop that fails no request of a stock client
- [A flood queues behind itself](decisions/a-flood-queues-behind-itself.md): a window between nodes, writes that are given up for silence and not for slowness, and the test that failed twice
- [What decoding and waiting may cost](decisions/decoding-and-waiting.md): a request is measured before it is decoded; closing a connection freed nothing; idle strangers; floods of creations (*partly superseded*)
- [Waiting in front of Raft](decisions/admission.md): a lease lost to an overload; fairness between tenants; short pauses (*partly superseded*)
- [Pacing catch-up](decisions/pacing-catch-up.md): fixed against adaptive (*superseded*)
- [Catching up beside clients](decisions/catching-up-beside-clients.md): the window that closed on a survivor, what an event costs, and how fast to drain
- [Sparing a full leader](decisions/sparing-a-full-leader.md): what writes waited for in a drain and a takeover, and the larger share that lost
- [Bounding the lag of a healthy link](decisions/bounding-lag.md): windows that follow what is delivered, and who waits
- [Room for the heal](decisions/room-for-the-heal.md): what a cut must leave on the disks
- [One account of a node's room](decisions/one-account-of-room.md): what a backlog will need if it is stranded, and who gives way to whom
- [A long outage](decisions/a-long-outage.md): budgets by need, a window for a re-seed, and what fifteen hours would take
- [Catching up with what clients leave](decisions/what-clients-leave.md): one bound for drains, rejoins and replays, the cost of an item, and `verify`
- [A thin stream that stands back](decisions/standing-back.md): what a drain and a rejoin waited for on small machines, and a queue of clients as the sign to slow down
- [Backlogs have deadlines](decisions/backlogs-have-deadlines.md): a drain that follows its leader's idle time, the busiest cell's tail, and the second in which a takeover is slow
- [A share of each round](decisions/a-share-of-each-round.md): catching up with no pace and no deadline
- [Larger checkpoints](decisions/larger-checkpoints.md): a cheaper drain that is no gentler, more room for garbage, and a very busy tenant
- [Draining a backlog](decisions/draining-a-backlog.md): runs of entries, the shape of the store, and room on the disk (*partly superseded*)
- [What a write overwrote](decisions/what-a-write-overwrote.md): before-images copied, referred to or left unread, against fetching them (*partly superseded*)
- [Counting a tenant's size](decisions/counting-a-tenants-size.md): quotas, and why every write reads what it replaces after all
- [The stale return](decisions/the-stale-return.md): a deadline of its own, and an undo that does less (*partly superseded*)
- [The client](decisions/client-and-packets.md): few packets, and no timer for each call
- [The client finds the living region](decisions/finding-the-living-region.md): a generator that is told nothing, and writes that wait without asking

### Interfaces

- [HTTP without re-encoding](decisions/http-without-re-encoding.md): one path for HTTP and gRPC, and documents byte for byte
- [Passes over many connections](decisions/passes-over-many-connections.md): three times the plain gets, and what still stands in a gateway's way
- [Spans from a timeline](decisions/spans-from-a-timeline.md): tracing with a core that has no calendar
- [One turn for a get over HTTP](decisions/one-turn-for-a-get.md): nearly three times the gets, with the same slots and the same order
- [Gaps follow the machine](decisions/gaps-follow-the-machine.md): where a small machine's two cores go, and half the packets (*partly superseded*)
- [One rule for gaps](decisions/one-rule-for-gaps.md): gaps and rounds from the cores that are to spare, for 1, 8 and 200 clients
- [Reads that never wait](decisions/reads-that-never-wait.md): prompt reads, and looking ahead through misses
- [Which replica reads](decisions/which-replica-reads.md): a draw by burden, and retries at a sibling
- [Reads leave an overdue replica](decisions/reads-leave-an-overdue-replica.md): a second try after a few milliseconds of silence
- [An overload of cold reads](decisions/an-overload-of-cold-reads.md): why a node that refused reads served half as many
- [One packet for one](decisions/one-packet-for-one.md): a client and a busy node take turns
- [Cheaper reads](decisions/cheaper-reads.md): a third of the allocations, and why a get still misses its target
- [Reads from one table, where they arrive](decisions/reads-from-one-table.md): every check on a read, and what makes one cheap
- [Checking JSON, and importing it](decisions/checking-json.md): why the validator is ours, and what made imports and restores quicker
- [Trusting credentials for a few seconds](decisions/trusting-credentials.md): a revoked token at a node that restarted, froze or was cut off
- [A gateway without a secret](decisions/a-gateway-without-a-secret.md): many callers on one connection, and telling a cut from a death
- [Serving the fleet](decisions/serving-the-fleet.md): hundreds of quiet processes, with gateways and without
- [Signing tokens](decisions/signing-tokens.md): a key that travels in the log, and the token that nobody can judge
- [The console](decisions/the-console.md): showing the other region without needing it, and no framework
- [The console asks other nodes](decisions/the-console-asks-other-nodes.md): for what its own node cannot say
- [A node reports that a read is under way](decisions/reports-on-reads.md): a limit on silence, and not on time
- [Backups from outside](decisions/backups-from-outside.md): a tenant at one moment, with nothing held open for it (*partly superseded*)
- [A moment that a replica holds](decisions/a-moment-that-a-replica-holds.md): streaming a large, busy tenant, for backups and for the feed
- [The feed as a source of events](decisions/the-feed-as-events.md): a lag that trusts no date, resets only for what changed, and a day of logs
- [The archive](decisions/the-archive.md): generations of the feed in files that are written once, and a time as one `seq`
- [A tenant is restored whole](decisions/a-tenant-is-restored-whole.md): its settings too, with every obstacle found before the first write
- [A cluster on one machine](decisions/local-cluster.md): a link that can be cut without root, and no process left behind
- [Clients in other languages](decisions/clients-in-other-languages.md): Python and TypeScript over HTTP, and a cluster for tests in a second
- [The client owns every wait](decisions/the-client-owns-every-wait.md): one deadline, and a node that is chosen only when the call can be sent
- [Feature levels and rolling upgrades](decisions/feature-levels.md): one number for the wire and the disk, raised by an operator in two steps
- [Upgrading from the first release](decisions/upgrading-from-the-first-release.md): both regions stop, and nothing is rewritten
- [A process and its surroundings](decisions/a-process-and-its-surroundings.md): planned stops, file descriptors, and a region that answers only pings

### How we know

- [Checking a history](decisions/checking-histories.md): judging answers when writes can be taken back
- [Copies of running nodes, and an operator who says only what is true](decisions/copies-and-a-truthful-operator.md): what the simulator could not see, and what it found once it could
- [Cores for each test's cluster](decisions/cores-for-each-cluster.md): why tests on real processes failed by chance
- [An alarm needs a cause](decisions/alarms-need-a-cause.md): which faults explain which alarms, in every check on real processes
- [Tests meet old clusters](decisions/old-clusters.md): all that changes with age or count, and how the simulator gets there
- [Checking every answer](decisions/checking-every-answer.md): the load generator's oracle, at 325,000 a second
- [Reads between rivals](decisions/reads-between-rivals.md): when one region may answer for the other
- [Taking things out](decisions/taking-things-out.md): Pebble, interfaces with one implementation and a cached clock went; what the router's queues are worth
- [Splitting the largest types](decisions/splitting-the-largest-types.md): the router, the application of commands and a Raft replica, in parts that each have one responsibility
- [Timeouts that depend on each other, and assertions in production](decisions/timeouts-and-assertions.md): relations that the compiler checks, and what may panic in a replicated state machine
- [Shards that have forgotten or forked wait for an operator](decisions/forks-wait-for-a-choice.md): no calendar picks a history, and what the waits cost
- [A lease is given to a history](decisions/a-lease-is-given-to-a-history.md): how a shard's former machines are stopped without guessing, and what the grants cost
- [A fair PostgreSQL](decisions/postgresql-peer.md): how the system that we compare with is set up
- [One verdict for the command and the console](decisions/one-verdict.md): why the browser gathers the statuses, and a node judges them

## Findings

### Holes in the protocol

- [The right to write, mended](findings/right-to-write-mended.md): the holes that showed once a region was several processes
- [Loose ends: epochs](findings/loose-ends-epochs.md): two bumps for one restart, the highest epoch, and a false alarm of the checker
- [A late ask, and two vouches](findings/a-late-ask-and-two-vouches.md): two writers with no operator, and why neither the model nor the simulator had found them (*partly superseded*)
- [Closing a large item](findings/closing-a-large-item.md): a replay that stalled its neighbours, and not for the reason that we guessed
- [What a caller cannot see](findings/what-a-caller-cannot-see.md): tokens after old disks, losses that left the list, and misspelt headers
- [The run that did not converge](findings/the-run-that-did-not-converge.md): slow or stuck, and what was tried to find out
- [The voter that stayed up](findings/the-voter-that-stayed-up.md): a false `vouch-after` cost more than it should, and three rules for a rival history
- [Four loose ends](findings/four-loose-ends.md): a lost write that looked saved, followers cut from each other, a report that a crash dropped, a group with no voter, and four more faults of rival histories
- [Loose ends of the ledger](findings/loose-ends-ledger.md): retries after a discard, undone settings, the model, and two rules of the checker
- [Closing the last known gaps](findings/closing-the-last-gaps.md): seven ways to a wrong answer that had been excused
- [Zeros that were not true](findings/zeros-that-were-not-true.md): lower bounds, and three ways to ask a region that is cut off

### Where time and memory go

- [The slowest percent of writes](findings/the-slowest-percent.md): where it came from, on separate machines (*partly superseded*)
- [Interrupted changes of members](findings/interrupted-changes-of-members.md): five ways to elect nobody, a leader long gone, and a forged record
- [What a leader's death costs](findings/a-leader-dies.md): a wait that fits each machine, and nodes that never heard of the election
- [More data and more tenants than memory](findings/more-than-memory.md): a cache of tenants, and the takeover and the digest that grew with them too
- [What a read costs](findings/what-a-read-costs.md): shared dictionaries, a larger cache, and an iterator that did not help (*partly superseded*)
- [What a node pays for size](findings/what-a-node-pays-for-size.md): idle cost from 6 nodes to 300, and simulated to 1,000
- [What got past the gate](findings/what-got-past-the-gate.md): the peers' port, work that outlived its connection, the link, tenants without end, and a slow neighbour that was our own test
- [What gRPC held unseen](findings/what-grpc-held-unseen.md): a call was charged only while its handler ran; compressed headers, queued refusals, and one frame at a time
- [What a third attacker found](findings/a-third-attacker.md): answers to pings that were not charged, strangers who never make a request, and large writes that did not wait
- [What a fourth attacker found](findings/a-fourth-attacker.md): disks that many tenants fill, a follower that is behind in many shards, and what held
- [Where a write's time goes in a drain](findings/where-a-drain-goes.md): each stage timed, a dozen things switched off, and shards that drain one after another
- [On overloaded hosts](findings/on-overloaded-hosts.md): a measurement that was given up, and what scarce processors showed that a quiet cell had hidden
- [Earlier figures](findings/earlier-figures.md): every target as it was measured before the present store (*superseded*)
- [A busy tenant, and a slow load](findings/a-busy-tenant.md): two limits that looked like the machines' and were our own

### What users met

- [What is checked can be restored](findings/what-is-checked-can-be-restored.md): one deep document, and one high epoch, spoiled every backup
- [A first day](findings/a-first-day.md): what tripped a new user and an operator who had only the documents

### What the checks found

- [Tests without their fixes](findings/tests-without-their-fixes.md): seventeen fixes taken out again, and the parts whose loss no test noticed
- [Tests that failed rarely](findings/tests-that-failed-rarely.md): what repeats on crowded cores showed, and the checker's rules that are now too loose
- [What the models found](findings/what-the-models-found.md): seven small models, and a mutant for each rule
- [Plain HTTP and gateways, beside etcd](findings/plain-http-and-gateways.md): two targets that are missed, and where the time goes
- [Bugs found by simulation](findings/bugs-found-by-simulation.md): each with its seed, and those not mended
- [Doubts from reading](findings/doubts-from-reading.md): six suspicions about restarts and words, the bugs behind them, and two seeds that never recovered
- [Loose ends of the lease](findings/loose-ends-lease.md): what no rule on foundings can know, a witness that restarts beside a dead region, and a doubt about restart IDs
- [Bugs found on real processes](findings/bugs-found-by-fault-tests.md): and what the tests themselves got wrong
- [Planted bugs](findings/planted-bugs.md): whether the tests can fail, and the nine that they first missed
- [Loose ends of the gateway, of guards and of reads in a cut](findings/loose-ends-checks.md): what was known only by reading, and is no bug or cannot be mended
- [Loose ends of erasing a replica](findings/loose-ends-erasing.md): a rival whose disk is lost, calendars, and every place that deletes durable data
- [Loose ends of repair](findings/loose-ends-repair.md): suspicions about damage, the stops that we have kept, and the faults that were put back
- [An outside audit](findings/an-outside-audit.md): a second checker, written from the documents alone, and what it found
- [The feed and deletion, checked from outside](findings/the-feed-and-deletion-checked.md): a deletion that said `done` and deleted nothing, and operation ids that were used twice
- [The checker's allowances, looked at again](findings/loose-ends-sweep.md): one that is gone, four that stay and why, and when the simulator's operator may vouch
- [What stays undefended, and why](findings/loose-ends-door.md): the limits of the front door that were looked at again
- [Figures from before the dictionaries returned](findings/figures-before-the-dictionaries-returned.md)
- [The peak on small machines, with dictionaries back](findings/the-peak-on-small-machines.md)
- [Six times the load](findings/six-times-the-load.md): the peak is held, and a region's death is not
- [Where a loaded node's bytes are](findings/where-a-loaded-nodes-bytes-are.md): a third is the replay window
- [What became slower](findings/what-became-slower.md): small budgets of memory, many threads, and what makes the peak's slowest writes
- [The brief's day on the fourth release](findings/the-day-on-the-fourth-release.md): twice on separate machines, an hour of the peak, and losses of power
- [Figures up to the third release](findings/figures-of-the-third-release.md)
- [Figures from around the first release](findings/figures-of-the-first-release.md)
- [Where the time goes](findings/where-the-time-goes.md): the worst day on 2 x 12 machines, beside the hardware's limits
- [The worst day at full size](findings/the-worst-day-at-full-size.md)
- [What stays undefended, and why](findings/loose-ends-door.md)
- [Loose ends about moves and rival takeovers](findings/loose-ends-moves.md): which of the undone answers no design avoids
- [Six seeds with copies](findings/six-seeds-with-copies.md): what the checker did not know about giving a region up
- [Ten thousand seeds](findings/ten-thousand-seeds.md)
- [Earlier audits](findings/earlier-audits.md): the audit on 17 machines, and old sweeps and torture runs
- [The callers' promises, checked under floods](findings/the-callers-promises-checked-under-floods.md): 64 runs, and the complaints that were not bugs
- [What the fixes of 0.3.0 cost](findings/what-the-fixes-cost.md)
- [Seeds that still fail](findings/seeds-that-still-fail.md)
- [Checks that became looser](findings/checks-that-became-looser.md)
- [Stories at the shipped level](findings/stories-at-the-shipped-level.md)
- [The known rows](findings/the-known-rows.md): what became of each loss and wrong answer that 0.4.0 admitted
- [The checks that CI does not run](findings/the-checks-that-ci-does-not-run.md): planted bugs, fuzzing, torture and schemathesis before 0.4.0
- [The write tail on one machine](findings/the-tail-on-one-machine.md): the shared disk showed, and training did not
- [Where a write waits](findings/where-a-write-waits.md): the stages of the typical and the slowest writes, the leader's loop, and three leaders a cell
- [Seeds that asked too much](findings/seeds-that-asked-too-much.md)
- [Strict checks of records](findings/strict-checks-of-records.md)
- [Strict checks of waits](findings/strict-checks-of-waits.md)
- [Strict checks of lag, epochs and losses](findings/strict-checks-of-lag-epochs-and-losses.md)

## Details

The rules and thresholds that are too fine for the manual.

- [The lease protocol](details/the-lease-protocol.md): each rule, each combination of faults, and each exception
- [The ledger and retries](details/the-ledger.md): successive takeovers, rescued writes, keys in doubt and stranded quotas
- [Repairing damage](details/repairing-damage.md): each mechanism, and what each kind of damage leads to
- [Sharing a node](details/sharing-a-node.md): the gate, the pools of memory, the lobby, and credentials in a fault
- [Counters and words](details/counters-and-words.md): every number that tells new from old, and the code's own terms
- [Thresholds](details/thresholds.md): the sizes at which the core changes its ways
- [The checker](details/the-checker.md): its rules, what each fault excuses, and the fuzz targets
- [Checking each promise](details/checking-each-promise.md): a test for each id of the checklist

## Bugs

Reviews of `cd3f5b49` reproduced 70 bugs, and later ones are numbered from 71. Each page says how its bug showed, what caused it, how it was fixed,
what that cost, which test shows it and who found it.

- [01. Two tenants could alter a third's records](bugs/01-dictionaries-of-one-name.md)
- [02. A gateway queued writes in a cut](bugs/02-a-gateway-queued-writes-in-a-cut.md)
- [03. A former data folder passed for current](bugs/03-a-former-folder-passed-for-current.md)
- [04. Two containers on one machine shared one watermark](bugs/04-containers-shared-a-watermark.md)
- [05. A machine that was replaced under its name was a second voter](bugs/05-a-replaced-machine-was-a-second-voter.md)
- [06. A stranded replay undid the replay of a newer write](bugs/06-a-stranded-replay-undid-a-newer-write.md)
- [07. A replay undid a client's retry](bugs/07-a-replay-undid-a-clients-retry.md)
- [08. An older use of its idempotency key superseded a stranded write](bugs/08-an-older-use-of-a-key-superseded-a-write.md)
- [09. Guards were ignored](bugs/09-guards-were-ignored.md)
- [10. A restore trusted a stale copy](bugs/10-restore-trusted-a-stale-copy.md)
- [11. A restore and an import missed a takeover that undid their work](bugs/11-restore-and-import-missed-a-takeover.md)
- [12. A backup missed acknowledged writes](bugs/12-a-backup-missed-acknowledged-writes.md)
- [13. A returning replica was erased with its unsent writes](bugs/13-a-returning-replica-was-erased-with-its-unsent-writes.md)
- [14. A replaced node deleted its keys without asking](bugs/14-a-replaced-node-deleted-its-keys-without-asking.md)
- [15. A restarted leader had forgotten its damage, and let the only sound copy be erased](bugs/15-a-restart-forgot-damage.md)
- [16. An intact stranded write went to a file that nothing read](bugs/16-an-intact-write-went-to-a-file-that-nothing-read.md)
- [17. A re-seed deleted the receiver's old keys while the new ones lacked something](bugs/17-a-reseed-deleted-what-its-snapshot-lacked.md)
- [18. A node that had met damage wrote over its Raft log, which had the last copy of another value](bugs/18-the-log-was-reused-before-the-store-was-checked.md)
- [19. What one start could not read of its log was never read again](bugs/19-what-a-start-could-not-read-was-never-read-again.md)
- [20. A region on old disks took over, and stranded writes that both regions had](bugs/20-a-takeover-stranded-writes-that-both-regions-had.md)
- [21. The ledger was given writes that were in force, or never acknowledged](bugs/21-the-ledger-was-given-writes-in-force.md)
- [22. A request outlived its caller](bugs/22-a-request-outlived-its-caller.md)
- [23. A takeover undid a discard, a quota or a move that had been acknowledged](bugs/23-a-takeover-undid-decisions.md)
- [24. Decisions on the ledger covered what was not shown](bugs/24-decisions-covered-what-was-not-shown.md)
- [25. A group went on from one stale replica without waiting to be confirmed](bugs/25-a-group-went-on-from-one-stale-replica.md)
- [26. A region was founded twice, and both foundings got leases](bugs/26-a-region-was-founded-twice.md)
- [27. A restarted shard was confirmed by a peer shard that did not show all that it had](bugs/27-a-shard-was-confirmed-by-a-peer-that-had-more-to-come.md)
- [28. One node's settings decided for its region](bugs/28-one-nodes-settings-decided-for-its-region.md)
- [29. An operator's word was carried out minutes after it was given](bugs/29-a-word-waited-for-hung-disks.md)
- [30. A restarted directory did not wait out its own nodes' leases](bugs/30-a-restarted-directory-forgot-its-own-leases.md)
- [31. An order to take over stood in for a vouch](bugs/31-an-order-to-take-over-stood-in-for-a-vouch.md)
- [32. A re-seed was given up, and epochs were counted from the old records](bugs/32-a-reseed-was-given-up-under-old-epochs.md)
- [33. A failover asked for a false vouch](bugs/33-a-failover-asked-for-a-false-vouch.md)
- [34. After old or lost disks, numbers were given out again](bugs/34-numbers-were-given-out-again.md)
- [35. A creation ignored the epoch of the stranded one that it repeated](bugs/35-a-creation-ignored-a-stranded-epoch.md)
- [36. A failover was answered `done` and changed nothing](bugs/36-a-failover-was-done-and-changed-nothing.md)
- [37. A move took the tenants of an aborted move](bugs/37-a-move-took-an-aborted-moves-tenants.md)
- [38. A finished move ran again on old disks](bugs/38-a-finished-move-ran-again.md)
- [39. A move's outcome was false](bugs/39-a-moves-outcome-was-false.md)
- [40. A replaced leader of the directory answered from its old state](bugs/40-a-replaced-leader-answered-from-its-old-state.md)
- [41. A write that was retried stayed open after a long cut, and was made twice](bugs/41-a-retried-write-was-made-twice.md)
- [42. A stale follower called an empty ledger complete](bugs/42-a-stale-follower-called-the-ledger-complete.md)
- [43. A gateway answered for the wrong region](bugs/43-a-gateway-answered-for-the-wrong-region.md)
- [44. A log's follower was sent back to its start](bugs/44-a-logs-follower-was-sent-back.md)
- [45. Later pages missed the client's own writes](bugs/45-later-pages-missed-the-clients-own-writes.md)
- [46. A repeat for both regions was refused in a cut](bugs/46-a-repeat-for-both-regions-was-refused-in-a-cut.md)
- [47. The ledger misjudged replays](bugs/47-the-ledger-misjudged-replays.md)
- [48. Smaller wrong answers](bugs/48-smaller-wrong-answers.md)
- [49. Clients' own requests filled the disks and stopped the nodes](bugs/49-requests-filled-the-disks.md)
- [50. One nearly full disk refused all puts to the shards that its node led](bugs/50-one-nearly-full-disk-refused-all-puts.md)
- [51. Nodes panicked](bugs/51-nodes-panicked.md)
- [52. One machine that could not reach the witness got its region deposed](bugs/52-one-machine-without-the-witness-deposed-its-region.md)
- [53. What the witness remembered left a region fenced for ever](bugs/53-what-the-witness-remembered-fenced-a-region.md)
- [54. A node that gave up one replica lost the proof for all the others](bugs/54-giving-up-a-replica-cost-the-others-their-proof.md)
- [55. A torn write that was never synced counted as damage, and voided `vouch-after`](bugs/55-a-torn-write-counted-as-damage.md)
- [56. A re-seed never ended on a slow link](bugs/56-a-reseed-never-ended-on-a-slow-link.md)
- [57. No true word ended two waits](bugs/57-no-true-word-ended-two-waits.md)
- [58. An idle node refused honest requests for ever](bugs/58-an-idle-node-refused-for-ever.md)
- [59. Recovery passed the memory budget](bugs/59-recovery-passed-the-memory-budget.md)
- [60. Damage to one thing stopped a whole shard, or a rejoin, for ever](bugs/60-damage-to-one-thing-stopped-a-shard.md)
- [61. A shard stayed stalled although a pair of its replicas could exchange entries](bugs/61-a-stalled-shard-missed-the-pair-that-works.md)
- [62. Two outages paged nobody](bugs/62-outages-that-paged-nobody.md)
- [63. A tenant could learn a neighbour's values](bugs/63-a-shared-dictionary-showed-a-neighbours-data.md)
- [64. A name that was created again mixed two clients](bugs/64-a-name-mixed-two-tenants.md)
- [65. A revoked secret was honoured](bugs/65-a-revoked-secret-was-honoured.md)
- [66. Strangers locked everybody out](bugs/66-strangers-locked-out-new-connections.md)
- [67. Answers were kept though there was no room for them](bugs/67-answers-were-made-without-room.md)
- [68. A quota did not bound a tenant's disk during a cut](bugs/68-a-quota-did-not-bound-a-cut.md)
- [69. One caller could have a neighbour refused](bugs/69-one-caller-had-a-neighbour-refused.md)
- [70. A revoked token kept its streams](bugs/70-a-revoked-token-kept-its-streams.md)
- [71. An idle leader kept a half-received snapshot for ever, and its node then took no other](bugs/71-an-idle-leader-kept-a-snapshot-for-ever.md)
- [72. A cut leaves a tenant that is being moved with no writer](bugs/72-a-cut-leaves-a-moving-tenant-with-no-writer.md)
- [73. A restart of the process after a torn write voided `vouch-after`](bugs/73-a-restart-after-a-torn-write-voided-the-standing-word.md)
- [74. A reader whose mark is past the end of a log is not told of a loss](bugs/74-a-logs-reader-is-not-told-of-a-loss.md)
- [75. A replaced leader told the other region that it had every revocation](bugs/75-a-replaced-leader-ended-a-catch-up.md)
- [76. A discard's actor was read from a reused buffer, and the regions never agreed again](bugs/76-a-discards-actor-was-read-from-a-reused-buffer.md)
- [77. A move that had failed ran again](bugs/77-a-failed-move-ran-again.md)
- [78. A gateway cut a digest off after 10 s](bugs/78-a-gateway-cut-a-digest-off.md)
- [79. Rivals whose directories could not talk took over in turn without end](bugs/79-rivals-took-over-in-turn.md)
- [80. Nobody was told that a region with stopped clocks had written too late](bugs/80-nobody-was-told-of-stopped-clocks.md)
- [81. Reads that were stuck took every slot of a busy node](bugs/81-stuck-reads-took-every-slot.md)
- [82. A flood from one address overflowed the kernel's queue, and kept out all others](bugs/82-a-flood-overflowed-the-kernels-queue.md)
- [83. Strangers in the lobby filled the kernel's receive buffers](bugs/83-strangers-filled-the-receive-buffers.md)
- [84. Damage to an acknowledged write passed for a tear](bugs/84-damage-to-an-acknowledged-write-passed-for-a-tear.md)
- [85. A shard that had lost its state took the wrong bank, and deleted the right one](bugs/85-a-shard-that-lost-its-state-took-the-wrong-bank.md)
- [86. Falsely vouched disks cut off a write that both regions had](bugs/86-falsely-vouched-disks-cut-off-a-both-write.md)
- [87. An export of the ledger dropped line breaks](bugs/87-an-export-dropped-line-breaks.md)
- [88. Deleted documents stayed in the ledger for ever](bugs/88-deleted-documents-stayed-in-the-ledger.md)
- [89. A halted shard took over, and stranded writes that both regions had](bugs/89-a-halted-shard-stranded-writes-that-both-regions-had.md)
- [90. A run of the outbox was lost, though each of its writes had a sound copy](bugs/90-a-run-was-lost-though-each-write-had-a-sound-copy.md)
- [91. A replica that had the record of a stand-in denied its shard a quorum](bugs/91-a-replica-with-a-lost-record-denied-its-shard-a-quorum.md)
- [92. A zeroed record was lost, though its command was intact](bugs/92-a-zeroed-record-was-lost-though-its-command-was-intact.md)
- [93. An old torn write kept a shard waiting for a missing machine](bugs/93-an-old-tear-kept-a-shard-waiting.md)
- [94. A leader that was forgotten and heard at once blocked every election](bugs/94-a-forgotten-leader-blocked-every-election.md)
- [95. A retry under a lower epoch is made twice](bugs/95-a-retry-under-a-lower-epoch-was-made-twice.md)
- [96. A raise past an import passed for epoch bumps](bugs/96-a-raise-past-an-import-passed-for-epoch-bumps.md)
- [97. A shard took over twice under one epoch](bugs/97-a-shard-took-over-twice-under-one-epoch.md)
- [98. A replaced process could be left running](bugs/98-a-replaced-process-was-left-running.md)
- [99. A gateway showed its counts of bytes to a revoked token](bugs/99-a-gateway-showed-its-counters-to-a-revoked-token.md)
- [100. A rotation of a name that the region lacks is not called provisional](bugs/100-a-rotation-of-an-unknown-name-was-not-provisional.md)
- [101. Two foundings meet, and both regions stop](bugs/101-two-foundings-met-and-both-regions-stopped.md)
- [102. An abandoned log counted as delivered](bugs/102-an-abandoned-log-counted-as-delivered.md)
- [103. Replicas that had lost adjacent pages were not merged](bugs/103-replicas-that-lost-adjacent-pages-were-not-merged.md)
- [104. An item that is filed while its tenant moves stays open, though its retry is in force](bugs/104-an-item-filed-during-a-move-stayed-open.md)
- [105. A follower took more than it could save, and stopped](bugs/105-a-follower-took-more-than-it-could-save.md)
- [106. The Go client asked the wrong region about its own write](bugs/106-the-client-asked-the-wrong-region-about-its-write.md)
- [107. A second founding acknowledged a rotation that the first never heard of](bugs/107-a-second-founding-acknowledged-a-rotation.md)
- [108. While an item was missing, two uses of an idempotency key passed for one write](bugs/108-a-missing-item-made-two-uses-of-a-key-one.md)
- [109. A slow start was held against a new connection](bugs/109-a-slow-start-was-held-against-a-new-connection.md)
- [110. A move that a cut had caught was not finished if its shard changed leader](bugs/110-a-move-in-a-cut-needed-its-leaders.md)
- [111. A shard that had missed a takeover showed stranded writes as confirmed](bugs/111-a-shard-that-had-missed-a-takeover-passed-for-confirmed.md)
- [112. An imported epoch did not fit its header](bugs/112-an-imported-epoch-did-not-fit-its-header.md)
- [113. Merges that could not succeed were retried for minutes](bugs/113-merges-were-retried-for-minutes.md)
- [114. A write that was listed twice was made twice](bugs/114-a-write-that-was-listed-twice-was-made-twice.md)
- [115. A rival had forgotten the write that an item repeats](bugs/115-a-rival-had-forgotten-the-write-that-an-item-repeats.md)
- [116. A later failover hid a re-seed from the rule that fences a first founding](bugs/116-a-later-failover-hid-a-re-seed.md)
- [117. A lease outlasted a move that the other region had not heard of](bugs/117-a-lease-outlasted-an-unseen-move.md)
- [118. The witness noted a move after it had told the other region the former seats](bugs/118-the-witness-noted-a-move-too-late.md)
- [119. An earlier Restart passed for the listing of a fork](bugs/119-an-earlier-restart-passed-for-the-listing-of-a-fork.md)
- [120. A compaction took the room that a checkpoint needed](bugs/120-a-compaction-took-a-checkpoints-room.md)
- [121. An import ignored part of a line](bugs/121-an-import-ignored-part-of-a-line.md)
- [122. A long wait aged the idempotency keys that came after it](bugs/122-a-long-wait-aged-the-keys-that-came-after-it.md)
- [123. A lost takeover was made again, with no epoch bump](bugs/123-a-lost-takeover-was-made-again-with-no-bump.md)
- [124. Processes that return seconds apart count as a possible loss](bugs/124-processes-that-return-apart-count-as-a-loss.md)
- [125. A second founding's shard surrendered for the first](bugs/125-a-second-foundings-shard-surrendered-for-the-first.md)
- [126. Disks that were put back undid later writes that both regions had](bugs/126-disks-that-were-put-back-undid-later-writes.md)
- [127. A ruined replica filed writes that were in force](bugs/127-a-ruined-replica-filed-writes-that-were-in-force.md)
- [128. A rival's entries passed for the group's own](bugs/128-a-rivals-entries-passed-for-the-groups-own.md)
- [129. A rescued write was given to another tenant of its name](bugs/129-a-rescued-write-was-given-to-a-namesake.md)
- [130. A rescued write was forced into another tenant of its name](bugs/130-a-rescued-write-was-forced-into-a-namesake.md)
- [131. An entry with no restart ID was judged by its term](bugs/131-an-entry-with-no-restart-id-was-judged-by-its-term.md)
- [132. A dry run of a failover ended the wait for a machine](bugs/132-a-dry-run-ended-the-wait-for-a-machine.md)
- [133. A vouch made itself too old](bugs/133-a-vouch-made-itself-too-old.md)
- [134. A change of quota was made twice](bugs/134-a-change-of-quota-was-made-twice.md)
- [135. A repeated forced replay ended on an older write](bugs/135-a-repeated-forced-replay-ended-on-an-older-write.md)
- [136. A documented recipe copied from an earlier restore](bugs/136-a-runbook-copied-from-an-earlier-restore.md)
- [137. `verify` called equal ledgers different](bugs/137-verify-called-equal-ledgers-different.md)
- [138. The Go client missed its own replay](bugs/138-the-client-missed-its-own-replay.md)
- [139. An option replaced an operation's own guard](bugs/139-an-option-replaced-an-operations-guard.md)
- [140. A gateway knew only its seeds for large requests](bugs/140-a-gateway-knew-only-its-seeds-for-large-requests.md)
- [141. A gateway did not hold a replay through a takeover](bugs/141-a-gateway-did-not-hold-a-replay.md)
- [142. A long poll began its wait again](bugs/142-a-long-poll-began-its-wait-again.md)
- [143. The Python example looped for ever](bugs/143-the-example-looped-for-ever.md)
- [144. The list of losses needed East](bugs/144-the-list-of-losses-needed-east.md)
- [145. The status did not say why a drain waited](bugs/145-a-waiting-drain-was-not-named.md)
- [146. A tenant that had just been created was not found](bugs/146-a-new-tenant-was-not-found.md)
- [147. `Client.Tenant` missed the client's own write](bugs/147-the-clients-tenant-missed-its-own-write.md)
- [148. `Client.Records` joined pages of two histories](bugs/148-records-joined-two-histories.md)
- [149. Some `lost` answers had no token to go on with](bugs/149-a-lost-token-was-not-replaced.md)
- [150. A deposed region forbade a valid secret](bugs/150-a-deposed-region-forbade-a-valid-secret.md)
- [151. A commit refused a deep document, and any role listed the logs](bugs/151-two-slips-of-the-http-routes.md)
- [152. A failover on true words locked applications out](bugs/152-a-failover-locked-applications-out.md)
- [153. An older quota outlived a later one that had returned](bugs/153-an-older-quota-outlived-a-returned-one.md)
- [154. A write that was rescued and then stranded was made twice](bugs/154-a-rescued-write-was-stranded-too-and-made-twice.md)
- [155. A forced replay of the whole ledger merged two tenants](bugs/155-a-forced-run-merged-two-tenants.md)
- [156. `stranded show` gave an old record as current](bugs/156-stranded-show-gave-an-old-record.md)
- [157. `verify` cleared tenants that differed](bugs/157-verify-cleared-tenants-that-differed.md)
- [158. An upgrade with no new level was finished with nodes down](bugs/158-an-upgrade-finished-with-nodes-down.md)
- [159. The status passed over a node that was back](bugs/159-the-status-passed-over-a-node-that-was-back.md)
- [160. The other region's ledger was complete too soon](bugs/160-the-other-regions-ledger-was-complete-too-soon.md)
- [161. A gap was filled from another history](bugs/161-a-gap-was-filled-from-another-history.md)
- [162. A re-seed took over below an epoch bump](bugs/162-a-re-seed-fell-below-an-epoch-bump.md)
- [163. Deletes just before a log's trim point were lost](bugs/163-deletes-just-before-the-trim-point-were-lost.md)
- [164. A forced creation was forgotten](bugs/164-a-forced-creation-was-forgotten.md)
- [165. A torn write put refused requests in the ledger](bugs/165-a-torn-write-filed-refused-requests.md)
- [166. A waiting survivor raises false alarms](bugs/166-a-waiting-survivor-raises-false-alarms.md)
- [167. A stuck replica's backlog was copied without end](bugs/167-a-backlog-was-copied-without-end.md)
- [168. Sweeps of an unreadable store never rested](bugs/168-sweeps-of-an-unreadable-store-never-rested.md)
- [169. An ordered takeover did not happen](bugs/169-an-ordered-takeover-did-not-happen.md)
- [170. Damage filed items that no loss explains](bugs/170-damage-filed-items-that-no-loss-explains.md)
- [171. The pieces of a write stayed open once it was in force again](bugs/171-pieces-of-a-write-stayed-open.md)
- [172. The quota route refused an idempotency key](bugs/172-the-quota-route-refused-a-key.md)
- [173. A Restart that came late voided a vouch](bugs/173-a-late-restart-voided-a-vouch.md)
- [174. A replaced shard wrote on its successor's lease](bugs/174-a-replaced-shard-wrote-on-its-successors-lease.md)
- [175. A rejoin that was cut short dropped stranded quotas and homes](bugs/175-a-rejoin-that-was-cut-short-dropped-a-quota.md)
- [176. A namesake's stranded creation cost a tenant its stranded quota and home](bugs/176-a-namesakes-creation-blocked-a-stranded-quota.md)
- [177. A frozen node made calls of gRPC that had been given up](bugs/177-a-frozen-node-made-calls-that-had-been-given-up.md)
- [178. A frozen gateway made writes that had been given up](bugs/178-a-frozen-gateway-made-writes-that-had-been-given-up.md)
- [179. A tenant whose creation had been replayed was not found](bugs/179-a-replayed-creation-was-not-found.md)
- [180. Two builds of one format applied a log differently](bugs/180-two-builds-of-one-format-applied-a-log-differently.md)
- [181. An error lacked the token that it spoke of](bugs/181-an-error-lacked-the-token-that-it-spoke-of.md)
- [182. Import replaced half of a surrogate pair](bugs/182-import-replaced-half-a-surrogate-pair.md)
- [183. In a cut, the tools listed only what East knew](bugs/183-the-tools-listed-only-what-east-knew.md)
- [184. An undo kept two replicas from merging](bugs/184-an-undo-kept-two-replicas-from-merging.md)
- [185. A shard that was empty in both regions passed for new](bugs/185-a-shard-that-was-empty-in-both-regions-passed-for-new.md)
- [186. An empty shard was given a cure that did nothing](bugs/186-an-empty-shard-was-given-a-cure-that-did-nothing.md)
- [187. A move that found a home already right was dropped by a rival takeover](bugs/187-a-move-that-kept-a-home-was-dropped.md)
- [188. A retry wrote the record of a forced piece again](bugs/188-a-retry-wrote-a-forced-piece-again.md)
- [189. Two rescues of one write left two ledgers](bugs/189-two-rescues-of-one-write-left-two-ledgers.md)
- [190. A replaced shard used an old vouch, or its successor's takeover](bugs/190-a-replaced-shard-used-a-vouch-or-a-takeover.md)
- [191. A read that was once refused stopped a shard](bugs/191-a-read-that-was-once-refused-stopped-a-shard.md)
- [192. A shard's former machines wrote beside their successors](bugs/192-a-shards-former-machines-wrote-beside-their-successors.md)
- [193. TLS held memory that nobody was charged for](bugs/193-tls-held-memory-that-nobody-was-charged-for.md)
- [194. Only one region kept the quota of a stranded tenant](bugs/194-one-region-kept-a-stranded-tenants-quota.md)
- [195. A rejoin that was cut short dropped the key of a replaced quota](bugs/195-a-rejoin-that-was-cut-short-dropped-a-quotas-key.md)
- [196. `verify` believed a node that had just started](bugs/196-verify-believed-a-node-that-had-just-started.md)
- [197. A stranded replay ignored the pieces of its write](bugs/197-a-stranded-replay-ignored-the-pieces-of-its-write.md)
- [198. The stranded retry of a write ignored that write's pieces](bugs/198-a-stranded-retry-ignored-the-pieces-of-its-write.md)
- [199. gRPC kept the buffers of a large refusal](bugs/199-grpc-kept-the-buffers-of-a-large-refusal.md)
- [200. A revoked token kept its connections](bugs/200-a-revoked-token-kept-its-connections.md)
- [201. The Python example missed two things that a takeover cut off](bugs/201-the-example-missed-what-a-takeover-cut-off.md)
- [202. A withheld body locked operators out](bugs/202-a-withheld-body-locked-operators-out.md)
- [203. net/http kept requests that nobody was charged for](bugs/203-net-http-kept-requests-that-nobody-was-charged-for.md)
- [204. A gateway retried for a Go client that had died](bugs/204-a-gateway-retried-for-a-go-client-that-had-died.md)
- [205. A backup in a cut had a former home](bugs/205-a-backup-in-a-cut-had-a-former-home.md)
- [206. Reads that were passed on starved a returning region](bugs/206-passed-on-reads-starved-a-returning-region.md)
- [207. A gateway's questions outlived their connections](bugs/207-a-gateways-questions-outlived-their-connections.md)
- [208. An erased replica lost its proof, and its shard waited for an operator](bugs/208-an-erased-replica-lost-its-proof.md)
- [209. A body was decrypted outside the gate](bugs/209-a-body-was-decrypted-outside-the-gate.md)
- [210. One address put its handshakes before another's](bugs/210-one-address-put-its-handshakes-before-anothers.md)
- [211. A creation of no tenant crashed a node](bugs/211-a-creation-of-no-tenant-crashed-a-node.md)
- [220. Undone handovers shortened a tenant's history in one region](bugs/220-undone-handovers-shortened-a-history.md)
- [221. The key of a stranded quota was noted differently in each region](bugs/221-a-stranded-quota-key-differed-between-the-regions.md)
- [230. A copy reported a revocation for its original](bugs/230-a-copy-reported-a-revocation-for-its-original.md)
- [231. Running nodes never found their directory again](bugs/231-running-nodes-never-found-their-directory-again.md)
- [232. Originals listed no loss for what their copies had written](bugs/232-originals-listed-no-loss-for-their-copies-writes.md)
- [233. A leader that copies had elected stayed in office](bugs/233-a-leader-that-copies-had-elected-stayed-in-office.md)
- [240. A loss window ended before the former machines had stopped](bugs/240-a-loss-window-ended-before-the-former-machines-stopped.md)
- [241. A late process made a restart need an operator](bugs/241-a-late-process-made-a-restart-need-an-operator.md)
- [242. A word for a later restart ended the refusal of earlier keys](bugs/242-a-word-for-a-later-restart-cleared-an-earlier-recovery.md)
- [243. Former machines called a write of their successors lost](bugs/243-former-machines-called-a-write-lost.md)
- [244. Between two sites, one reboot during a restart needs an operator](bugs/244-one-reboot-during-a-restart-needs-an-operator.md)
- [260. `homeport recover` asked for a false word](bugs/260-recover-asked-for-a-false-word.md)
- [262. A node that runs twice raises no alarm](bugs/262-a-node-that-runs-twice-raises-no-alarm.md)
- [266. A region never found the other's new addresses](bugs/266-a-region-never-found-the-others-new-addresses.md)
- [267. A retry across a fork stayed open](bugs/267-a-retry-across-a-fork-stayed-open.md)
- [268. `homeport recover` stopped at a wait that came late](bugs/268-recover-stopped-at-a-wait-that-came-late.md)
- [270. A node that was cut off gave a healthy voter up](bugs/270-a-node-that-was-cut-off-gave-a-voter-up.md)
- [271. A waiting shard was not in `waits`](bugs/271-a-waiting-shard-was-not-in-waits.md)
- [272. A false conflict after damage](bugs/272-a-false-conflict-after-damage.md)
- [273. Two sites did not come to rest](bugs/273-two-sites-did-not-come-to-rest.md)
- [274. A chain of resolving commits made a write twice](bugs/274-a-chain-of-resolving-commits-made-a-write-twice.md)
- [275. A former machine took its name back](bugs/275-a-former-machine-took-its-name-back.md)
- [276. A missed conflict after damage](bugs/276-a-missed-conflict-after-damage.md)
- [277. A lag that was too low](bugs/277-a-lag-that-was-too-low.md)
- [310. New writes depended on a lost dictionary](bugs/310-new-writes-depended-on-a-lost-dictionary.md)
- [312. A lost dictionary hid the whole ledger](bugs/312-a-lost-dictionary-hid-the-ledger.md)
- [313. A witness on an old disk hides a successor](bugs/313-a-witness-on-an-old-disk-hid-a-successor.md)
- [320. `recover` asked its question from an incomplete status](bugs/320-recover-asked-from-an-incomplete-status.md)
- [321. A rival was never outvoted](bugs/321-a-rival-was-never-outvoted.md)
- [322. An outdated state filed writes that were in force](bugs/322-an-outdated-state-filed-writes-that-were-in-force.md)
- [340. A stranded write was replayed into another tenant of its name](bugs/340-a-stranded-write-entered-a-namesake.md)
- [341. Writes to a revived tenant outlive its deletion](bugs/341-writes-to-a-revived-tenant-outlive-its-deletion.md)
- [365. A deletion was answered with an earlier one](bugs/365-a-deletion-was-answered-with-an-earlier-one.md)
- [366. A repeat in the other region deletes the next tenant](bugs/366-a-repeat-in-the-other-region-deletes-the-next-tenant.md)
- [367. An interrupted poll let silent callers in](bugs/367-an-interrupted-poll-let-silent-callers-in.md)
- [370. A creation got a tenant whose deletion had been accepted](bugs/370-a-creation-got-a-condemned-tenant.md)
- [371. Old disks gave an operation's id to another](bugs/371-old-disks-reused-an-operations-id.md)
- [372. An abandoned log gave way to an epoch bump](bugs/372-an-abandoned-log-gave-way-to-an-epoch-bump.md)
- [373. A re-seed listed only one of two losses](bugs/373-a-re-seed-listed-one-of-two-losses.md)
- [374. A killed process still had its memory](bugs/374-a-killed-process-still-had-its-memory.md)
- [390. An accepted vouch was ignored](bugs/390-an-accepted-vouch-was-ignored.md)
- [391. One old disk undid a move that a voter had missed](bugs/391-one-old-disk-undid-a-move.md)
- [392. Logs of two histories seemed to match](bugs/392-logs-of-two-histories-seemed-to-match.md)
- [393. Voters kept a rival that could not lead](bugs/393-voters-kept-a-rival-that-could-not-lead.md)
- [394. An unconfirmed takeover ignored its date](bugs/394-an-unconfirmed-takeover-ignored-its-date.md)
- [395. An erased replica blocked every election](bugs/395-an-erased-replica-blocked-every-election.md)
- [396. A woken node ended a sound process](bugs/396-a-woken-node-ended-a-sound-process.md)
- [397. `recover` offered a takeover from serving machines](bugs/397-recover-offered-a-takeover-from-serving-machines.md)
- [398. Two regions' lapses had one id](bugs/398-two-regions-lapses-had-one-id.md)
- [400. The first shard to drain had the others' writes held back](bugs/400-a-drained-shard-held-back-the-others.md)
- [420. An overwritten record is filed after damage](bugs/420-an-overwritten-record-is-filed-after-damage.md)
- [450. A deserted rival in a later term never rejoined](bugs/450-a-deserted-rival-in-a-later-term-never-rejoined.md)
- [451. A group waited for a founder that never led](bugs/451-a-group-waited-for-a-founder-that-never-led.md)
- [470. A voter gave way to a leader that had only been paused](bugs/470-a-voter-gave-way-to-a-leader-that-had-only-been-paused.md)
- [471. A lost value was waited for twice](bugs/471-a-lost-value-was-waited-for-twice.md)
- [480. A loss that was dated ahead hid a later one](bugs/480-a-loss-dated-ahead-hid-a-later-one.md)
- [481. A lapse that is dated behind is not listed](bugs/481-a-lapse-dated-behind-is-not-listed.md)
- [482. One region lists a loss of the other's copies](bugs/482-one-region-lists-a-loss-of-the-others-copies.md)
- [500. Logs that share an empty entry seem to match](bugs/500-logs-that-share-an-empty-entry-seem-to-match.md)
- [501. An upgraded replica missed a false match](bugs/501-an-upgraded-replica-missed-a-false-match.md)
- [701. A replica diverged in a bulk replay](bugs/701-a-replica-diverged-in-a-bulk-replay.md)
- [702 and 703. Nodes erased their replicas for a stranger's directory](bugs/702-nodes-erased-themselves-for-a-stranger.md)
- [704. A rehearsal wrote to the real cluster](bugs/704-a-rehearsal-wrote-to-the-real-cluster.md)
- [705. A restore overwrote a deleted tenant's successor](bugs/705-a-restore-overwrote-a-successor.md)
- [706. Another tenant's write closed a stranded one](bugs/706-another-tenants-write-closed-a-stranded-one.md)
- [707. `recover` took a region that it had not asked for dead](bugs/707-recover-took-an-unasked-region-for-dead.md)
- [708. A word let an empty region serve](bugs/708-a-word-let-an-empty-region-serve.md)
- [709. An incomplete backup replaced another](bugs/709-an-incomplete-backup-replaced-another.md)
- [710. A shard went on without the new voter that alone had a write](bugs/710-a-shard-went-on-without-its-new-voter.md)
- [711. `vouch-after` hid a loss](bugs/711-vouch-after-hid-a-loss.md)
- [712. A replica was erased and never refilled](bugs/712-an-erased-replica-was-never-refilled.md)
- [713. A deletion took another tenant's stranded writes](bugs/713-a-deletion-took-another-tenants-stranded-writes.md)
- [714. The ledger said `complete` while writes lay in kept files](bugs/714-the-ledger-was-complete-beside-kept-files.md)
- [715. Damage costs more than it hit](bugs/715-damage-costs-more-than-it-hit.md)
- [716. A `both` repeat was acknowledged with one copy](bugs/716-a-both-repeat-was-acknowledged-with-one-copy.md)
- [717. `vouch disks` ignored its histories](bugs/717-vouch-disks-ignored-its-histories.md)
- [720. A deposed region was read with no warning](bugs/720-a-deposed-region-was-read-with-no-warning.md)
- [721. A feed stayed in a deposed region](bugs/721-a-feed-stayed-in-a-deposed-region.md)
- [722. A takeover stranded what the feed had shown](bugs/722-a-takeover-stranded-what-the-feed-had-shown.md)
- [723. A resolved write was resolved again](bugs/723-a-resolved-write-was-resolved-again.md)
- [724. A range lost its bounds between releases](bugs/724-a-range-lost-its-bounds-between-releases.md)
- [725. A restore revived a tenant that was deleted meanwhile](bugs/725-a-restore-revived-a-tenant-deleted-meanwhile.md)
- [726. A purge dropped the order of another tenant's stranded writes](bugs/726-a-purge-dropped-another-tenants-order.md)
- [727. A backup mixed two tenants of one name](bugs/727-a-backup-mixed-two-tenants-of-one-name.md)
- [728. An old token learnt of the name's next tenant](bugs/728-an-old-token-learnt-of-the-next-tenant.md)
- [729. A restore succeeded though its quota was undone](bugs/729-a-restore-succeeded-though-its-quota-was-undone.md)
- [730. A refusal outgrew its trailers](bugs/730-a-refusal-outgrew-its-trailers.md)
- [731. A reused key passed a false check](bugs/731-a-reused-key-passed-a-false-check.md)
- [732. An empty or repeated guard was dropped](bugs/732-an-empty-or-repeated-guard-was-dropped.md)
- [733. Words were taken for more than they were](bugs/733-words-were-taken-for-more-than-they-were.md)
- [734. A condensed commit named the wrong operation](bugs/734-a-condensed-commit-named-the-wrong-operation.md)
- [735. Retries made a false conflict](bugs/735-retries-made-a-false-conflict.md)
- [736. The changes command hid undone](bugs/736-the-changes-command-hid-undone.md)
- [737. The feed said `undone` after a plain takeover](bugs/737-the-feed-said-undone-after-a-plain-takeover.md)
- [738. The shop refused an order that was later placed](bugs/738-the-shop-refused-an-order-that-was-later-placed.md)
- [739. The consumer stuck on a valid document](bugs/739-the-consumer-stuck-on-a-valid-document.md)
- [740. Operation ids were given out twice](bugs/740-operation-ids-were-given-out-twice.md)
- [741. A creation succeeded during a deletion](bugs/741-a-creation-succeeded-during-a-deletion.md)
- [742. An order with no date let epochs fall](bugs/742-an-order-with-no-date-let-epochs-fall.md)
- [743. The writes of unrenamed copies came into force](bugs/743-a-rehearsals-writes-came-into-force.md)
- [744. Undone handovers left the digests different](bugs/744-undone-handovers-left-digests-different.md)
- [745. Three small wrong answers](bugs/745-three-small-wrong-answers.md)
- [746. A creation could not be repeated from Go](bugs/746-a-creation-could-not-be-repeated-from-go.md)
- [747. A pinned call left its region behind a gateway](bugs/747-a-pinned-call-left-its-region-behind-a-gateway.md)
- [750. An estimate refused deletes](bugs/750-an-estimate-refused-deletes.md)
- [751. A change of leader voided an accepted vouch](bugs/751-a-change-of-leader-voided-a-vouch.md)
- [752. A vouch that was heard late was ignored](bugs/752-a-vouch-that-was-heard-late-was-ignored.md)
- [753. The systemd unit killed a node at its first cold read](bugs/753-the-unit-killed-a-node.md)
- [754. Adds behind a large put exhausted memory](bugs/754-adds-behind-a-put-exhausted-memory.md)
- [755. Catching up doubled the memory budget](bugs/755-catching-up-doubled-the-budget.md)
- [756. Wide damage was hardly repaired](bugs/756-wide-damage-was-hardly-repaired.md)
- [757. A frozen file system hung the whole process](bugs/757-a-frozen-file-system-hung-the-process.md)
- [758. No takeover worked after a drain that the witness missed](bugs/758-no-takeover-worked-after-an-unseen-drain.md)
- [759. `recover` never ended for a lone region at new addresses](bugs/759-recover-never-ended-for-a-moved-region.md)
- [760. A drained member kept empty disks from being refilled](bugs/760-a-drained-member-blocked-a-refill.md)
- [761. `recover` failed though every tenant was writable](bugs/761-recover-failed-though-all-was-writable.md)
- [762. A feed cursor stuck for ever](bugs/762-a-feed-cursor-stuck-for-ever.md)
- [763. A cursor stuck at a name that was deleted twice](bugs/763-a-cursor-stuck-at-a-name-deleted-twice.md)
- [764. A lost record stopped the feed, and its own restore](bugs/764-a-lost-record-stopped-the-feed-and-its-restore.md)
- [765. A silent shard blanked the feed](bugs/765-a-silent-shard-blanked-the-feed.md)
- [766. A narrow line passed for a silent node](bugs/766-a-narrow-line-passed-for-a-silent-node.md)
- [767. One leaderless shard stopped the whole backup](bugs/767-one-leaderless-shard-stopped-the-backup.md)
- [768. A client clung to a gateway without nodes](bugs/768-a-client-clung-to-a-gateway-without-nodes.md)
- [769. The summary died with the local region](bugs/769-the-summary-died-with-the-local-region.md)
- [770. A read failed at once in a drain](bugs/770-a-read-failed-at-once-in-a-drain.md)
- [771. A bad certificate replaced a good one](bugs/771-a-bad-certificate-replaced-a-good-one.md)
- [772. A spare certificate made every node unready](bugs/772-a-spare-certificate-made-nodes-unready.md)
- [773. A silent nameserver stopped every command](bugs/773-a-silent-nameserver-stopped-every-command.md)
- [774. The chart's update stopped a second pod](bugs/774-the-chart-stopped-a-second-pod.md)
- [775. The store could use up the descriptors](bugs/775-the-store-could-use-up-descriptors.md)
- [776. Forwarded writes starved behind local ones](bugs/776-forwarded-writes-starved.md)
- [777. An overloaded gateway stays behind](bugs/777-an-overloaded-gateway-stays-behind.md)
- [778. After `--confirm-down` a survivor keeps its whole log](bugs/778-a-survivor-keeps-its-whole-log.md)
- [779. Smaller stalls](bugs/779-smaller-stalls.md)
- [780. A planned handover left `both` writes unknown](bugs/780-a-planned-handover-left-both-writes-unknown.md)
- [781. A planned stop cut a large write](bugs/781-a-planned-stop-cut-a-large-write.md)
- [782. Merges outran the link](bugs/782-merges-outran-the-link.md)
- [783. A burst of 16 s moved shards](bugs/783-a-burst-moved-shards.md)
- [784. The console hid an alarm](bugs/784-the-console-hid-an-alarm.md)
- [785. A discard in a cut seemed not to have happened](bugs/785-a-discard-in-a-cut-looked-undone.md)
- [786. The console drew an add as a put](bugs/786-an-add-was-drawn-as-a-put.md)
- [787. A force overwrote what the console had folded away](bugs/787-a-force-overwrote-what-was-folded-away.md)
- [788. The console stated what it did not know](bugs/788-the-console-stated-what-it-did-not-know.md)
- [789. A refusal signed a reader out](bugs/789-a-refusal-signed-a-reader-out.md)
- [790. A flood of connections closes slow callers](bugs/790-a-flood-closes-slow-callers.md)
- [791. Checks used up the room for deletes](bugs/791-checks-used-up-the-room-for-deletes.md)
- [792. A takeover on old disks revived a secret](bugs/792-a-takeover-on-old-disks-revived-a-secret.md)
- [793. Keys and tokens were exposed](bugs/793-keys-and-tokens-were-exposed.md)
- [794. Deleted data stays on disk](bugs/794-deleted-data-stays-on-disk.md)
- [795. Refusals in a drain](bugs/795-refusals-in-a-drain.md)
- [796. A clean stop of the whole cluster lists a loss](bugs/796-a-clean-stop-lists-a-loss.md)
- [797. A tenant at the highest epoch could not be restored](bugs/797-a-tenant-at-the-highest-epoch-could-not-be-restored.md)
- [798. The documents disagreed](bugs/798-the-documents-disagreed.md)
- [799. A leader without a grant kept leading](bugs/799-a-leader-without-a-grant-kept-leading.md)
- [901. A log of 0.2.0 applied differently](bugs/901-an-old-log-applies-differently.md)
- [902. Nothing compared a shard's replicas](bugs/902-nothing-compared-a-shards-replicas.md)
- [910. A second directory drew the other region's mirror away](bugs/910-a-stranger-drew-the-mirror-away.md)
- [911. Real disks gave way to empty ones that had never served](bugs/911-real-disks-gave-way-to-empty-ones.md)
- [920. A stale verdict voided a vouch](bugs/920-a-stale-verdict-voided-a-vouch.md)
- [921. An old answer of the witness undid a word](bugs/921-an-old-answer-of-the-witness-undid-a-word.md)
- [930. An empty guard over gRPC passes for none](bugs/930-an-empty-guard-over-grpc-passes-for-none.md)
- [940. A restore took another cluster's tenant for its own](bugs/940-a-restore-took-another-clusters-tenant-for-its-own.md)
- [941. A backup across a takeover left tenants out silently](bugs/941-a-backup-across-a-takeover-left-tenants-out-silently.md)
- [950. A stranded deletion destroyed the next tenant](bugs/950-a-stranded-deletion-destroyed-the-next-tenant.md)
- [951. A deletion in a cut missed the other region's new tenant](bugs/951-a-deletion-in-a-cut-missed-the-other-regions-tenant.md)
- [952. A stranded token passed for a deleted tenant's](bugs/952-a-stranded-token-passed-for-a-deleted-tenants.md)
- [953. A reused name kept its deletions running](bugs/953-a-reused-name-kept-deletions-running.md)
- [954. A deletion that was repeated across the upgrade destroyed the next tenant](bugs/954-a-deletion-repeated-across-the-upgrade.md)
- [955. A tenant that a survivor created again inherited from the deleted one](bugs/955-a-tenant-created-again-inherits.md)
- [956. A restore took `stranded` for proof of a tenant](bugs/956-a-restore-took-stranded-for-proof.md)
- [957. A backup without a shard passed for whole](bugs/957-a-backup-without-a-shard-passed-for-whole.md)
- [958. A restore revived a tenant that its plan missed](bugs/958-a-restore-revives-a-tenant-that-its-plan-missed.md)
- [970. A deletion beside a lost write stopped its shard](bugs/970-a-deletion-beside-a-lost-write-stopped-its-shard.md)
- [971. A neighbour's lost record held up a purge](bugs/971-a-neighbours-lost-record-held-up-a-purge.md)
- [972. A lost stranded write outlived its tenant](bugs/972-a-lost-write-outlived-its-tenant.md)
- [973. A lost stranded write held up its shard's purges](bugs/973-a-lost-stranded-write-holds-up-purges.md)
- [974. A ledger in a fresh cut passed for current](bugs/974-a-ledger-in-a-fresh-cut-passed-for-current.md)
- [975. `vouch-after` made two writers](bugs/975-vouch-after-made-two-writers.md)
- [976. A last attempt hid the cause of a refusal](bugs/976-a-last-attempt-hid-the-cause.md)
- [977. `recover` called a tenant in transit writable](bugs/977-recover-called-a-tenant-in-transit-writable.md)
- [978. Two ignored copies and a restart stop a region](bugs/978-two-ignored-copies-and-a-restart-stop-a-region.md)
- [980. A restore overwrote the namesake of a stranded creation](bugs/980-a-restore-overwrote-a-namesake.md)
- [981. A takeover between a backup's two listings went unreported](bugs/981-a-takeover-between-two-listings.md)
- [982. A tenant's successor got an import's records and quota](bugs/982-a-successor-got-an-imports-lines.md)
- [983. A gateway filled a narrow line with pages that it dropped](bugs/983-a-gateway-filled-a-line-with-dropped-pages.md)
- [984. The restore of an old backup needed a dead region](bugs/984-an-old-backup-needed-a-dead-region.md)
- [990. A forced creation met a stranded deletion](bugs/990-a-forced-creation-met-a-stranded-deletion.md)
- [991. A deletion stayed in an isolated region](bugs/991-a-deletion-stayed-in-an-isolated-region.md)
- [992. A GET took an empty condition](bugs/992-a-get-took-an-empty-condition.md)
- [993. Clean items needed force after the upgrade](bugs/993-clean-items-needed-force-after-the-upgrade.md)
- [994. A deletion spared a second attempt at its creation](bugs/994-a-deletion-spared-a-second-attempt-at-its-creation.md)
- [995. A stranded retry made a false conflict](bugs/995-a-stranded-retry-made-a-false-conflict.md)
- [996. A force overwrote a change that its dialog hid](bugs/996-a-force-overwrote-a-change-that-its-dialog-hid.md)
- [997. A discarded creation kept deleted documents](bugs/997-a-discarded-creation-kept-deleted-documents.md)
- [998. An older secret waited in a cut](bugs/998-an-older-secret-waited-in-a-cut.md)
- [1000. Adds behind a replay exhausted memory](bugs/1000-adds-behind-a-replay-exhausted-memory.md)
- [1001. Backlogs crawled on full disks](bugs/1001-backlogs-crawled-on-full-disks.md)
- [1002. A replay beside a lost dictionary stopped its shard](bugs/1002-a-replay-beside-a-lost-dictionary-stopped-its-shard.md)
- [1010. A change of leader dropped a word](bugs/1010-a-change-of-leader-dropped-a-word.md)
- [1011. A plain kill raised `writers_overlapped`](bugs/1011-a-plain-kill-raised-writers-overlapped.md)
- [1012. `recover` believed a stranger's directory](bugs/1012-recover-believed-a-strangers-directory.md)
- [1013. `recover` failed after a deletion in a cut](bugs/1013-recover-failed-after-a-deletion-in-a-cut.md)
- [1040. A deposed region refused a valid token](bugs/1040-a-deposed-region-refused-a-valid-token.md)
- [1041. A read failed with its second question](bugs/1041-a-read-failed-with-its-second-question.md)
- [1042. Commands behind gateways waited for a dead region](bugs/1042-commands-behind-gateways-waited-for-a-dead-region.md)
- [1050. A region that had replaced founders never formed at new addresses](bugs/1050-a-moved-region-with-added-nodes-never-formed.md)
- [1051. One large commit stalled a narrow link](bugs/1051-one-large-commit-stalled-a-narrow-link.md)
- [1052. The owner's planned stop left a large forwarded write unknown](bugs/1052-the-owners-planned-stop-cut-a-large-write.md)
- [1053. A region that lacked a founder listed no wait](bugs/1053-a-missing-founder-was-no-listed-wait.md)
- [1060. `vouch-after` let epochs fall](bugs/1060-vouch-after-let-epochs-fall.md)
- [1061. A lapse that the witness ended listed no loss](bugs/1061-a-lapse-that-the-witness-ended-listed-no-loss.md)
- [1062. A word covered a successor that came after it](bugs/1062-a-word-covered-a-later-successor.md)
- [1080. Nodes never found a leader that they followed in Raft](bugs/1080-nodes-never-found-a-leader-that-they-followed.md)
- [1081. Only a removed voter knew of its removal, and the group elected nobody](bugs/1081-only-a-removed-voter-knew-of-its-removal.md)
- [1090. A latecomer that came to lead listed a loss](bugs/1090-a-latecomer-that-led-listed-a-loss.md)
- [1091. A summary never ended](bugs/1091-a-summary-never-ended.md)
- [1100. `recover` ignored `--keep`](bugs/1100-recover-ignored-keep.md)
- [1101. A survivor with no tenants passed for a new cluster](bugs/1101-a-survivor-with-no-tenants-passed-for-new.md)
- [1102. An old backup overwrote a namesake that had moved often](bugs/1102-an-old-backup-overwrote-a-namesake.md)
- [1110. Rotating one's own token locked one out](bugs/1110-rotating-ones-own-token-locked-one-out.md)
- [1111. `helm upgrade` from 0.2.0 was refused](bugs/1111-helm-upgrade-from-0.2.0-was-refused.md)
- [1112. A removed node's secret could stop renewals](bugs/1112-a-removed-nodes-secret-could-stop-renewals.md)
- [1113. The directory's waits were shown as shard 0's](bugs/1113-the-directorys-waits-were-shown-as-shard-0s.md)
- [1114. Commands did not go around a node that only clients reach](bugs/1114-commands-did-not-go-around-a-cut-off-node.md)
- [1115. A planned stop left rotations unknown](bugs/1115-a-planned-stop-left-rotations-unknown.md)
- [1116. The receiver's planned stop cut a large write](bugs/1116-the-receivers-planned-stop-cut-a-large-write.md)
- [1120. The odd replica won, with no loss listed](bugs/1120-the-odd-replica-won-with-no-loss-listed.md)
- [1121. A diverged leader's token is honoured without its write](bugs/1121-a-diverged-leaders-token-is-honoured.md)
- [1130. A replay by name met a stranded deletion](bugs/1130-a-replay-by-name-met-a-stranded-deletion.md)
- [1131. A restore overwrote the successor of a stranded deletion](bugs/1131-a-restore-overwrote-the-successor-of-a-stranded-deletion.md)
- [1132. Stranded retries still made false conflicts](bugs/1132-stranded-retries-still-made-false-conflicts.md)
- [1133. A second attempt hid a newer write](bugs/1133-a-second-attempt-hid-a-newer-write.md)
- [1140. A force during a rejoin undid a later write](bugs/1140-a-force-during-a-rejoin-undid-a-later-write.md)
- [1141. A stranded quota's retry undid a later change](bugs/1141-a-stranded-quotas-retry-undid-a-later-change.md)
- [1142. A later term completed a takeover](bugs/1142-a-later-term-completed-a-takeover.md)
- [1143. A rejoin without room was said to need only time](bugs/1143-a-rejoin-without-room-was-said-to-need-only-time.md)
- [1160. A commit resolved a write of its tenant's namesake](bugs/1160-a-commit-resolved-a-namesakes-write.md)
- [1180. A rebuilt cluster refuses another backup of the same tenant](bugs/1180-a-rebuilt-cluster-refuses-another-backup.md)
- [1190. A losing attempt at a creation shields a deleted tenant's writes](bugs/1190-a-losing-creation-shielded-deleted-writes.md)
- [1191. A stranded rescue files erased writes again](bugs/1191-a-stranded-rescue-files-erased-writes-again.md)
- [1195. A directory on old disks waits for the seats that it has left](bugs/1195-a-directory-waits-for-seats-that-it-has-left.md)
- [1200. A discarded creation let a resolved write be made](bugs/1200-a-discarded-creation-let-a-resolved-write-be-made.md)
- [1210. A failed scan counted as agreement](bugs/1210-a-failed-scan-counted-as-agreement.md)
- [1211. Running founders were called missing](bugs/1211-running-founders-were-called-missing.md)
- [1212. A lost entry holds up a drain](bugs/1212-a-lost-entry-holds-up-a-drain.md)
- [1220. Originals that keep their lease list no loss of their copies' writes](bugs/1220-leased-originals-list-no-loss-of-their-copies-writes.md)
- [1230. One list was taken for a flood](bugs/1230-one-list-was-taken-for-a-flood.md)
- [1240. `recover` takes the effect of its own word for a change of disks](bugs/1240-recover-takes-its-own-word-for-other-disks.md)
- [1241. The plan of `recover` leaves out the shards' takeover](bugs/1241-a-plan-leaves-out-the-shards-takeover.md)
- [1250. A planned stop left unread writes `unknown`](bugs/1250-a-planned-stop-left-unread-writes-unknown.md)
- [1260. A reset waited for its turn until its moment was dropped](bugs/1260-a-reset-waited-until-its-moment-was-dropped.md)
- [1261. A tenant's snapshots ended its neighbours'](bugs/1261-a-tenants-snapshots-ended-its-neighbours.md)
- [1270. A commit resolved a namesake's write through a stranded commit](bugs/1270-a-commit-resolved-a-namesakes-write-through-another.md)
- [1271. An upgrade frees a resolved write](bugs/1271-an-upgrade-frees-a-resolved-write.md)
- [1303. A replay restocked twice](bugs/1303-a-replay-restocked-twice.md), also without force (1500)
- [1570. A forced write meets the next item's guard](bugs/1570-a-forced-write-meets-the-next-guard.md)
- [1571. Force restocks what was never taken](bugs/1571-force-restocks-what-was-never-taken.md)
- [1304. A conflict misled a reconciler](bugs/1304-a-conflict-misled-a-reconciler.md)
- [1305. A quota's idempotency key served two values](bugs/1305-a-quotas-key-served-two-values.md)
- [1301. A rejoin condemned sound replicas](bugs/1301-a-rejoin-condemned-sound-replicas.md)
- [1302. A condemned replica filed writes that were in force](bugs/1302-a-condemned-replica-filed-writes-in-force.md)
- [1306. A restore skipped a tenant on a guess](bugs/1306-a-restore-skipped-a-tenant-on-a-guess.md)
- [1315. An admin's answers were charged to nobody](bugs/1315-an-admins-answers-were-charged-to-nobody.md)
- [1316. A gateway's planned stop failed writes](bugs/1316-a-gateways-stop-failed-writes.md)
- [1310. A survivor kept the backlog of a cut](bugs/1310-a-survivor-kept-the-backlog-of-a-cut.md)
- [1311. A rejoin filled its own disks, and never ended](bugs/1311-a-rejoin-filled-its-own-disks.md)
- [1312. A stalled rejoin stopped the survivor](bugs/1312-a-stalled-rejoin-stopped-the-survivor.md)
- [1401. Summaries waited for each other](bugs/1401-summaries-waited-for-each-other.md)
- [1440. A ledger filled the survivor's disks](bugs/1440-a-ledger-filled-the-survivors-disks.md)
- [1317. Streams of the feed blocked their channel](bugs/1317-streams-blocked-their-channel.md)
- [1335. Large sectors stopped every start](bugs/1335-large-sectors-stopped-every-start.md)
- [1480. An item's conflict differs between the regions while a key expires](bugs/1480-a-conflict-differs-while-a-key-expires.md)
- [1760. Each credential cost all the others](bugs/1760-each-credential-cost-all-the-others.md)
- [1761. Two restores gave one number](bugs/1761-two-restores-gave-one-number.md)
- [1762. A stranded restore repeated a number](bugs/1762-a-stranded-restore-repeated-a-number.md)
- [1763. A list takes an index's cursor](bugs/1763-a-list-takes-an-indexs-cursor.md)
- [1764. A restore past a lost file can miss a setting](bugs/1764-a-restore-past-a-lost-file-can-miss-a-setting.md)
- [1800. A dropped index came back](bugs/1800-a-dropped-index-came-back.md)
- [1801. A replay gave a lost order's number](bugs/1801-a-replay-gave-a-lost-orders-number.md)
- [1802. A copied node answered its peers at a former address](bugs/1802-a-copied-node-answered-a-former-address.md)
- [1803. A moved node with stale settings is not called](bugs/1803-a-moved-node-with-stale-settings-is-not-called.md)
- [1804. A value that was overwritten beside a drop stayed live](bugs/1804-a-value-beside-a-drop-stayed-live.md)
- [1560. Lag left out what former machines wrote](bugs/1560-lag-left-out-what-former-machines-wrote.md)
- [1561. Every start raised `link_down`](bugs/1561-every-start-raised-link-down.md)
- [1562. A stall just after the founding needs `recover`](bugs/1562-a-stall-just-after-the-founding-needs-recover.md)
- [1920. A restart in a cluster's first second needed an operator](bugs/1920-a-restart-in-the-first-second-needed-an-operator.md)
- [1600. A leader answered a query before the upgrade was finished](bugs/1600-a-leader-answered-a-query-before-the-upgrade.md)
- [1601. A rival takeover lost an index](bugs/1601-a-rival-takeover-lost-an-index.md)
- [1660. A new CPU limit was ignored](bugs/1660-a-new-cpu-limit-was-ignored.md)
- [1313. A node that nobody could dial held up repairs](bugs/1313-an-undialable-node-held-up-repairs.md)
- [1314. One follower's slow disk slowed reads with a token](bugs/1314-one-slow-disk-slowed-reads.md)
- [1661. A backlog stalled the Go client, and `make compare` did not end](bugs/1661-a-backlog-stalled-the-client.md)
- [1662. A silent region stalled the Go client](bugs/1662-a-silent-region-stalled-the-client.md)
- [1331. Two goroutines read slower than one](bugs/1331-two-goroutines-read-slower-than-one.md)
- [1330. No build with Go 1.27](bugs/1330-no-build-with-go-1-27.md)
- [1332. The example shop hung on a new item after a takeover](bugs/1332-the-shop-hung-on-a-new-item-after-a-takeover.md)
- [1333. Generated types refused a commit's condition](bugs/1333-generated-types-refused-a-condition.md)
- [1721. A restore within a gap missed an index or a quota](bugs/1721-a-restore-within-a-gap-missed-settings.md)
- [1722. A history hid the gap in which its tenant was deleted](bugs/1722-a-history-hid-a-gap.md)
- [1740. A refused write ended with an unknown outcome](bugs/1740-a-refused-write-ended-as-unknown.md)
- [1336. A removal failed at a node that had just died](bugs/1336-a-removal-failed-at-a-dead-node.md)
- [1540. A slow phase of `bench` was reported with zeros](bugs/1540-a-slow-phase-was-reported-with-zeros.md)
- [1320. The console judged by other rules than `homeport status`](bugs/1320-the-console-judged-by-its-own-rules.md)
- [1321. A reload undid signing out](bugs/1321-a-reload-undid-signing-out.md)
- [1322. A region that could not judge a token was misjudged](bugs/1322-a-region-that-refused-a-token-was-misjudged.md)
- [1323. Four faults of the console's pages](bugs/1323-four-faults-of-the-consoles-pages.md)
- [1334. A backup to a mounted bucket was written whole, and then deleted](bugs/1334-no-backup-to-a-mounted-bucket.md)
- [1420. The plan of `recover` did not foresee three waits](bugs/1420-a-plan-did-not-foresee-three-waits.md)
- [1421. `recover` misses a second directory](bugs/1421-recover-misses-a-second-directory.md)
- [2100. Before an upgrade was finished, a replayed check passed on another document](bugs/2100-a-check-passed-on-another-document.md)
- [2101. A page of the feed understated its lag just before a takeover](bugs/2101-a-page-understated-its-lag-before-a-takeover.md)
- [2102. A replaced replica files a write that was never committed](bugs/2102-a-replaced-replica-files-an-uncommitted-write.md)
- [2103. A full follower waited for ever for room for the log](bugs/2103-a-full-follower-waited-for-room-for-the-log.md)
- [2104. A closed item called a record absent, once the item before it was emptied](bugs/2104-an-item-called-a-record-absent.md)
- [2105. A founder kept its own voters in another founding's group](bugs/2105-a-founder-kept-its-own-voters.md)
- [2106. A drain cost its region the lease that the other needed](bugs/2106-a-drain-cost-the-lease-that-the-other-region-needed.md)
- [2107. A purge was not repeated by an erased replica's successor](bugs/2107-a-purge-was-not-repeated.md)
- [1880. A stream that ended with answers queued crashed its node](bugs/1880-a-stream-that-ended-crashed-its-node.md)
- [1960. A record expired between two replays](bugs/1960-a-record-expired-between-two-replays.md)
- [1961. A Python script that ended left its cluster running](bugs/1961-a-python-script-left-its-cluster-running.md)
- [1980. New commands could not list an old release's credentials](bugs/1980-new-commands-could-not-list-an-old-releases-credentials.md)
- [2000. The benchmark started from an old read, and called right answers wrong](bugs/2000-a-benchmark-started-from-an-old-read.md)
- [2080. A summary without a leader hung for ten minutes](bugs/2080-a-summary-without-a-leader-hung.md)
- [2081. `status --wait` did not wait for nodes that were starting](bugs/2081-status-did-not-wait-for-starting-nodes.md)
- [2082. A ledger of wide commits could not be listed](bugs/2082-a-ledger-of-wide-commits-could-not-be-listed.md)
- [2083. `upgrade finish` was refused just after the last restart](bugs/2083-a-finish-came-too-soon.md)
- [2084. A scan is lost with a node that restarts](bugs/2084-a-scan-is-lost-with-a-restarted-node.md)
- [2060. Writes waited for a snapshot that was paced as background work](bugs/2060-writes-waited-for-a-paced-snapshot.md)
- [2130. An election voided the word for a recovery's disks](bugs/2130-an-election-voided-the-word-for-a-recoverys-disks.md)
- [2131. The recorder took a move of unknown outcome for a refused one](bugs/2131-the-recorder-took-an-unknown-move-for-refused.md)
- [2200. A page understates its lag](bugs/2200-a-page-understates-its-lag.md)
- [2201. An item has another conflict in each region](bugs/2201-an-item-has-two-conflicts.md)
- [2202. An item is refused for a number that is its own](bugs/2202-an-item-is-refused-for-its-number.md)
- [2203. Both regions wait after an upgrade amid faults](bugs/2203-both-regions-wait-after-an-upgrade.md)
- [2301. Gates asked for the newest level](bugs/2301-gates-asked-for-the-newest-level.md)
- [2302. Expiry deleted a record whose time was put off](bugs/2302-expiry-deleted-a-record-whose-time-was-put-off.md)
- [2303. A rejoin revived an expiring index](bugs/2303-a-rejoin-revived-an-expiring-index.md)
- [2304. The keyed repeat of an index's request acted again](bugs/2304-a-keyed-repeat-of-an-index-acted-again.md)
- [2305. A refused creation defined an index](bugs/2305-a-refused-creation-defined-an-index.md)
- [2306. Rival takeovers lost an index](bugs/2306-rival-takeovers-lost-an-index.md)
- [2307. A redefined index had no second page, and no definition could be repeated in a cut](bugs/2307-a-redefined-index-had-no-second-page.md)
- [2308. A replay made a guard true again](bugs/2308-a-replay-made-a-guard-true-again.md)
- [2309. A record's deletion was redirected to its tenant](bugs/2309-a-records-deletion-was-redirected-to-its-tenant.md)
- [2310. A word left out a running node](bugs/2310-a-word-left-out-a-running-node.md)
- [2311. A tenant's token could end its numbers](bugs/2311-a-tenants-token-could-end-its-numbers.md)
- [2312. A deleted tenant's token read its successor's settings](bugs/2312-a-deleted-tenants-token-read-its-successors-settings.md)
- [2313. Lag hid what a stuck leader had committed](bugs/2313-lag-hid-what-a-stuck-leader-had-committed.md)
- [2314. A takeover misled a snapshot's reader, and a feed that began in a cut](bugs/2314-a-takeover-misled-snapshots-and-from-now.md)
- [2315. An item said `quota` wrongly, another named nobody, and numbers skipped after moves](bugs/2315-three-small-wrong-answers.md)
- [2316. Going back to 0.3.0 condemned a replica, and broke a gateway's list](bugs/2316-going-back-to-the-third-release.md)
- [2317. A proposer rehearsed a replay on live state](bugs/2317-a-proposer-rehearsed-on-live-state.md)
- [2320. A restore kept a later index and quota](bugs/2320-a-restore-kept-later-settings.md)
- [2321. A restore deleted an earlier order that had been replayed](bugs/2321-a-restore-deleted-an-earlier-order.md)
- [2322. A restore stopped halfway for a quota or an index](bugs/2322-a-restore-stopped-halfway.md)
- [2323. The archive deleted what it could restore](bugs/2323-the-archive-deleted-what-it-could-restore.md)
- [2324. A change of quota during a copy made a tenant unrestorable](bugs/2324-a-quota-spoiled-a-copy.md)
- [2325. A restore repeated numbers and epochs](bugs/2325-a-restore-repeated-numbers-and-epochs.md)
- [2326. The archive said more than its folder had](bugs/2326-the-archive-said-more-than-it-had.md)
- [2327. An import ignored some of its input](bugs/2327-an-import-ignored-fields.md)
- [2328. The runbook undid good writes, and a repeat confirmed an order that was gone](bugs/2328-the-runbook-undid-good-writes.md)
- [2330. Forked workers got each other's records](bugs/2330-forked-workers-got-each-others-records.md)
- [2331. A query missed the Go client's own writes](bugs/2331-a-query-missed-the-clients-own-writes.md)
- [2332. TypeScript saved other values than it was given](bugs/2332-typescript-saved-other-values-than-it-was-given.md)
- [2333. Closing a client hid a write that was made](bugs/2333-closing-a-client-hid-a-write-that-was-made.md)
- [2334. One frozen node failed a busy client's calls](bugs/2334-one-frozen-node-failed-a-busy-clients-calls.md)
- [2335. Python collapsed under a gather, and leaked sockets](bugs/2335-python-collapsed-under-a-gather-and-leaked-sockets.md)
- [2336. The clients waited for the wrong things](bugs/2336-the-clients-waited-for-the-wrong-things.md)
- [2337. One document stopped a consumer of the feed](bugs/2337-one-document-stopped-a-consumer-of-the-feed.md)
- [2338. The manual taught wrong results](bugs/2338-the-manual-taught-wrong-results.md)
- [2340. A rejoin of many shards stopped for good](bugs/2340-a-rejoin-of-many-shards-stopped-for-good.md)
- [2341. One sick leader stopped its shards](bugs/2341-one-sick-leader-stopped-its-shards.md)
- [2342. One damaged byte at the witness fenced both regions](bugs/2342-one-damaged-byte-at-the-witness-fenced-both-regions.md)
- [2343. Failing disks held up a drain and a takeover](bugs/2343-failing-disks-held-up-a-drain-and-a-takeover.md)
- [2344. A cut after a rejoin refused new tenants](bugs/2344-a-cut-after-a-rejoin-refused-new-tenants.md)
- [2345. Compressed calls escaped the memory budget](bugs/2345-compressed-calls-escaped-the-memory-budget.md)
- [2346. Repeated names stalled an indexed shard](bugs/2346-repeated-names-stalled-an-indexed-shard.md)
- [2347. An index's build took the disks' last room](bugs/2347-a-build-took-the-last-room.md)
- [2348. Listings of the ledger passed the memory budget](bugs/2348-listings-of-the-ledger-passed-the-budget.md)
- [2349. Idle consumers wedge a partition of the feed](bugs/2349-idle-consumers-wedge-a-partition.md)
- [2350. `verify` gave up on a busy cluster](bugs/2350-verify-gave-up-on-a-busy-cluster.md)
- [2351. The archive's first copy fell behind the peak](bugs/2351-the-first-copy-fell-behind.md)
- [2352. A summary of the ledger used one processor of a region](bugs/2352-a-summary-used-one-processor.md)
- [2353. A routine move made a node unready](bugs/2353-a-routine-move-made-a-node-unready.md)
- [2354. A successor was excused for ever](bugs/2354-a-successor-was-excused-for-ever.md)
- [2355. A stall began the wait for a takeover again](bugs/2355-a-stall-began-the-wait-for-a-takeover-again.md)
- [2356. A creation with two indexes was refused over gRPC](bugs/2356-a-creation-with-two-indexes-was-refused-over-grpc.md)
- [2357. A large page never crosses a narrow link](bugs/2357-a-large-page-never-crosses-a-narrow-link.md)
- [2358. One caller's request ended another's](bugs/2358-one-callers-request-ended-anothers.md)
- [2359. A flood had a gateway refuse its neighbour](bugs/2359-a-flood-had-a-gateway-refuse-its-neighbour.md)
- [2360. The console's headline flipped when a region had lost two of three nodes](bugs/2360-the-consoles-headline-flipped.md)
- [2361. A ledger that was opened while empty stayed empty](bugs/2361-an-empty-ledger-stayed-empty.md)
- [2362. The console rewrote users' keys](bugs/2362-the-console-rewrote-keys.md)
- [2363. A search dropped the ticked tenants](bugs/2363-a-search-dropped-ticked-tenants.md)
- [2401. A takeover waited for other shards' index builds](bugs/2401-a-takeover-waited-for-index-builds.md)
- [2402. A ready unique index took a duplicate after a takeover](bugs/2402-a-ready-index-took-a-duplicate.md)
- [2403. An index's build outran the link](bugs/2403-a-build-outran-the-link.md)
- [2404. A mended tenant was restored stale](bugs/2404-a-mended-tenant-was-restored-stale.md)
- [2405. An earlier copy passed for a witness of a lost file](bugs/2405-an-earlier-copy-was-a-witness.md)
- [2406. A backup joined old indexes to new records](bugs/2406-a-backup-joined-old-indexes-to-new-records.md)
- [2407. The archive deleted its last copy of a damaged tenant](bugs/2407-the-last-copy-of-a-damaged-tenant-was-deleted.md)
- [2408. One unreadable file stopped the archive](bugs/2408-an-unreadable-file-stopped-the-archive.md)
- [2409. The archive's end went back when a region died](bugs/2409-the-archives-end-went-back.md)
- [2410. A list reported another's stranded write](bugs/2410-a-list-reported-anothers-stranded-write.md)
- [2411. Python hid a write that was made](bugs/2411-python-hid-a-write-that-was-made.md)
- [2412. One failover was reported again and again](bugs/2412-one-failover-was-reported-again-and-again.md)
- [2413. An old outage kept a client in a silent region](bugs/2413-an-old-outage-kept-a-client-in-a-silent-region.md)
- [2414. A session behind a gateway could not read in a cut](bugs/2414-a-session-behind-a-gateway-could-not-read-in-a-cut.md)
- [2415. A list with writes never ended on a narrow line](bugs/2415-a-list-with-writes-never-ended-on-a-narrow-line.md)
- [2416. The directory's leader hid a cell from every node](bugs/2416-the-directorys-leader-hid-a-cell-from-all.md)
- [2417. A node that cannot hear another cell's leader refuses that cell's requests](bugs/2417-a-node-that-cannot-hear-another-cells-leader.md)
- [2418. A token did not cover an index's definition](bugs/2418-a-token-did-not-cover-an-indexs-definition.md)
- [2419. A history went back after a change of quota](bugs/2419-history-went-back-after-a-change-of-quota.md)
- [2420. An abandoned log left a gap in a current archive](bugs/2420-an-abandoned-log-left-a-gap-in-a-current-archive.md)
- [2421. Python's new transport spun under gevent](bugs/2421-python-spun-under-gevent.md)
- [2422. The clients waited for a dead region's names](bugs/2422-clients-waited-for-a-dead-regions-names.md)
- [2423. Half of a surrogate pair in a path named another member](bugs/2423-half-a-surrogate-in-a-path.md)
- [2424. A region whose disks hung fenced the healthy one](bugs/2424-a-stalled-region-fenced-the-healthy-one.md)
- [2425. The witness forgot its histories after going back](bugs/2425-the-witness-forgot-its-histories-after-going-back.md)
- [2426. A deleted tenant's salvaged write outlasted the purge](bugs/2426-a-salvaged-write-outlasted-a-purge.md)
- [2450. A definition that only lost disks had does not return with them](bugs/2450-a-lost-definition-does-not-return.md)
- [2451. Until an upgrade is finished, indexes have the faults of 0.4.0](bugs/2451-indexes-before-the-upgrade-is-finished.md)
- [2452. Expiry goes on after a restart on old disks](bugs/2452-expiry-after-a-restart-on-old-disks.md)
- [2460. A later branch reopened an order whose goods were restocked](bugs/2460-a-later-branch-reopened-an-order.md)
- [2461. A verdict of `quota` hid a stranded replay's conflict](bugs/2461-a-quota-hid-a-conflict.md)
- [2463. A retry that was hidden, or stranded, met a guard](bugs/2463-a-hidden-retry-met-a-guard.md)
- [2470. A leader with one follower stays](bugs/2470-a-leader-with-one-follower-stays.md)
- [2471. Hung disks that keep the lease](bugs/2471-hung-disks-that-keep-the-lease.md)
- [2480. Damaged last files passed for the archive's end](bugs/2480-damaged-last-files-passed-for-the-end.md)
- [2490. A frozen client could make a write twice](bugs/2490-a-frozen-client-could-make-a-write-twice.md)
- [2491. Each unconfirmed read waited for a silent region](bugs/2491-each-unconfirmed-read-waited-for-a-silent-region.md)
- [2492. A session outgrew its cookie](bugs/2492-a-session-outgrew-its-cookie.md)
- [2500. A new node resets tenants that have not changed](bugs/2500-a-new-node-resets-unchanged-tenants.md)
- [2501. A quota of one core counts as two](bugs/2501-a-quota-of-one-core-counts-as-two.md)
- [2502. A node may dump its core](bugs/2502-a-node-may-dump-its-core.md)
- [2510. The console hid that it could not read the losses](bugs/2510-the-console-hid-that-losses-were-unread.md)
- [2530. Python joined two answers after a signal](bugs/2530-python-joined-two-answers-after-a-signal.md)
- [2540. A probe stopped a working region](bugs/2540-a-probe-stopped-a-working-region.md)
- [2541. A leader was blamed for its followers' stalls](bugs/2541-a-leader-was-blamed-for-its-followers-stalls.md)
- [2542. A leader that large packets do not reach stays](bugs/2542-a-leader-that-large-packets-do-not-reach-stays.md)
- [2531. Safe writes in a cut drove owned writes away](bugs/2531-safe-writes-in-a-cut-drove-owned-writes-away.md)
- [2532. Two things that the new clients changed needlessly](bugs/2532-two-things-that-the-new-clients-changed-needlessly.md)
- [2520. A restore said that it kept an order, and deleted it](bugs/2520-a-restore-said-it-kept-an-order-that-it-deleted.md)
- [2521. A restore booked a seat twice, and dropped the unique index](bugs/2521-a-restore-dropped-a-unique-index-for-a-replay.md)
- [2522. A corrected restore disowned a write that was in force](bugs/2522-a-corrected-restore-disowned-a-write.md)
- [2523. A replayed restore disowned the survivor's writes](bugs/2523-a-replayed-restore-disowned-the-survivors-writes.md)
- [2524. A replayed restore misses the writes that were replayed with it](bugs/2524-a-replayed-restore-misses-replayed-writes.md)
- [2543. A leader with a wrong MTU could not be dialled](bugs/2543-a-leader-with-a-wrong-mtu-could-not-be-dialled.md)
- [2550. Equal adds on a returning disk counted once](bugs/2550-equal-adds-on-a-returning-disk-counted-once.md)
- [2570. A restore in an outage lost a repeated order](bugs/2570-a-restore-in-an-outage-lost-a-repeated-order.md)
- [2571. A restore from a file confirmed an undone order](bugs/2571-a-restore-from-a-file-confirmed-an-undone-order.md)
- [2572. A restore revived a stranded sale, which was then made twice](bugs/2572-a-restore-revived-a-stranded-sale.md)
- [2573. A second rebuild took epochs and numbers back](bugs/2573-a-second-rebuild-took-numbers-back.md)
- [2574. A restore missed a cut that only one region had seen](bugs/2574-a-restore-missed-a-cut-that-one-region-saw.md)
- [2575. A restore beside a bulk replay deleted earlier orders](bugs/2575-a-restore-beside-a-bulk-replay.md)
- [2576. A restore to a losing rival's time sold twice, and dropped an order](bugs/2576-a-restore-to-a-rivals-time.md)
- [2577. A restore's stranded skip gave a number twice](bugs/2577-a-stranded-skip-gave-a-number-twice.md)
- [2578. A sound restore failed for a retry that it had](bugs/2578-a-sound-restore-named-a-saved-retry.md)
- [2579. A record's history went back after a damaged copy](bugs/2579-a-history-went-back-after-a-damaged-copy.md)
- [2580. A takeover after a restore's stranded raise takes an epoch down](bugs/2580-a-stranded-raise-takes-an-epoch-down.md)
- [2590. Bursts on a narrow network made leaders sick](bugs/2590-bursts-on-a-narrow-network-made-leaders-sick.md)
- [2591. A small read waited behind large pages](bugs/2591-a-small-read-waited-behind-large-pages.md)
- [2592. A detour never ended under load](bugs/2592-a-detour-never-ended-under-load.md)
- [2593. A busy leader that loses packets can stay](bugs/2593-a-busy-leader-that-loses-packets-can-stay.md)
- [2610. A log was trimmed over a damaged checkpoint](bugs/2610-a-log-was-trimmed-over-a-damaged-checkpoint.md)
- [2611. A destroyed delete was not filed](bugs/2611-a-destroyed-delete-was-not-filed.md)
- [2612. A salvaged write gave a rival's number](bugs/2612-a-salvaged-write-gave-a-rivals-number.md)
- [2613. Orders after an entry that both regions lost](bugs/2613-orders-after-an-entry-that-both-regions-lost.md)
- [2614. A fork undoes writes that both regions had](bugs/2614-a-fork-undoes-writes-that-both-regions-had.md)
- [2615. An abandoned log loses overwritten puts](bugs/2615-an-abandoned-log-loses-overwritten-puts.md)
- [2616. Verify overlooked indexes and sequences](bugs/2616-verify-overlooked-indexes-and-sequences.md)
- [2630. A retried quota undoes a later one after an operator's takeover](bugs/2630-a-retried-quota-undoes-a-later-one.md)
- [2631. A deleted tenant's quota came back by a re-seed or a returning disk](bugs/2631-a-deleted-tenants-quota-came-back.md)
- [2632. A purged key stayed as a page's bound](bugs/2632-a-purged-key-stayed-as-a-pages-bound.md)
- [2650. A replay gave a number that was given after a move](bugs/2650-a-replay-gave-a-number-that-followed-a-move.md)
- [2651. A page's lag left out a damaged tenant](bugs/2651-a-pages-lag-left-out-a-damaged-tenant.md)
- [2652. A spared record blocked the order that followed its expiry](bugs/2652-a-spared-record-blocked-the-order-that-followed-its-expiry.md)
- [2653. A refusal of large headers ended in a reset](bugs/2653-a-refusal-of-large-headers-ended-in-a-reset.md)
- [2654. A client queried the index that it had deleted](bugs/2654-a-client-queried-the-index-that-it-had-deleted.md)
- [2655. A lag rested on a losing rival's sighting](bugs/2655-a-lag-rested-on-a-losing-rivals-sighting.md)
- [2656. A takeover shifted no number](bugs/2656-a-takeover-shifted-no-number.md)
- [2657. Expiry waited for a backlog](bugs/2657-expiry-waited-for-a-backlog.md)
- [2658. A short build was ready in a cut](bugs/2658-a-short-build-was-ready-in-a-cut.md)
- [2659. A session was told of another's write](bugs/2659-a-session-was-told-of-anothers-write.md)
- [2660. A retry late in its hour was not matched](bugs/2660-a-late-retry-was-not-matched.md)
- [2661. A late disk filed a retried write as missing](bugs/2661-a-late-disk-filed-a-retried-write-as-missing.md)
- [2662. A snapshot told its reader to write again](bugs/2662-a-snapshot-told-its-reader-to-write-again.md)
- [2700. This release ran beside 0.3.0](bugs/2700-this-release-ran-beside-the-third.md)
- [2701. A lost value hid an odd replica](bugs/2701-a-lost-value-hid-an-odd-replica.md)
- [2702. A restore and a recovery can use up a tenant's numbers](bugs/2702-a-restore-and-a-recovery-use-up-the-numbers.md)
- [2703. A first number after many moves was not 1](bugs/2703-a-first-number-after-many-moves.md)
- [2704. A bump passes only eight forgotten epochs](bugs/2704-a-bump-passes-only-eight-forgotten-epochs.md)
- [2740. A refused word ends the wait for a machine](bugs/2740-a-refused-word-ends-the-wait-for-a-machine.md)

## Old words and new

The project once coined many words of its own. The entries keep them, while the code and the documents now use the standard terms.
Names in the API, the flags, the metrics and on disk did not change, so `far`, `copies`, `ruler` and `mark` are still found there.

| In the journal | Now |
|---|---|
| account (of a shard) | shard state |
| accuse, accusation | request a vote, vote request |
| atlas | topology |
| chart | cluster map |
| charter | lease record |
| comfort | latency target |
| convener, convene | bootstrapper, bootstrap |
| copy (of a shard or a group) | replica |
| crowd | active streams |
| crumb | tiny frame |
| cut (an offset in a log) | fork offset. A broken link is still a cut |
| doubt (of the lease) | epoch bump |
| doubt (of a Raft group) | suspected loss |
| era | recovery generation |
| far | remote |
| floor (of the lease) | last deposed term |
| floor (of a Raft group that recovers) | best log |
| intake | step queue |
| keyspace | storage |
| lane (in admission) | turn queue. A class of connection between nodes is still a lane |
| layer | memtable |
| life | boot, or boot ID for its number |
| mark | lag probe (in the mirror), restart ID (in a Raft group), extent (in a memtable), tag (in compression), flag (on a page), ticket (of a purge) or order point (of a move) |
| meet | reconcile |
| moment (of a store) | read view |
| namesake (of a directory) | second directory |
| packing, pack, unpack | compression, compress, decompress |
| patience | timeout |
| payer | quota account |
| presence | continuous uptime |
| pulse | heartbeat |
| receipt | idempotency record |
| reign | failover term |
| relic | stale replica |
| ripe | the old lease has expired, so the takeover is in effect |
| roster | membership |
| ruler | survivor |
| sieve | Bloom filter |
| spell | unfrozen period |
| steward | controller |
| trust | credential lease |
| twin | peer shard |
| unborn | uncreated tenants |
