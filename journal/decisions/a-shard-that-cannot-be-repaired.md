# A shard that cannot be repaired

2027-01-05

## The problem

[Repair](repair-never-destroys.md) needs a sound copy of a value, or a replica that can send a snapshot. A shard could have neither, and then stopped for good in one region although
the other region was whole. We knew of five ways: the same value lost on three replicas and needed by an acknowledged write; the state or both manifests lost on all three; a different
page of the index lost on each; the only sound replicas erased for missing a restart; and a rejoin that met a lost entry. Five of 15,000 seeds with damaged disks ended so, and two earlier ones.
The remedy was for an operator to move the shard's files aside, which gave up every write that had not crossed the link.

## The options

| Way | Why not, or why |
|---|---|
| Do by machine what the runbook did | It is a few lines, and destroys the unsent writes, which are nearly always intact |
| Each replica sends its own outbox to the other region, and the group then starts empty | The ledger would merge the three for free. But it needs a shard that speaks to its peer outside Raft, and it misses the newest writes, which are only in the Raft log |
| **Merge the three stores exactly, and go on** | It needs no other region. But checkpoints are at different indexes, and nothing says whether a page changed between two of them. So it is not always possible |
| **Merge them inexactly, use the result only to hand over, and be re-seeded** | The surrender, the salvage and the re-seed already exist. An inexact state is harmless, since no client sees it |

