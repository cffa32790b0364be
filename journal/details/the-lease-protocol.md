# The lease protocol, rule by rule

2027-01-08. [ownership.md](../../docs/development/ownership.md) has the outline. This is how it stood at `25bedfdd`.

## The rules

| Word | Means |
|---|---|
| failover term | A number that rises with each takeover. It is recorded with its survivor, its count of epoch bumps, and whether the other region has been reinstated |
| vote | The witness's permission for a region to take over. A region must request it |
| attempt | A number that a region's vote requests carry. A vote is for one attempt, and ends when the region raises the number |
| boot, boot ID | One run of the witness's process, and the random number that names it. Each boot starts out knowing no vote and no lease |
| lease record | The document in a region's directory that holds its failover term, its attempt, its settings and the witness's boot ID. It changes only by compare-and-swap |
| concede | A region concedes when it shows, by a quorum read, that it has not taken over |
| continuous uptime | A region has it if it has not been down since the witness last granted it a lease, or the other region last conceded. Without it the region is *absent*, and may have missed a takeover |
| epoch bump | A raise of all tenants' epochs, made because a takeover or some writes may have been lost with a region's disks |
| old lease expired | The survivor has waited until the deposed region's last lease has surely run out. Only then is its takeover *in effect* |

architecture.md sets these counters beside all the others.

1. Six times a second, a directory's leader makes a quorum read. It then asks the other region and the witness for a lease of 3.25 s,
   counted from before the read. Either one's grant is enough. Each node asks the leader how much of the lease is left, counts that from
   when it asked, and takes 2% off for the drift of clocks. (`lease/keeper.go`, `lease/share.go`)
2. A region grants the other a lease after a quorum read of its own, unless it has taken over from that region. The witness grants a region a lease unless it holds a vote for the other.
   Neither grants to a region whose failover term is behind the one that the grantor knows. (`witness/boot.go`)
3. A region requests the witness's vote once none of the other region's nodes has answered for 3.9 s, or the other's directory has not for 6 s. The witness votes if the other region has been as silent towards it, and it has
   heard the requester without a break for 2 s. The directory's nodes, and others whose lease is not being renewed, ping the witness, so that it can tell a stalled directory from a dead region. With the vote, the requester commits the next failover term. (`lease/takeover.go`)
4. The survivor's shards take over only once the old lease has expired: a lease and a twentieth after the last request that the survivor or the witness could have granted. After 3.9 s of
   silence that time has already passed. A new leader of the directory, or a survivor without a vote, does not know when that request came, and waits 5.25 s.
   A survivor whose own lease has lapsed may itself have been taken over. Until it has a lease again, its shards neither take over nor call a write `stranded`.
5. A node that learns that its region was deposed in term T never again acknowledges a write of an earlier term, whatever leases follow.
   So a leader stays silent even if it slept, between a commit and its answer, through a whole takeover and rejoin. Both directories may
   have forgotten that takeover, so a write is also acknowledged only if the node's lease has not lapsed since it proposed the write. (`router/fence.go`)
6. When every shard has rejoined and the other region's directory answers, the survivor reinstates the other region and raises its attempt, which releases the vote. Either region can tell the witness of that.
   A shard of the survivor that has no leader is awaited for 30 s. Its peer shard then stays fenced until the two meet, or its region takes over in turn. If the takeover left out terms, the shard itself stays fenced until they meet.
   Two shards that meet and both lack a takeover that is over record that, and go on. (`failover/takeover.go`, `mirror/upkeep.go`)
7. A restarted witness first reads both regions' lease records. Only then does it ask each region to put its new boot ID in place of the one that it read there.
8. A directory that may have lost entries, because two of its voters restarted on disks that are not proved current, may have forgotten anything, so it *waits* to be confirmed. It adopts the best failover term that the other region,
   the witness or any node knows. It trusts neither a vote nor an operator's word that it finds on its own disks. The witness tells it of no vote while it waits,
   because a late request from before the restart can still release one. Only the other region, if it holds a lease, or a word ends the wait: a recovery, a `vouch` for the region, or one for its disks that an order to take over follows (`lease/confirmation.go`, `lease/takeover_unconfirmed.go`).
   Its predecessor must also be waited out or declared dead. Until then the other region neither grants it a lease nor takes one from it (`lease/predecessor.go`, `witness/histories.go`).
   If the other region has no lease, the directory also waits out any that it may have given its own nodes under a forgotten takeover.
   Each shard waits in the same way, and a `vouch` counts only at a replica that was open before it was given. A shard on proved disks listens for its peer shard for a second,
   and then goes on once its region has a lease. Between two sites it needs no lease to serve reads. A peer shard confirms only a restart that it has committed, and from then on refuses what was sent before that.
   A shard on unproved disks does not take over until it has all that its peer shard had when it was confirmed. (`failover/decide.go`, `shard/takeover.go`)
