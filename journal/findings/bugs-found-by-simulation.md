# Bugs found by simulation

2027-01-04

The simulator runs the real core on fake time, network and disks; [docs/testing.md](../../docs/development/testing.md) describes it.
Of its first 600 seeds, 41 failed. Every seed below is kept in `test/simulation/testdata/seeds.txt`.

Each run draws only a few kinds of fault, and strikes with them often. A run costs about half a second of one core,
and its profile is flat: a third is Raft's turns and the applying of entries.

## In the system

| Seeds | What went wrong | The mend |
|---|---|---|
| 1753 | **A truthful vouch for disks erased committed writes.** A copy was away while the members changed. It counted a former voter, which had no copy, toward its majority, and the one real holder was erased as left behind. | Under a vouch, heed any copy that names this one in a later roster. |
| 793, 1538 | **Two writers after a truthful `confirm_down`.** West was isolated and taken over, then East died. West did not know, and the lease that the operator's word gave it covered its old epochs. | A region whose lease had lapsed leaves a term out, writes nothing until it has taken over, and raises its own tenants' epochs too. |
| 206 | **Empty disks replaced the only copy of the records.** East was wiped, vouched for, and told that West was down. When they met, West was re-seeded from it, and only what was still in its log reached the ledger. | A ruler gives way to a twin that has trimmed entries which it lacks, as it already did to a rival. |
| 1702 | **A re-seed wiped `both` writes.** The ruler came from old disks, and only the deposed region still had those entries, in its inbox. | Salvage the inbox too. |
| 180, 3025 | A loss went unreported: the ruler's own, and one whose rejoin entry was stranded in its turn. | Record both. |
| 1, 94, 415 | A re-seed gave a log's offsets to new entries, and its readers were not told. | Salvaged entries stay at their offsets, flagged. |
| 1478 | A shard took over in the middle of its own re-seed, and an item that had been replayed left the ledger. Our own mend of a hole that the model found had allowed this. | No takeover once a re-seed has begun. |
| 869 | A second takeover came before a stranded write was matched with its retry. It stayed open, to be replayed twice once its key expired. | Match older items again when the cut closes. |
| 82, 216, 480 | A restarted node passed a read to a replaced leader, and showed less than before. A test on real processes found it in the same minutes. | Such a read is a quorum read. |
| 8590 | The same again, past that mend: the node's old disk was from before it was given a copy, so it did not know that it had had one. Any node with no copy could do it. | Its first read of a shard is a quorum read, and later ones carry that index as a floor. A quorum read every time would tax most reads in a large region. |
| 6829 | **A far write was queued through a cut.** It expired on the link, but not on its way to its own shard's leader, where a partition held it until after the heal. We had seen this in seed 152 and blamed the simulator alone. | That hop has an expiry too, on the receiver's clock. |
| 7159 | A ruler lost its disks, learned that it ruled, and took over again in the same term. Its lost tokens read as not yet arrived. | A re-seeded shard takes the next round of the term. |
| 7742 | The mend of 793 raised epochs by one step, and a rival that had missed it then took over below them. | A takeover goes one epoch further for each term that its records lack. |
| 88 | A region that was not the owner refused a repeat for its stale epoch, without knowing that the owner had applied its key. | A write with a key is judged only by the owner. |
| 117, 581 | A restart entry took its time from the command before it in the batch, so copies differed. | It has none. |
| 113, 153 | A hello that left before a re-seed ended started it again, five times a second for 25 s. | Ask whether the inbox has the salvage's entry, which stays true. |
| 2002, 2142 | A twin came back with empty disks and a lower Raft term. Its hellos were dropped as a replaced leader's, while its heartbeats kept that belief alive. | Always hear the node that is the twin. |

## A decision is not a takeover

Seed 3442, on `a77517d`: West decides a takeover. In the five seconds before its shards carry it out, it acknowledges `both` writes. It then comes back
on disks that have the decision and lack those writes, while East is down. The witness confirmed it, its shards took over, and East was re-seeded from
them. No word was false, yet the writes ended in the ledger, and meanwhile their tokens said `lost`. That breaks P6, and the promise of `both`.