We built the last first, and later the exact merge, which is [tried before it](#the-exact-merge). When every member has been stuck for 20 s, the leader copies one checkpoint and fills its holes from the others (`replica/reassemble.go`). The shard replays its log
on that copy and gives way (`shard/reassembled.go`). The test for "stuck" names no cause, so it also covers causes that we have not thought of. A directory has no writes to hand over,
so its replicas erase themselves and it forms afresh.

It never begins while a disk only refuses reads, while the other region has nothing, or while that region has damage that would stop a snapshot. And the shard must know that it gives up
no write. Each checkpoint puts a summary in the Raft log's head, with the first and the last entry of both logs, so that it is there when the store cannot be read. The other region must have every entry that any
replica has trimmed, and the copy must have all the later ones that it lacks, with their dictionaries (`shard/unsent.go`). Otherwise the copy is dropped, and the shard stays as it was.

Two more rules let a re-seed pass what is lost. A salvage makes up for a lost entry from the records that name it, or from the ledger. A snapshot sends a stand-in for a lost record, so
that the receiver refuses it and does not say that it is missing. That removed the waits in which a lost entry held up a rejoin, and a lost record held up a shard's whole outbox.

## A surrender holds only while the other region has what it had

That check was at first made once, before the copy. If the other region then returned on older disks, the shard handed over its records as puts and was replaced, which destroyed the only trace of a delete or a new tenant.

| Way | Why not, or why |
|---|---|
| Compare the snapshot with the old keys, and file each missing record as a delete | A record that lay in a hole looks the same as one that was deleted, and moves and quotas would need rules of their own |
| Stop if the other region lacks what the shard has trimmed | A shard that has lost its state does not know what it has trimmed, and entries that it has not trimmed may lie in a hole |
| **Record the last entry of each log that the other region was counted on to have, and stop if it lacks either** | It is the same check at every later step, and both regions can make it |

We built only the last (`LetDownBy` in `shard/ownership/shard_state.go`). The other region does not take over, so it serves no record that was deleted, and if its right disks come back nothing is lost. The price is that the puts
no longer reach the ledger by themselves: the shard waits for an operator, exactly as it would have if the old disks had come a few seconds earlier.

The check also overlooked a dictionary that was in the checkpoint but had yet to be used, so the first writes that needed it, which were only in the Raft log, could not be read. The summary now names such a dictionary,
and the copy must have it. `go test ./internal/core -run 'ThenForgets|CanGiveUp|DictionaryOfAnUnsent'` tells the stories, which all failed before.

## Each replica preserves its Raft log

A write whose entry of the outbox was lost could still be destroyed although its command was intact: if it had no idempotency key and left no record, or if only a follower's log had the command. We had widened the search for such bytes four times.

| Way | Why not, or why |
|---|---|
| Search the followers' logs too | It closes one case. Nothing ties a command without a key or a record to an offset, so no search can close the other |
| Stop the shard and keep everything | It is the least code. But one bad sector on each replica would stop all the shard's tenants in that region until an operator came, and the log would still be trimmed once it went on |
| File every command of the log as a request | The ledger would fill with writes that had crossed the link or had been refused, and a replay of one would undo later writes |
| **Before the shard goes on without an entry, each replica copies all the shard's proposals to a file** | It needs to know nothing of the write, so it also covers cases that we have not thought of |

We built only the last (`shard/preserve.go`). It applies to an incomplete salvage and to an outbox that is dropped. The state names the file, so a replica that was away makes its copy when it loads a snapshot.
From then on a re-seed keeps the shard's dictionaries, which the commands need. `go test ./internal/core -run PreservesIts` tells three stories, and each has a planted bug that it catches.

## A re-seed keeps what its sender has lost

A review found that a stand-in could replace a record which was intact on all three of the receiver's replicas. West wrote the record off during a cut, and when the link healed its snapshot came before its next round of repair.
That happened at four of eight moments of healing, half a second apart. If a stranded write had overwritten the record in East, it happened at all eight, because no search looked in the undo.

| Way | Why not, or why |
|---|---|
| The sender does without a value only once the other region has been asked for it in vain | It is the least code. But the region that deletes would rely on another's memory of its answers, and a stand-in that is sent back later would still replace a record that had been found |
| Each receiving replica compares its own record as it applies the piece | One whose copy is damaged could not apply the entry, and three such replicas would stop the shard |
| **The sender names each lost value by its checksum. The receiving leader runs a round of repair for it, and adds what it finds to the piece** | The region that deletes is the one that checks, and it uses every search that repair has. All its replicas apply the same bytes |

We built only the last (`Seek` in `replica/repair.go`, `fillIn` in `shard/mirror/reseed.go`). It covers records and items of the ledger, and the search now reads the undo. A stand-in keeps its record's checksum, so it is named
again in any later snapshot. The price is a wait: if the leader is damaged too and a replica of its region does not answer, the shard's re-seed stops until that one returns or is replaced.

Our first stories passed without the mend. West sometimes won the race and repaired itself, and East's reads of its stand-in were then answered by West. They now hold back West's requests for repair, and compare the regions' digests.
`go test ./internal/core -run 'AReseed(Keeps|Waits)'` tells four, which all fail without the mend.

That guarded only what the sender lacked. The review then had the receiver write off a stranded write of its own, while the only node that had it was down, and the salvage went without it. A check at the start of the salvage would
have missed a value that is written off in the middle. So each step of a salvage now passes the same search, with the same wait (`seek` in `shard/mirror/reseed.go`).

That wait ends when the node is replaced, and a later review had the node return after the re-seed and erase the only copy. To put off the replacement would leave a shard with two replicas for as long as a dead node stays dead,
so we did not build that. The leader's report now names its preserved log, and a replica that has moved away without preserving the same first copies its keys to a file (`leave` in `raft/replica/preserve.go`). The write still misses the ledger.

### A search that a repair has overtaken

A later review found two more ways past that search. A repair could end while the search ran, so that the leader no longer had damage and took a search that had missed a node for conclusive.
And a search that had failed was remembered, although a node that returned during the transfer then repaired the record. Both times the switch of banks deleted the record.
A search now looks for damage when it begins too, and any repair makes the node forget which searches had failed. Only the second case has a story; the first showed in 2 of 1,200 random runs.
Each review so far has found another hole in the same place, because the receiver deletes its old bank on the strength of a search. Keeping that bank for as long as the shard has a stand-in would not depend on one. We have not built that.

### A stand-in that is damaged in turn

A sender that has lost a stand-in knows only the stand-in's checksum, so the receiver's search missed the record, and the re-seed deleted it. The receiver now checks whether that checksum is of its own record's stand-in (`NameRecords`).
That kept the record, but the sender still refused it. So a replica that has the record also supplies its stand-in for a repair (`Recall`), and the repaired stand-in then gives way as described next.

### A stand-in gives way to its record

The same review found that a stand-in stayed for good, with no alarm, after the sender had found its record on a node that had been down. The regions differed, and the record was gone at the sender's next loss of disks.

| Way | Why not, or why |
|---|---|
| Keep it as damage of the store, as a Raft snapshot does | Repair and its metrics would cover it. But a re-seed's keys arrive in commands, and a memtable cannot hold a damaged value |
| List the stand-ins in the shard's state, or in a table | One bad file may have thousands of records, which is too many for the state. A table is one more thing that can be damaged |
| **One flag in the state. While it is set, the leader goes through the records once a minute, and proposes those that it finds** | A shard without stand-ins pays nothing. A replica stores a record only over the stand-in that has its checksum, so a write in between is safe |

We built only the last (`shard/standins.go`). A pass reads at most 5 MiB a second, and we have not timed one at full size. `go test ./internal/core -run StandIn` tells the stories.

That was not enough. The rules that keep a last sound copy all asked the store for damage, and it sees none in a stand-in. The review had a replaced node return with the only sound copy, and it erased its replica before the next pass.
The same node would have taken a Raft snapshot over that copy. More frequent passes would only have shortened the race. Now both rules ask the state machine too (`StandInKeeper` in `replica/stand_ins.go`): a replica that has
moved away stays while the leader may have stand-ins, and no replica takes a snapshot with a stand-in for a record that it has.

## The exact merge

| Way to make it exact | Why not, or why |
|---|---|
| Stamp each page with the index at which it last changed | Replicas cut their keys into different pages, and a page that has changed since is of no use |
| Fill a hole from a newer checkpoint, and replay the log without writing to it | A write reads what it replaces, for its condition, its undo and its tenant's size. It would read the future |
| Roll an older page forward with the entries of the outbox and the inbox | It would work under any load, but needs a rule for each of a shard's fifteen tables, and each rule could give a wrong answer |
| **Merge only checkpoints at the same index. A replica that is behind first applies its log up to the other's, and makes one there** | It is exact because replicas are deterministic, and it needs no leader. If an entry on the way needs a lost page, the replica is held as before |

We built only the last (`replica/merge.go`). Two replicas are enough. One copies its own checkpoint until that cannot be read, and the other's from the last key on, and so on in turn. The others then take a snapshot from it, or
do the same. A write pays nothing for it. A checkpoint writes one more key, and two more heads of the log with a sync. We did not time that.

Two things were not obvious. A small shard has few pages, so the first, which has the checkpoint's index, is often one of those that are lost. With only that copy, each of the review's stories still stopped, so the last page
now has another. And replicas cut the logs into different runs, so the first run after a change of donor is cut to begin where the one before it ended. Without that, a later rejoin left the regions with different records.

In 60 random stories with one bad page on each replica, in a cut and with one replica sometimes behind, no write was lost, and only one still ended in a re-seed. `go test ./internal/core -run Merge` tells four such stories.

## What we got wrong

- **We first guessed at conditions.** The replay took a condition on a lost record to be met, and went on. A review showed that one wrong guess shifts every later offset, and so every ETag,
  after which the replay refuses writes that were acknowledged. It now stops at the first doubt, and the remaining commands are [filed as requests](entries-that-leave-a-log.md).
- **The marker cannot be committed first.** Followers that need a snapshot take no entries, so the leader must have a state to send before the group can agree to use it.
- **The first version could stop both regions.** With bad index pages on all six replicas, each region could give way to one that could not send a snapshot. A shard now says so when it greets.
- **A shard that could not read its state gave way to a peer that lacked entries which it had trimmed,** and the re-seed destroyed their records. Our first mend handed those records over as puts,
  which still lost the deletes and the creations of tenants. We then thought of guessing from the offsets that the records name, but a delete leaves no record. The summary replaced the guess, and the replay now trims nothing.
- **With both manifests lost on all three, the shard gave way and dropped the unsent writes that had left the Raft log,** although their documents were intact. It now stops instead.
- **Filling a hole takes one key beyond it,** because replicas cut a log into different runs. At first that key hid all of the first replica's keys before it, which could be a whole outbox.
- **The entry that stood for a lost one counted as stranded,** so its token pointed to a ledger that did not have it. The simulator's checker found that. The token now says `lost`.
- **We blamed the simulator for seed 1022005054,** since at the end no disk had the record intact, and we began to soften its fault. But at the start of the last process the record had been in a
  segment of the Raft log, just below the log's base. The search now reads trimmed entries that are still on the disk, and that seed passes with the fault as it was.
  A sweep in which every run returns to old disks did then find the fault at fault, once in some 1,500 runs. The one disk that had a record had it damaged, and no file in either region had it whole from that moment on.
  The simulator now flips such a record's bits back. At first any later fault could do that, which would also have mended a record whose last sound copy the system had destroyed.
  Now a fault takes back only the damage that it has itself just done, or has brought back with old disks.
- A leader that took another replica's checkpoint kept its own commit index, which could be lower, and Raft then panicked.
- A snapshot leaves zeros in the place of a damaged value, and we counted two such copies as two more failed disks. A put then replaced the record at once, and its tenant's size stayed too high,
  although the other region supplied its neighbours a few seconds later. Zeros no longer count as remains.
- **The same seed failed again when the format of the log changed,** and we suspected the new labels and the stricter fault. Neither was wrong: the run had only taken another course. We traced the record's bytes through every file.
  The one whole copy lay in a log file that had been retired and was being written over, beyond the new end, and it was still there seven seconds after its node had noticed the damage.
  We had twice widened the search by one kind of place. Now, when the known entries fail, it reads every byte of every log file and finds proposals by their labels, under the salts of the file's earlier uses too.
  That also covers spare files, and the intact writes of a damaged entry. `replica/rebuild_test.go` has a story for each of the three, and all failed before. The fault is unchanged.
- **We blamed the checker for failing on writes that were made up from their records.** In seed 1050000246, of an ordinary sweep, such an item had two of its write's five operations. We searched every disk for the write's idempotency key,
  and the whole command was intact in the leader's Raft log. The search for a damaged value restores only documents, and the damage had hit the bytes around them. The salvage now looks for the command itself
  (`completeFromCommands`), and the seed passes, on the same course and with the checker unchanged.
- **We supposed that a record which a simulated run had lost was intact nowhere.** We made 2,000 runs in which regions return to old disks of different ages and stores are ruined, and in each one that ended with a lost record we searched
  every file for bytes that would give the record's checksum. There were two such runs, and every one of the documents that we looked for was there, in an entry of a log or in a command. The search went by the record's remains, and a zeroed
  sector leaves none. A record is now made again from any write of its key (`remake` in `shard/rebuild`). One of those runs then passes on the same course. The other takes another course, and its shard stops.
- **We were again ready to teach the checker about incomplete items,** when seed 1060002216 filed one of a write's three puts. We listed every place that had each document, ten times a simulated second. After a return to old disks
  one replica had the write. Its entry and one record were damaged in the same document, whose only sound copy lay in a retired log file. The file's new use had ended in the middle of that command, so its label was gone and the search passed it over.
  The other missing put was intact in the damaged entry. The search now ends by offering every run of bytes in the log's files that is framed as a document of the right size, and the checksum judges (`Scavenge` in `shard/rebuild`).
  The seed keeps its course up to that repair, and then needs no re-seed. We did not correct single bits by their checksum instead: that would pass the simulator, whose faults flip one bit, and do nothing for a damaged sector.
- **Four of 30,000 seeds ended with damage after a loss of disks, and they looked alike.** We again listed every file that had each document, twenty times a simulated second, and found three causes.
  - In 1061008957 the system was wrong. A run of the outbox shared a segment with the index, so it had a mirror. On two replicas the segment was zeroed, and the mirror was damaged elsewhere in the run than the third replica was.
    A failed read gave only the segment's bytes as the value's remains. The mirror now fills in the zeroed sectors (`fillZeroedSectors` in `segments/segment.go`), and the seed passes with no other change to the system.
  - In 1061001791 and 1061012508 the fault was wrong. It flipped a document on two replicas, the third had been behind and never had it, and the other region had lost its disks. It spared last copies only in the region that had lost them.
    It now does so in both, and a loss of disks takes back the flips whose last sound copy it removes. One such document was still in the log of a node that had saved it, and was written over within 70 ms of the loss of disks, with its damage still unrepaired.
    So that node's log no longer counts as a sound copy.
    That excuses more than we would like. Some documents of 1061001791 went within 30 ms, before any damage had been read, and no design could have kept those.
    But the one that we followed to a lost value stayed in two logs for half a second or more after both replicas knew of some damage. A replica writes over its retired files even then, and does not check the rest of its store first. That has [since been mended](../bugs/18-the-log-was-reused-before-the-store-was-checked.md).
  - In 1061003835 the fault was wrong too. One old disk had 41 entries of a shard and the others had 8, and the faults ruined the first one's index and both its manifests. The shard stopped and kept all that it had, as it should.
    A ruined store is now never copied to an old disk without its neighbours, and while a region is catching up from old disks of different moments, only the oldest may be ruined.
    That has a price: the kept seeds reached a reassembly by that broken promise, and the stories in `test/stories` remain its tests.
    Over the 300 seeds from 1,000,000,000 the two changes cost little, and no run reached a reassembly with them or without:

    | | Flips | Taken back | Ruined stores | Merges of checkpoints | Searches of the logs | Values that those found |
    |---|---|---|---|---|---|---|
    | Before | 33,283 | 17 | 1,011 | 27 | 54,818 | 1,026 |
    | After, with no ruin at all while a region catches up | 33,222 | 60 | 1,005 | 27 | 54,640 | 1,018 |

- **Seed 1061013062 was a real loss, and we first suspected `Scavenge`,** since the seed passed without it. It had only changed the course. Two replicas had a run of the outbox, each damaged in several documents, and the third was empty.
  Every document was sound in a record or in one of the two runs. But the search ranked copies by distance alone, and a bad copy of a sound document is as near as a sound copy of a bad one, so there were too many to combine.
  The shard stayed held, was reassembled, and filed writes in part. Now a copy from a value or a proposal that passed its checksum is taken first, and only the bytes that are still disputed are combined (`restoreBytes` in `shard/rebuild`).
  The seed keeps its course until that mend first repairs something, and needs no re-seed. Trying more combinations instead would have let a wrong value pass the checksum more often.
- A lost outbox was dropped only at a tick, every ten seconds, while a shard that sends nothing changes its leader after eight. It is now dropped at once.
- Seed 1022000826 needed no re-seed either. A rejoin had made new values on one replica, where they were damaged. The other two had every document, in the entries that they had yet to undo.

## What we saw

Any change gives a seed another course, so we put each mend on the commit at which its seed failed. Seeds 1022006358, 1022007935, 1022009976 and 1021008016 then pass by a reassembly, and
1021007609, 1022000826 and 1022005054 without one. `go test ./internal/core -run 'Ledger|Indexes|HandsOver|HandedOver|IsReseeded|FormsAfresh|HoldUp'` tells each kind of case as a story.
400 fresh seeds with damaged disks passed shortly before the last of these mends (`make simulate FROM=1031000000 SEEDS=400`). That is too few to show a failure as rare as the seven were.

## What is left

- **A shard still stops, and keeps all that it has, if it cannot be merged and cannot safely give way.** A merge fails if some key is lost at every replica, even one value. It also fails if the checkpoints differ and each
  older replica's lost page is needed by an entry between them, which is likely for a page that is written often. Replicas that all still serve under steady writes rarely have checkpoints at one index.
  `homeport vouch damage` then gives its writes to the ledger.
- It no longer stops for an unsent write that no index locates: see [bug 60](../bugs/60-damage-to-one-thing-stopped-a-shard.md).
- If the other region loses its disks between the surrender and the snapshot, or returns on older ones, the shard stops and keeps all that it has. The reassembled state is inexact, so it may not be served. The same word ends that wait.
- The summary is synced beside its checkpoint, and not before it. A power loss between the two leaves the log's copy one checkpoint old until the replica next starts.
- It stops if no index locates a dictionary that no entry has carried yet, whether or not a write needs that dictionary. With both manifests gone, a leader that does give way keeps its segments in a folder that nothing reads.
- A write whose entry is destroyed is filed from its command, if any replica's Raft log has that. Otherwise it is made up from its records, is marked `incomplete`, and lacks any put that was overwritten since.
  Its deletes are [filed apart](../bugs/2611-a-destroyed-delete-was-not-filed.md).
- No command reads a preserved log. It has what the node could read at that moment, so it lacks a command that the log had already written over. The shard applies nothing while it is written, which we have not timed at full size,
  and a node whose disk has no room for it stops until it is given some.
- Requests are matched with the outbox to leave out those that had crossed the link. If the outbox has been trimmed past them all, they are filed too. A few writes may be filed both as writes and as requests.
- A stand-in has an alarm, but no metric counts it. The digests differ until its record is found or written again.
- A lost dictionary still holds up a re-seed.
- A disk that refuses reads for good must be replaced by a person, since nothing tells it from one that will recover.
- Each search for a value that stays lost reads all the log's files twice, on every replica of the shard. The pause between searches grows to a minute. We have not timed one at full size.
- The simulator counts a copy in a retired log file as intact, although the log may write over it before any node knows of the damage. It goes by a tag in the document,
  so it also counts a copy whose first bytes are gone, or one in a record that is about to be overwritten. A run could fail for those reasons, through no fault of the system.
- A mirror adds to a value's remains only where the segment has zeros. Where the segment has other wrong bytes, or cannot be read, the mirror helps only if it has the whole value.
- While one replica is empty, the simulator may damage a document on both of the others. If the record has been overwritten, only the disputed bytes can restore it, and more than ten of those in one write, or in a run of the undo, are too many. Such a run fails.
- A zeroed record whose write had no idempotency key cannot be made again if its entry of the outbox is trimmed, or lies among [too many lost ones](../bugs/92-a-zeroed-record-was-lost-though-its-command-was-intact.md). If the other region lacks the write, its command is in the preserved logs.