9. A survivor grants its own lease, if it has the witness's vote or an operator's word. So does a region with no witness at all. But a region that has lost its continuous uptime may have been
   taken over while it was down, so it grants itself nothing, and uses no vote. Continuous uptime is lost after a gap of 5 s. The directory's leader extends it at each heartbeat,
   but once it has run out only the witness's grant, the other region's concession or an operator's word restores it. (`lease/uptime.go`)
10. The witness records `--confirm-down` by voting, even while it holds a vote for the other region. It then grants to neither until one vote is released. Only a vote that comes with a grant
    lets a survivor grant its own lease without an operator's word. A region whose lease had lapsed when it was given `--confirm-down` skips a term, in case the other region took over in that term.
    So does one that has a witness and goes ahead without such a vote, because an ordered takeover begins its term while the lease still runs.
    One that had lost its continuous uptime may have missed several takeovers, and takes the generation and the high part of its term from the date of its order. If that is not ahead of its term, it skips 100. (`lease/recovery.go`, `generation/terms.go`)
    A shard whose records may lack any term adds 11,000 to its epochs for every earlier term, less what its takeovers have added for them, to pass a takeover on `vouch disks`. So a takeover passes the epochs of every lower term of its generation.
    A replica that opened after a term's first `vouch disks` takes over on that word only in a later term. (`lease/skip.go`, `lease/takeover_on_old_disks.go`, `shard/margins.go`)
11. A region that learns that it is deposed concedes only after 5.25 s, and until then the witness grants the survivor nothing. The deposed region's nodes may still hold leases that it granted itself,
    and if the survivor is a rival, its own wait was over long ago.
12. A restarted directory may have lost a takeover, and its region some writes. So unless its disks were proved current or the other region is new, the directory proposes an epoch bump, and waits until the other region has agreed to it.
    If a `vouch` ends the wait, the bump is owed: it is agreed when the regions are next in contact, and until then the region concedes nothing.
    A shard that may have lost entries asks its directory for a bump, and writes only once it has one that was proposed after its restart, or has rejoined, or is vouched for, or has carried out a takeover that it cannot have carried out before.
    If its peer shard may have lost entries too, the bump must have been proposed after the two met, since the peer shard may have written until its own loss.
    A takeover includes every bump that the other region may have used, and none that the other region may not have recorded. A shard that takes over for a re-seed waits until it has those bumps. A shard writes only once it has raised its tenants' epochs for every bump. (`lease/epoch_bump.go`, `shard/raise.go`)
13. Each request for a lease names its length. A grantor keeps the latest time at which any lease that it gave can end, so a short one never hides a long one.
    A new leader, a restarted witness and a survivor without a vote cannot know what was given, and wait out the longest length that can be set. (`lease/timing.go`)
14. A takeover's term is counted from the highest that any shard is known to have, which may be above the directory's failover term if a takeover was forgotten. Each shard's leader reports
    its term, and the lease records of both regions keep it. A survivor may still find a shard at or past its own term, under a rival or after a re-seed. If it has its lease, and the
    other region then stays silent for as long as in rule 3, with none of its nodes known to hold a lease, it begins a higher term and waits 5.25 s again. (`lease/takeover.go`, `failover/takeover.go`)
15. A shard without a leader cannot report its term, so each shard checks a takeover that left out terms. If the shard is past the term that they were counted from, it refuses, and the survivor takes over again
    as in rule 14. That needs no silence if the shard's term is below the survivor's. Until it has carried out that very takeover, which has an ID because a forgotten one may have had the same term, the shard acknowledges no write. (`lease/skip.go`)

All this rests on clocks that keep running while a machine is suspended, and that drift by at most 1%. No lease depends on a wall clock: each check asks the kernel for
the time since boot (`system/clock`). A hypervisor that stops that clock while it pauses a machine breaks this assumption; an alarm says so afterwards (`lease/overlap.go`).