| Mend | Why not |
|---|---|
| The ruler yields on meeting a twin that has more of its log | It has given wrong answers by then |
| The decision names every shard's position | Shards go on exchanging entries after it |
| An allowance in the checker | The system can wait instead |

So the witness now confirms only the decision. A restarted shard goes on alone if its own disks hold the takeover: its cut is then fixed, and a twin
that has more of its log takes the shard back. Any other waits for its twin or a `vouch`. A region that restarted just before its decision always had
to; that time now ends at the shard's takeover instead, a moment later, or five seconds later after an order. `TestTheSurvivorRestartsAsAWhole` restarted
West inside that time and demanded that it go on. It is now two tests, one for each side of the takeover.

Seed 3442 later stopped catching this, as its timing drifted. So we searched plans, without running them, for one like its own: an ordered failover, a copy of the
ruler's disks just after, and those disks put back while the other region is away. About one seed in 3,700 has that. With the mend taken out, 8 of the first 1,000 failed
in this way, and did so both before and after a change that moved every run's timing. Four of them are kept beside it.

## The same term twice

The mend for seed 206 made a ruler yield only to a twin of a lower term. Reading it again showed the case that it left: with two sites, a wiped region
has forgotten its last takeover, so its next has the same term. If the whole region hears of that first, and its own hellos are lost, it is re-seeded from nothing.
No seed had found it; `TestEmptyDisksThatRepeatATermDoNotReplaceTheOnlyCopy` lost its write until equal terms yielded too. The model `reseed` could
not have found either, since it trimmed a log only past the budget. It now trims delivered entries as well, and breaks without the rule.

## A rejoin that came too late

Seed 1507: a shard rejoined, was cut off before its `rejoin` entry crossed, and stayed away past the log's budget. Its re-seed kept only the entries of earlier
terms at their offsets, so those of the rejoin and of a restart after it were used again. A reader who went by offsets alone would have missed a write,
though no disk was lost. The ruler now keeps those too, as stranded.

## One write under two keys

Seed 4763: during rival takeovers both regions replayed one item. West did so under the write's idempotency key, and was stranded. In East another
write had taken that key, so the replay was forced, under a key of its own. Items were matched with retries by key alone, so West's replay stayed open in the ledger,
and forcing it would have made the write twice. The first mend had a forced replay close the items of the key that it gave up.

That was half of it. The other way round, the forced replay is the one that is stranded. It carried only its made-up key, so nothing matched it, and replaying
it made the write twice. No seed showed that; a variant of the test did, and then a third case: replaying a stranded replay left open the item that it was of.
All three came of a write changing its name. Now it never does. A forced replay keeps its write's key, with a flag, and only its *receipt* moves, to a place named by
the key and the write's fingerprint. A write with no key is filed under the one that its replay would have. So every copy of a write in the ledger has one
key, whichever is made again closes the rest, and the search through other items' receipts is gone. Matching still goes by receipts, and not by the items' states,
which outlast the key: a new write, weeks later, would be closed unasked.

## A ruler that slept

Seed 14696, with two sites: West is told that East is down, decides to take over, and is frozen before its shards have. East wakes, is told as truly that West is down, and
takes over in a higher term. West then woke, carried out its old decision, and called East's writes `stranded`. They survived.

We had first put this down to the known flaw of rival takeovers, and that was wrong. West could have known: its lease had lapsed, which is just what a lapse is there to show.
The lease guarded only writes. But a takeover is an act of the same authority, and so is saying that one stands.

| Mend | |
|---|---|
| A shard takes over only under a lease | Passes the seed. But a region that is frozen a moment later has taken over, and wakes to give the same answer |
| `stranded` is said only under a lease, until the other region has accepted the takeover | Stops the answer. But the woken region still makes a takeover that can only lose |
| `stranded` is said only once the other region has accepted | Final, but a dead region never accepts, and a client would wait for a write that will not come |

We took the first two. A region without a lease says `not_caught_up`. What remains cannot be mended with two sites: a ruler that says `stranded` under its lease, and
is then overridden by an operator, has said what was true at the time. The audit then showed it on real processes, 32 times. To make the answer
final, the winner would have to strand its own writes past the loser's cut too, and all that it built on them: more loss, for a tidier promise. So the answer now says
`provisional` until the deposed region has rejoined, and both checkers excuse a revived write only if it did.

## An unknown is not an absence

Seed 1548623, on `351d76e`: a ruler's old disks came back and won, and the other region's writes went to the ledger. They had been delivered long before, so what they
had overwritten was forgotten, and the ledger showed `before: null`. That says that the record did not exist. A replay was already refused unless forced, but an operator
would have decided on a falsehood. Such an item now says `before_unknown`.

The same run breaks P2, and that stays. The takeover had been lost with all the ruler's disks while the witness restarted, so nothing that was running knew of its epochs.

## An epoch that nobody passed

Seed 7729: East won rival takeovers, and raised a tenant to epoch 5. West took over before it had that entry, so East undid it. It was then for West to raise the tenant
again on filing it; but East took over first, from the epoch that the undo had left. The tenant came to rest under epoch 4, below one that clients had written under.
A shard now remembers the highest epoch of each tenant that it has undone, and its takeovers go past that.

## A directory that nobody could bring back

Seed 6519, once full disks had been added to the faults: a copy of the directory was erased for being behind a restart. The leader greeted its node, but died before
it was sure of the placement and could give it a new one. A node makes itself a copy only if no leader has greeted it, so this one never did, and not even a `vouch`
helped; only restarting it would have. The first mend had it do so once that leader was gone.

Seeds 18344 and 22059 showed that to be too little, with nothing but two restarts and one lost disk. The leader lived on, and the third copy was wiped. Its peers were up, so it
did not resign; they had no copies, so it could commit nothing; and it gave out copies only after a commit. The region stayed fenced for good. Now a node that the chart names for
the directory makes itself a copy whenever it has none, on the word of the leader or, with no leader, of any copy that counts it as a voter.
Review showed "any" to be too much: a copy that had slept through two moves got the empty node's vote, and led a second directory. A wiped node that was cut off with such a copy had always been able to do that. It now hears every node that answers first, and believes only a copy that the latest chart names, or that has that chart. Nor does it form a directory while most of the seats are silent: that left it an empty copy, which voted for the relic just the same.

Seed 6519 also showed a second fault, which the checker had no rule for. That region's shards were well, so they rejoined, and the other reinstated it, found its
directory silent, and took over again: 20 terms in two and a half minutes. Reinstatement now waits until that directory answers.

## A floor that no candidate could reach

Those three seeds were one in ten thousand, and all were about single machines. So we ran seeds with only those faults, one every second or two, by a passing edit of `drawSetting`.
Seed 100436 of that sweep left a shard without a leader for good. A copy was being added, and its promotion was in the logs but not committed. The leader sent it one more entry and
lost power before its own sync. On restart the newcomer had the longest log, so nobody would vote for a shorter one; and it did not know that it was a voter, so it never stood.

To let it stand would mean giving Raft a roster that may yet be overwritten. Instead its log sets no floor. That is safe against the loss of any one disk: three of four voters
include two of the three before. With fewer than three voters it is not, so there the old rule stays, and so does the wait.

Review found the same wait with two learners, when the promotion of one is only in the other's log. So the rule also covers a learner that has no promotion in its own.

## A last copy that nobody would place

Seed 7716: one of a shard's copies was being sent again, a second's machine was destroyed, and the region restarted. The directory does not trust
a lone copy while any node is silent, since it may be a relic. So the shard stayed without a leader, even once the operator had vouched for the
disks: that word reached the copies and not the directory. Now it reaches both, and a lone copy is placed if most of its voters are running.