`go test ./internal/core/region/lease` runs real directories and a real witness on simulated machines, through scripted stories and then through
random faults; add `-storm-seeds 500` for more of those. After every event it checks that no node may acknowledge under an earlier term once
the other region counts the old lease as expired. `make model` checks the same rules exhaustively, on a smaller scale; `model/terms.pml` has rules 14 and 15.

## The five rules

1. **A new history is confirmed only by a peer that remembers, or by an operator.** Two that have both forgotten wait. An epoch bump
   follows the confirmation.
2. **A predecessor is waited out or declared dead, and never presumed dead.** Names and addresses prove nothing. A directory whose leases
   came from others is waited out, once the witness has retired it and holds no vote for it. One that may grant its own, as between two
   sites or as a survivor, cannot be: an operator must say that its machines are powered off.
3. **A lease is given to a history.** The lease record has each shard's present and retired histories, and the witness has the
   directories'. A new history is granted once its predecessor's last grant has run out, and is confirmed only after that. A retired one
   is never granted again, and its writes go to the ledger. A region that was without a lease may have had a successor, so it
   lists a possible loss if the other region forgets before they meet again.
   Unless the witness has run throughout, a restart that took over 5 s may have had a
   successor. It lists a possible loss, and an epoch bump comes before its first lease.
4. **Numbers that nobody remembers come from the operator.** An automatic raise adds one to the generation, at most once in 5 s. A recovery
   sets it to at least its own date, in units of 5 s, and so passes whatever was forgotten. No node's calendar stands in for that date.
5. **No guess undoes what both regions had.** Two shards are forked if each lacks an entry that the other knows both to have had. So
   they are if one has taken over without such an entry, and no word gave that up. One gives way unasked only if it has restarted since it
   last served, and the other has stayed current since a later recovery. Otherwise at most one goes on serving, and the operator
   chooses. `homeport rehearse` renames a rehearsal's copies first, so that production refuses those disks.

A hole in these rules is closed by making one stricter, and never by an exception. `model/check recovery` checks them together, and shows
that each part is needed. The promises say what a false word or a wrong date can still cost.

## Each combination of faults

| What happens | With a witness | Two sites, no witness |
|---|---|---|
| A machine dies, even the directory's leader | The region keeps its lease | The same |
| One machine cannot reach the other region | Another machine takes over the shards that it leads, in about 4 s | The same |
| One machine cannot reach the witness | Another machine leads the directory, in about 3 s | |
| The link is cut | Both regions go on | The same |
| The witness dies | Both go on, but there is no automatic failover | |
| The link is cut and the witness is gone | Both stop writing within 3.25 s, until the link or the witness is back | |
| A region is dead, frozen or isolated | It stops writing within 3.25 s, and the other takes over after about 4 s | The other goes on with its own tenants. Fail over with `--confirm-down` |
| Most of its directory stalls or dies, but some machine still runs | It stops writing within 3.25 s, and the other takes over only after 6 s | The same, but for the takeover |
| A region's processes all restart, or both regions' do | It asks the witness whether it has run elsewhere meanwhile, and goes on | It goes on once the other region answers. After over 5 s it lists a possible loss, and raises the epochs |
| A region loses power or its disks, or most of its directory is started on other machines | The other region waits out the former machines' lease, and confirms it | It waits for `homeport recover`: the former machines may be granting their own lease |
| That happens to a survivor | It waits for `homeport recover`, for the same reason | The same |
| It happens while the witness is down, or the witness restarts before the region is confirmed | Both regions wait for `homeport recover`, unless the other has taken over | |
| Both regions lose power | Both wait for `homeport recover`. With `vouch-after` and no open takeover, they go on once the witness has answered | Both wait for `homeport recover` |
| A region stalls for over 5 s, during a cut or while the other is dead | Unless it was taken over meanwhile, the witness renews its lease and it goes on | It serves reads to the bootstrap token, but stays fenced and judges no other token until the link heals, or until a `vouch` or `--confirm-down` |
| Its processes all restart then, on machines that stayed up | Its disks are [proved current](../decisions/possible-losses.md), so this is the same as a stall, except that it serves no reads until it has its lease | The same as a stall |
| It loses power as a whole then, or all three machines of a shard do | Those disks may be old, so the region, or the shard, waits for a `vouch`, even if the region had taken over | The same |
| Two of a shard's or the directory's three machines lose power or their disks then | The same: the third may have been behind | The same |
| One of those three restarts its process while another is missing, or has just rebooted | It goes on after 3 s, and lists no loss. With the witness out of reach too, see the next column | A shard goes on. So does the directory, if the other region heard it less than 5 s before the process started. Otherwise it may have run elsewhere meanwhile, so it waits for the missing one, or counts as having lost power |
| A region lost power, and the other dies before it has caught up again | Shards that are behind do not take over, since they may lack `both` writes. They wait for that region, or for `vouch disks` | The same |
| A region dies, and the witness dies or restarts before the takeover | The other region stops writing too. Run `homeport recover`, or fail over with `--confirm-down --witness-stopped` | |
| The survivor dies before the other region has rejoined | Restart it, or fail over with `--confirm-down`. A region that had lost power also needs `vouch disks` | The same |
| After either of those, or if the witness has died or restarted since the takeover, the survivor stalls for over 5 s | It waits for a `vouch` or another `--confirm-down`: the witness cannot show that the other region did not come back and take over | The same |
| A survivor was down, and the other region took over from it and then died | It stays fenced until you fail over again with `--confirm-down`. A `vouch` would be false | The same |

`homeport recover` ends each of these waits. It gives the `vouch` or the order that the table names, after it has shown what that assumes.

With `--manual-failover`, nothing is taken over until you order it with `homeport failover`. As long as the witness votes for it,
such an order is safe whatever the other region is doing. Failback is never automatic.

`--witness` and `--manual-failover` are a region's settings, and are kept in its lease record. A node's own are refused, with an alarm, until every node has
the same: see how to change them.

### After a region has lost its memory

A directory that starts on disks which it cannot prove current begins a new **history**. Its predecessor may still run, cut off, even under the same names and addresses.
The region gets no lease until two things are settled:

| What | It is settled by | Otherwise the status lists | And this word ends it |
|---|---|---|---|
| The directory has missed nothing | The other region, if that holds a lease | `both_forgot`, or `region_unconfirmed` if the other is silent | A recovery: what the running nodes have is all that is left |
| Its predecessor holds no lease | The other region, if it has taken over, or the witness has retired the predecessor and holds no vote for it | `predecessor_may_run` | `former_machines_off`: every machine that the region has left is powered off or has rebooted |

A plain `vouch` does not say that former machines are off, and is refused where that is needed. These two words last for a minute, under one leader of the directory.
`vouch-after` stands in for the first. It stands in for the second only if there is a witness and the region was not the survivor.

The witness keeps each region's present and retired histories in its `--data` folder, and syncs a change before it answers. The file needs no backup: it is used only to refuse, so an empty or old one is safe.
Without a folder it keeps the list in memory, and the status has `witness_keeps_no_file`. A directory whose processes have restarted asks the witness before it takes a lease, and begins a new history if it was retired.
If there is no witness, or that is silent for a second or has restarted too, a region that was down for over 5 s may have run elsewhere. It lists a possible loss, and takes no lease until the other region has agreed
to raise the epochs, which takes about 6 s. In a cut it lists `region_unconfirmed` until the heal or `homeport recover`.
That raise does not pass a takeover that the other machines made on a dated order, of which nobody else has heard. So `former_machines_off` must be true: reboot a former machine before its node runs there again.

### A takeover that may have been forgotten

A region can take over, write, and lose the only disks that say so. That looks exactly like a power loss. It can also forget writes, whose epochs and `seq`s must not be given out again. So whenever a region restarts
on disks that it cannot prove current, each region raises the epochs of its tenants by a generation before it writes them again. No owner changes, and nothing
is stranded. A client that names an epoch is told `stale_epoch` once. Tenants that are created later begin above the raise too. A `vouch` that ends a restarted region's wait only puts this off until the regions are back in contact, so each such `vouch` costs one raise. The same raise follows when only some shards restart on such disks, and they take no writes until it is agreed. If a `vouch region` ends their wait, and the directory had not restarted, there is no raise. A takeover replaces that raise only if it was decided after the restart, or is on `vouch disks`. A survivor's shard that is re-seeded asks for a raise too. If the lost disks are put back later, their takeover gives way, and its writes go to the ledger.