## Two more, from a sweep of little else than rivals and vouches

**The only copy was in the inbox.** A ruler on empty disks gives way where the other region has trimmed entries that it lacks, but we looked only at that region's outbox.
West had received East's records in a snapshot, East lost its disks and was falsely vouched for, and West was re-seeded: 289 entries were gone, and not in the ledger.
The seed failed as an understated lag, and we first took it for a fault of the judge. Printing both logs' bounds at the re-seed showed otherwise. Our first story missed its planted bug,
since a short retention trims the outbox too. `model/reseed.pml` trims only outboxes, so it could not have found this.

**A dead voter's report.** A replica reported the longest log and was then destroyed. The other two kept its report, and so a floor that neither could reach, even after `vouch disks`.
On that word they now compare logs afresh.

## Not mended

- **Between rivals an epoch can go down.** With two sites, each region's lease lapses, and each in turn is truly told that the other is down. Both leave a term out, so both take
  term 3, and neither can know how far the other raised an epoch. East then wrote a tenant under epoch 3 after West, by then down, had under 4. They never wrote at once, West's
  writes went to the ledger, and the epoch was raised past 4 when they met. Letting one side raise further only moves the fault to runs in which the other comes second. It was found
  by a sweep of only such faults, a few seconds apart; no ordinary seed has shown it, and the checker still calls it a violation.
- The same sweep gave one false alarm, which we also left. After three rival takeovers the checker took a repeat for stale, though its write was in force again, because nothing had yet been written on top of it.
- A newcomer with the longest log could stall an election in three more ways. Those were [mended later](interrupted-changes-of-members.md).
- Old disks that lack only what never crossed the link look sound. No loss window is reported; the token says `lost`.
- A ruler dies, and the other region takes over by `confirm_down` while it cannot reach the witness. If the ruler comes back
  first, the witness confirms it and both write (seeds 7995, 8837). To the ruler and the witness this looks exactly like the other region being dead, so the only mend is that
  the witness never confirms. Then a survivor that lost power would always wait for an operator, which is far likelier. We kept
  the rule and [documented the wait](../../docs/development/ownership.md). The simulator counts the word as false only if the return comes before it is over.

One that it could not find, since it always brings a region back: a shard whose ruler died for good during its re-seed
waited for ever. A `vouch` for the disks now frees it. We did not let the failover itself do so: it may wipe half a snapshot,
and a ruler that is down is seldom gone.

## In the judges

About as many failures were the checker's. It took a branch to be of one epoch, though a region may take over and then lose to its
rival. It confused two deletes in one slot, and two branches of one epoch. It forgot that a forced replay may share its key, and that what a takeover said may be
undone with it, or lost with its disks. Three were the simulator's: it read a copy that only lagged, called a cut silent while earlier messages were
still arriving, and observed the end while a request was 33 s on its way.

Each allowance was then reviewed apart from its making. All were needed, and four were wider than their reason:

| Allowed | Now only if |
|---|---|
| A stranded write's answer is repeated under a later epoch, after any loss of disks | The region that could have stranded it lost them |
| A repeat is judged afresh, at any time before a rival takeover | The write's epoch was the trunk's last, and nothing more was written under it |
| Rivals, and two writers, after any `confirm_down` against a ruler | It was not refused; for two writers, the witness had not heard of it by the return |
| A cut is not judged at all while any message is delayed anywhere | It is judged from when the last delayed message has crossed the link |

The third had hidden another way to rivals, which seed 3883 then showed. A ruler is wiped and re-seeded, and later is given back its
disks from before. They hold a takeover with the higher term, so they win, and a write that was called `stranded` survives. What was
written meanwhile goes to the ledger. The simulator now declares that case, and no other, as rivals.