### A shard's lease is given to its history

A shard begins a new **history** whenever it may have lost entries. Its former machines may still run in the old one, even under the same names and addresses.
So the directory records each shard's present history and its retired ones (`lease/histories.go`), and **grants** the present one a few seconds at a time.

- Without its grant a shard takes no write, marks its reads unconfirmed, and says nothing to its peer shard. So replication stops too while a region's directory has no leader.
- A new history is granted once the last one's grant has run out, which takes about 3.5 s. Only then is it confirmed, or covered by an operator's word.
- A retired history is never granted again. If the present one has had no leader for 6 s, and the directory has taken the former machines back, they begin a further history.
- A replica of a retired history is erased when it meets the present one, and its writes go to the ledger.
- A directory that has itself begun a history may have an old record. Each shard then meets its peer shard again, and one that has restarted since its last grant begins a history too.

### Two shards that have forgotten, or forked

A shard on unproved disks goes on only with a peer shard that **remembers**: one that is confirmed, is neither behind nor damaged, and holds its grant from a confirmed directory, while either region holds a lease or its own is deposed.
Otherwise it lists `both_forgot`, and waits for `homeport recover`. An epoch bump follows. With `vouch-after`, a shard that has only lost power still remembers (`shard/judge.go`).

Two shards have **forked** if each lacks an entry that the other knows both to have had. That happens if both regions go on from old disks, and one then returns to its former disks or machines.
They also count as forked if one has taken over without such an entry, and no `vouch disks` gave that up. No entry passes between them, and no node's calendar chooses (`ownership/fork.go`).

| The two shards | What happens |
|---|---|
| One has restarted. The other has stayed current since a later recovery, by the dates of your words | The first gives way unasked |
| Otherwise, one serves | It goes on and the other waits. Both list `forked` |
| Both serve | If just one rests on a `vouch region`, it stops. Otherwise one or both do |
| Neither serves | Both wait |

Run `homeport recover --keep REGION`, naming the region that has had the real clients, or put the other back on the right disks. The loser is re-seeded, and what only it has goes to the ledger, even `both` writes.
The shard that you keep takes no writes for a few seconds, while its epochs are raised past the loser's. A shard that has not forked is not affected by your choice: if only one region lacks entries, it gets them.

### Epochs after a loss

The count of those raises is the cluster's **generation**. Each adds 5 × 10⁷ to every epoch, but the first adds 10¹³. While some directory remembers the generation, a raise adds one, at most once in 5 s.
When none may, the generation comes from your date, in units of 5 s since 2025. That is a **recovery**: the word `recovery`, or `--confirm-down` at a region that has been down, or that must take over again.
It takes 5 s, and in 2027 gives epochs near 6 × 10¹⁴.

`homeport recover` shows the date. The commands, the console and the Go client read it from the clock of the machine that they run on, and send it as `unix_ms`. No node's calendar stands in for it.

| The date | What happens |
|---|---|
| Is right | Every epoch is above all earlier ones, whatever disks were lost. A later quota or home outranks an earlier one that a disk brings back |
| Is before 2025 or after 2049 | The request is refused as `invalid` |
| Is too early, or a failover has none | The region goes on. If its disks were old, epochs may fall or be used again, and an older quota or home may replace a later one |
| Is too late | No harm yet. But until the calendar reaches it, every right date is too early |

The last two rows are a limit: nothing that is left can show a date to be wrong. An alarm gives the date, or says that there was none, for as long as a possible loss is open. A wrong date never gives two writers.

Moves and takeovers never reach the next generation. A shard that would come near it, after 25 million moves of one tenant or 1,800 failover terms, takes no writes until there is a new one.
That needs the other region, or `homeport recover`. A failover with no date counts as 100 terms.

Epochs stay below 2⁵³ until 2050, unless a tenant was imported: generations count on top of its `after_epoch`.

### Long absences and lost disks

**The survivor keeps its log for the deposed region,** up to `--log-budget` on each node, or a third of the room on its disk if that is less. A node's shards share that by need. Past it the shard with the longest log abandons it, and the deposed region is
re-seeded when it returns. Only a survivor with the witness's vote may do this, so that two regions that have each taken over cannot both abandon their logs.
After `--confirm-down` the log is kept as it is in a cut, and writes are refused before the disks fill. If the other region is gone for good,
start it again with empty disks: it is re-seeded, and the log is released.

**You can still fail over to a region that was away past the budget.** When the two regions reconcile, each shard whose log was abandoned
stays with the side that abandoned it, whatever the terms, because its records are the only copy of those writes. What the other side
wrote meanwhile goes to the ledger. A survivor that lost its disks and was vouched for gives way in the same manner, in each shard where the other
region no longer has the log entries that it lacks. After a false `vouch region` it also does so wherever it lacks an entry that both regions had, even if it has abandoned its log, unless the two have forked.
A shard that gives way though it has trimmed what the other lacks files those writes from its records, and they are replayed only by force.

**Only one founding of a region holds its lease.** If a region's founders start on empty disks while the machines that it has moved to are away, they found it again. The other region ignores them while the earlier machines answer.
After 6 s of silence it takes those over, with the witness's vote and, if the new disks are empty or were replaced before, even under `--manual-failover`, and only then re-seeds the new ones. Between two sites that needs `homeport recover`.
The earlier machines get no lease when they return. Do not vouch for the new ones unless the earlier are stopped for good.
A region that has moved most of its directory while the other could not hear it has no lease, not even the witness's, since the other would take a new start on the former machines for a loss of power or of disks. So a drain that would do that waits for contact.
A founding that learns that the other region keeps to a rival takes no more leases.

**A shard that is empty in both regions is new only if neither directory has seen it serve,** or is younger than its region's shards. Otherwise it lists both its logs as lost, and asks for an epoch bump (`lease/grant.go`). It takes no write until its directory has noted that it serves.

**A re-seed discards nothing until its replacement is whole.** Each shard receives the snapshot beside its old records, and switches to it in one step. If the sender has lost something, the old records stay until that is found or replaced.
So that this fits the disk, a node does so for an eighth of its shards at a time, or for two if that is more. If several nodes lead those shards,
each may begin that many at the same moment. Shards that lost their disks have nothing to keep, and do not wait their turn.

**If the survivor dies for good while it is re-seeding the other region,** the shards that had finished have its records, and take part in a failover as usual.
The others wait, since the survivor has writes that they lack. `homeport vouch disks` then lets each go on with all the records that it had before,
and report a loss window for the survivor's writes. It raises their tenants' epochs by 10,000, to pass any moves that those records lack. See the runbook.

### Operations

A move or a failback is sent to the tenants' owner. Every shard first checks it without changing anything, so a refusal leaves all as it was. Once
accepted it is an *operation*: it is kept in the directory, and any node can finish it. A shard gives its tenants up only once a round trip that began after the order has reached the
other region's shard. A cut makes the operation wait, and its `detail` says for what. One that begins just after that round trip leaves
those tenants in transit, which the status says, until the witness passes the move on after 10 s (`mirror/parcel.go`). After a takeover
or a re-seed, a shard that has yet to do its part cancels it, and the operation fails. That too waits until the other region has the cancellation, so an operation that a takeover cut short stays `running` until the rejoin,
and then counts what it had moved (`shard/orders.go`). It holds nothing up meanwhile. It is `done` only once the target has its tenants, and every shard concerned has then said that it has not taken them back for a re-seed. It waits while the target's directory does not answer. A takeover is listed as an operation too, whether or not someone ordered it.

## The exceptions, with their reasons

An exception stands only where no design could avoid it. Each of these lists says why, and how the system tells you.
[The journal](../decisions/what-no-design-can-do.md) has the arguments in full.

**When an operator overrides the system:**

- **A false `confirm_down`, `witness_stopped`, `former_machines_off` or `vouch` breaks P2** until the regions are back in contact. To the region that is given the word, one that is cut off looks the same as one that is dead.
  Its status has an alarm for as long as it rests on the word, and the word is in the audit trail. A true word never gives two writers.
- **A false `former_machines_off` can also outlast that contact,** if the region returns to those machines. What it wrote elsewhere in a cut is then lost with the other disks, and a possible loss is listed.
  The epochs are raised first, but not past a dated takeover that only the lost machines knew of, so they may fall. Former processes that never stopped see only a cut, and may use an epoch and `seq`s again with no loss listed.