Seeds 7742 and 16228 later showed one more. The checker took it that a repeat, answered after a later epoch had begun, is wrong if its write ends in the ledger.
But the later epoch may be built on that write, and both be stranded by a third. A first mend excused this whenever rivals had been declared. That missed
16228, where they came after the repeat. The rule now asks the history itself whether the latest epoch was built on the write.

Seed 40002657 reported a write that was acknowledged after the takeover that stranded it. We first suspected the lease, whose rules had just changed. But East had taken over in term 4 at 50 s and reinstated
West at 59 s, and West acknowledged the write at 65 s, under its lease and the tenant's highest epoch so far. West then lost its disks, and at 91 s East's shard took over alone, in round 4.1. When older disks came back,
the write was salvaged from them. The ledger shows a term without its round, so the check compared the answer with the takeover of 50 s. It now looks at the replicas' whole terms. It passes such a write only if
the answering replica had rejoined in that term before the write was first sent, and the other region began a round of that shard after the answer and none before. A test holds it to each of those conditions.
A review found two cases that this wrongly passed: a replica in its own region's rival term of the same number, and an item that the ledger had listed before the round began. Both fail again.

Seed 1064016026 gave the same report, and this time the system was wrong. East was ordered to take over, had the witness's vote for term 2 at once, and froze. West had heard nothing of it, and was truly told that East was down and the witness stopped.
Its lease was still running, so it left out no term and took term 2 as well. East won the tie, so ten seconds of West's writes went to the ledger, and West fenced itself while East was down. We had assumed that a running lease rules out a rival's term,
but it rules out only a takeover in effect. A region with a witness now leaves out a term whenever a word stands in for the vote. The price is that its own tenants wait for the takeover too, as they already did after a lapse.
`model/terms.pml` could not find this, because it lets the region skip whenever the other is in a later term.

## Can it fail?

Bugs planted by hand, each on 300 seeds:

| The bug | Seeds that failed |
|---|---|
| The survivor waits half a lease | 5 |
| A copy keeps no floor after comparing | 3 |
| A follower acknowledges before its fsync | 1 |
| No check of the lease after the commit | 0 |

We guessed that too few faults struck a write in flight, and put a burst of requests before each. The last bug still passed.
The cause was the simulator's: a machine that resumed ran its overdue timers first, so the write's own time limit always
refused it. Now messages may come first, and 1 seed of 300 catches it. At these rates, the 20 seeds of `make test` are a
smoke test; run thousands before trusting a change to the protocol.

## What no seed reached

A step of an undo takes 2,048 entries, and a run strands some dozens. So no rejoin had ever taken two steps. Half the seeds now have steps of 1, 3 or 10, at
the usual step's pace. We ran 1,000 seeds with steps of 1 or 3, chosen for having both takeovers and faults of machines. In them a leader lost
its place in the middle of an undo 44 times, and a copy was loaded in that state 281 times. None failed.

Likewise `full_disk` only made a disk report that it was nearly full. Runs that have it now also have writes that find no room, and nodes that stop and are restarted. Those found
nothing either. Pebble's own files are spared, since its goroutines do not follow the seed; tests on real processes cover them.

## How far it has run

Three whole passes over seeds 1 to 10,000 failed 9, then 1 (seed 8590), then none. Seeds 10,001 to 20,000, which had never
been run, then passed at the first try; [docs/testing.md](../../docs/development/testing.md) has the commits. A change to the core's timing
deals every seed a new run, and one such change exposed seed 3883, so a clean pass speaks only for its own commit.

## Sweeps before the fault of copies