- **`vouch damage` puts out of force the writes that only a damaged shard has,** even those that both regions once had. What can be read of them goes to the ledger, and a possible loss is listed.
- **A false `vouch disks` or `vouch-after` can lose acknowledged writes:** those that only a missing machine shared with a disk that was rolled back.
  The other two replicas cannot tell that from a machine that is gone for good, which is why they wait without your word. Whenever they go on without that machine, a possible loss is listed.
  If the machine returns, the writes that only it has go to the ledger, as far as [damage has left anything of them](../bugs/13-a-returning-replica-was-erased-with-its-unsent-writes.md), and its quotas, homes and discards are made again.
- **With `vouch-after`, restored disks pass for a power loss.** If all of a shard's machines return on them, writes that had not crossed the link can be lost with no loss listed. Remove the setting before you restore a disk.
- **`recover --keep` puts the other side of a fork out of force,** even its `both` writes. They go to the ledger.
- **When each region takes over from the other, the loser's answers are undone with it,** even if each `confirm_down` was true when given. Each was told to serve without the other's
  writes, and only one history can go on. A write that the loser called `stranded` is in force after all; the answer said `provisional`. It judged conditions
  without the winner's writes, so it may have refused an ETag that is current in the end, or given a repeat a second answer, of which only the winner's is kept. [No design avoids those](../findings/loose-ends-moves.md). And if each had itself been down before it took over, only the dates of the orders tell which took over first. If the clocks that gave those put them in the wrong order, the later may write a tenant
  under a lower epoch than the earlier did, until they are back in contact. They never write at once. Each has an alarm that says so. When they reconcile, the winner raises its epochs past the loser's, and the loser's writes go to the ledger.
  Likewise, only the dates put a region's second takeover above one that it has lost with its disks. After a wrong date its epochs stay lower, even once the other region is back. An alarm says so.
- **If lost disks are falsely vouched for and take over,** they give way when the other region returns with a write that both had, and their own writes go to the ledger. If they have abandoned their log
  meanwhile, those are made up from their records.

**When a whole region's clocks stop:**

- **A region that is paused with its clocks stopped wakes with the rest of its lease,** and may acknowledge writes under a stale epoch for that long, though it was taken over. It cannot tell that from no pause at all, short of a round trip to another site for each write.
  Those writes go to the ledger. When the regions meet, that region logs a warning, and its status has an alarm for an hour. A restart can remove every trace, so for as long as the ledger has open items, a region that has been taken over also says that this may have happened. Do not use a hypervisor that stops its guests' clocks.

**When a region's three disks are damaged alike:**

- **A tenant's small documents cannot be read without its dictionary,** which each replica stores twice. If no copy in either region is sound, all that it compressed are `unavailable` until they are overwritten. An alarm names it.
- **A Raft log entry that is damaged beyond repair on all three replicas, before a checkpoint or the other region has it, takes the shard's later writes out of force.** Their answers may have depended on it. A possible loss is listed,
  and they go to the ledger as `outcome_unknown`, where an operator can replay them. So do the intact writes that shared its entry. The damaged write itself is lost.
- **A shard may wait for a node that is down, rather than give up a record that only that node may have.** That takes a re-seed, and damage to the shard's other replicas in the re-seeded region. The other region serves its tenants meanwhile.
  The wait ends when that node is replaced. A stranded write that only it has goes to the ledger when it returns.
  The runbook says what to do.

**When a whole region loses its disks:**

- **The change feed gives no `deleted` for a tenant that only those disks knew,** since nothing is left to name it. A page says `undone`, and the consumer must drop the tenants that are not found.
- **`both` means two copies, and no more.** If the other region dies before it has sent the write again, one copy is gone and the other is out of reach. The shard then does not take over, and an alarm says so.
  Only if an operator vouches for it does the write end in the ledger, beside the alarm of a possible loss.
- **Old disks lose the writes that never crossed the link, and nobody can say which.** A write is acknowledged before the other region hears of it, so no design could.
  Whenever that cannot be ruled out, both regions list a possible loss with its window, and raise an alarm until an operator clears it. A power loss of a whole region raises it too, unless `vouch-after` is set. So does a restart of most of its directory's processes that takes over 5 s, unless the witness has run throughout, and can tell that it has not run elsewhere.
  So does a time without a lease, if the other region loses power or its disks before the two meet again.
- **A takeover that was on those disks alone is lost with its writes,** and is not listed. Writes that it provisionally called `stranded` are in force again; [no design avoids that](../decisions/one-write-one-fate.md#a-stranded-write-that-came-back), and the alarm of the possible loss says so. P2 holds: every epoch is raised past any that it used, unless no disk that is left knows of the last raise and the recovery has a wrong date or none. That is a limit, and an alarm says so.
- **If it was re-seeding the other region,** what it wrote while that region was away is lost in each shard that had not finished, with a loss window. There was no other copy.
  Those shards keep all the records that they had.
- **An `incomplete` item is not matched with a retry** if its disk no longer had the write's idempotency key, or if it is a delete that only its record's absence showed. Nothing is left to match it by. It is replayed only by force.
- **A write that is listed whole may stay open after all its `incomplete` items were forced,** if it was listed later or an earlier write to its records is open. It is needed if such a write is forced. Otherwise its replay writes nothing.
- **An item of the ledger may not know what it overwrote.** It says `before_unknown`. Disks may be of any age, so only keeping every overwritten document for ever would avoid that.
- **Times in a loss window are wall clocks',** and as wrong as those are. A window never ends before it begins: its start is then given as unknown. Its offsets do not depend on a clock.

**Otherwise.** None of these gives a wrong answer.

| What may happen | Why it stays | How you are told |
|---|---|---|
| **Lag is unknown** from a whole region's restart until it hears from the other, during a re-seed, and while no replica of some shard answers. At all other times it is [an upper bound](../decisions/lag-as-a-proof.md), about one and a half round trips when idle | No disk or calendar can say how long a process was away, and a shard that does not answer cannot say what it has | `lag_unknown`, with 10⁹ s; `+Inf` in the metrics |
| **A bad link stalls some shards** until they have [other leaders](../decisions/handing-over.md): about 4 s if probes find the fault, and up to half a minute if it loses only large packets. If only one pair of leaders can exchange entries, finding it takes up to two minutes. If none can, they stay stalled | A bad path looks like a slow one until time has passed, and entries cannot cross where no path carries them | After 5 s an alarm names the shards and the two nodes. Lag grows, and `HomeportLagHigh` fires |
| **A cut that begins just as a tenant is handed over leaves it with no writer.** After 10 s the witness passes the move on. Without one it lasts until the heal or a failover, and it is a known issue that it may after a restart | The old owner must stop before the new one starts, and cannot tell a lost move from a lost answer. The link is proved just before | An alarm names those tenants and the way out |
| **A completely full disk stops its node.** It starts again from a small reserve, which only buys time | A replica that cannot write can neither vote nor acknowledge. Clients' writes are refused well before, and the other two replicas go on | An alarm while the disk is nearly full; then `nodes_silent` |
| **A shard that is damaged on all its replicas in one region waits** if they cannot be merged and the other region lacks some of its writes | What it holds is inexact, and may not be served. Sounder disks end the wait with nothing lost. Where every page is sound on some replica, a more elaborate merge could too; [that is not built](../findings/loose-ends-repair.md#a-damaged-shard-waits-if-the-other-region-lacks-its-writes) | An alarm, which names `homeport vouch damage` |
| **A shard waits for its third node** if a command meets the same damage on the other two | The third may have applied that command | An alarm names the node, which may start on an empty disk |
| **A repeat is refused** after a shard has lost power or disks in both regions, until its idempotency key expires or both regions are vouched for | The key may have been used again, by a write that both have lost | The answer is `unavailable` |
| **A `vouch` cannot be recorded** while the region's directory has no leader | A word that no majority holds could be forgotten, and acted on by only part of the region | The answer is `conflict`, and says what to do first |
| **A region that is `serving` may have shards with no leader.** Once most machines and half the shards are lost, it is `fenced` | A shard needs two of its three machines, and the other shards should not stop for it | `shards_silent`, and an alarm |
| **A write answered `unknown` can start late** if a network holds it on its way to the first node. One that waited in a frozen node is [dropped](../decisions/streams-and-freezes.md) | A request does not say how old it is, and a client's calendar cannot be trusted to | The client is told `unknown`, which allows this. An idempotency key or a condition makes it harmless |
| **In a cut, each region can create only half of the possible names** | Neither can tell whether the other is being asked for the same name, so one must refuse it. Between two sites no design avoids that. With a witness one could, by passing the question through it; that is not built | The refusal, which says to wait, to choose another name, or to create the tenant in the other region and move it later |