| Commit | Command | Failed | Faults | Takeovers | Writes acknowledged | Stranded |
|---|---|---|---|---|---|---|
| `758efbc` | `make simulate SEEDS=10000` | 0 of 10,000 | 296,733 | 10,882 | 7,710,041 | 564,585 |
| `e962e3d`, with the same core | `make simulate SEEDS=10000 FROM=10001` | 0 of 10,000 | 298,559 | 11,035 | 7,703,986 | 582,074 |
| `01e2de9` | `make simulate SEEDS=10000` | 0 of 10,000 | 365,774 | 10,573 | 7,665,789 | 540,031 |
| `63d2b5c` | `make simulate SEEDS=10000` | 0 of 10,000 | 406,757 | 10,422 | 7,465,574 | 501,541 |
| `63d2b5c` | `make simulate SEEDS=20000 FROM=10001` | 0 of 20,000 | 820,594 | 21,089 | 14,849,582 | 1,019,352 |
| `57900e5` | `make simulate SEEDS=15000 FROM=22000000` | **2 of 15,000** | 789,580 | 25,877 | 13,462,816 | 767,085 |
| `57900e5`, with damaged disks | `make simulate SEEDS=15000 FROM=1022000000` | **5 of 15,000** | 1,659,291 | 23,369 | 10,108,638 | 310,727 |
| `f03b6da` | `make simulate SEEDS=2000 FROM=31000000` | 0 of 2,000 | 103,828 | 3,343 | 1,718,119 | 95,251 |
| `42c5464` | `make simulate SEEDS=1000 FROM=31003000` | 0 of 1,000 | 51,815 | 1,698 | 856,728 | 46,117 |

Three later sweeps had about 30,000 fresh seeds each, half of them with damaged disks. **7, 5 and 3 of them failed,** the last on `2984541`. All those are mended and kept, but for [one known defect](../../docs/reference/known-issues.md).
No sweep of that size has yet passed on the present faults. On `645dc4d9`, 3,200 fresh seeds passed: half with stories, a quarter with damaged disks and a quarter plain.
Of about 4,800 on `77615d70` and `3c7f658e`, a third of each kind, three failed. They were bugs 162, 165, 167 and 168. After their fixes, three of 2,400 failed on `24f85233`: bugs 169 and 170, which are mended too.
On `8662d051`, a few fixes before the last, 4,550 fresh seeds passed: a quarter with stories, and half of the rest with damaged disks. Seed 2000761097 had failed shortly before, and is [bug 208](../bugs/208-an-erased-replica-lost-its-proof.md).

In each of the seven failures of `57900e5` the cluster did not return to normal by itself, so the run ended before its history was judged.

- In seeds 22000463 and 22003843, whose disks are sound, a node never became ready. [Both are mended](doubts-from-reading.md#the-two-seeds).
- In seeds 1022000826, 1022006358, 1022007935 and 1022009976 damage stopped a shard in one region, and in 1022005054 a lost record held up a re-seed. [All five are mended](../decisions/a-shard-that-cannot-be-repaired.md).

On the commits up to `63d2b5c`, about one seed in 10,000 failed. Each led to a mend of the system or, twice, of the checker.
A change of timing gives a seed another path, so more seeds would probably find more. 
With the present store, and with fewer allowances, two sweeps of 30,132 fresh seeds each had one failure. Both are mended: seed 5204909 of `6274a57`, and
[seed 6126064](a-late-ask-and-two-vouches.md) of `0c46151`.

## The first sweeps with the rules of recovery

These were fresh seeds, on a succession of commits that have all five rules, up to about `77f74498`. No one commit has run them all.

| Seeds | Run | Failed | Why |
|---|---|---|---|
| Only copies | 5,600 | **9** | [Bug 232](../bugs/232-originals-listed-no-loss-for-their-copies-writes.md); [bug 233](../bugs/233-a-leader-that-copies-had-elected-stayed-in-office.md); and seven mistakes of the checker or the simulator. None had two writers |
| Plain | 300 | 0 | |
| Damaged disks | 70 | 0 | |
| Stories | 48 | **1** | The simulator gave a new machine stale addresses |

## A false alarm of the checker that remains

Seed 6112 fails P2 on `39fb5e4f`. On false words both regions take over in one term, and West loses, though its epoch is the higher. A minute later East answers repeats of its own writes, which are still in force.
East then loses its disks, and another false word sends every write to the ledger. `checkFencing` takes the highest epoch for the one in force, and so holds the repeats to be stale.
