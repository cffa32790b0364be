# 26. A region was founded twice, and both foundings got leases

**How it showed.** East had moved to new machines. While those were away, its founders started on empty disks and founded East again. West re-seeded that, and so took its tenants over. The first East came back, got a lease from the witness, and wrote under the old epoch.

**Cause.** West and the witness granted leases to whoever spoke for East. A re-seed's takeover waited for no lease, since the shard that asked for it had fenced itself.

**Fix.** Each lease record names one founding of the other region: its directory's incarnation, and its *seats*, which are the addresses of its voters (`lease/founding.go`). No other is confirmed or granted a lease, and shards ignore it.
A new incarnation replaces the named one by itself only if the seats show that the named one has ended:

- After a power loss it has most of them.
- On empty disks it has all of them, since one may have been exchanged unseen. It need not sit there: it is enough that each of those machines has joined it, and holds no other directory.
- A directory that waits to be confirmed does not trust its own record for that, because its disks may be from before a move. It also asks the witness for every seat that it has heard of. If there is none, or that has not been registered with both regions since it started, only `failover --confirm-down` lets a founding on empty disks in.

Any other is a *stranger*. It waits until the named one has been taken over like any silent region, with the witness's vote or an operator's word. The witness reads which were replaced, and does not serve those.
A shard takes over for a re-seed only once its directory names the peer shard's founding, the witness has read that, and the leases of earlier foundings have run out.

The other region cannot tell a loss of disks from a move that it has not heard of, so the region that moves must keep its seats true (`lease/seats.go`):

- It keeps the seats that the other region has recorded, those that it has told of without an answer, and those that the witness has noted. A directory that could have a quorum without any one of these sets grants itself no lease. Unless that set is only the witness's, it takes none from the witness either.
- Having moved so, it takes no new incarnation of the other region's directory, which may have dealt with the former machines and forgotten that (`mayHaveSuccessor`). Both Easts used to write then, under one epoch.
- It makes no move that the other region has not heard of, and that would cost it its lease, by itself, to replace a dead machine or for a drain. A change of address cannot be held back.

Former machines that start on *copies* of their disks look like a power loss, after which nothing is re-seeded. So the witness notes the seats of each region's last lease holder, or survivor. A directory that waits to be confirmed,
and sits elsewhere, goes on waiting until that lease is over (`namesakeWrites`).

The lease that a region had as it moved is waited out ([bug 117](117-a-lease-outlasted-an-unseen-move.md)). A new cluster waits too: it used to have a lease after 2.75 s, while an earlier one of the same name could still have its own.
Only the first launch of `homeport local` is spared, since it has just drawn the name at random. It tells its nodes so in their environment, and not by a setting, which would outlive its truth.

Both regions may start on old or empty disks, and then confirm each other. Only the witness can know of a move that both have forgotten (`lease/blackout.go`):

- Two directories that wait deal with each other only once the witness has answered, and last saw each region where its directory now sits. That memory does not expire, since a survivor needs nobody. The leases of a witness that has restarted are waited out.
- A directory that does not wait, but has no lease, is no better a source. It may have been replaced or deposed while it was cut off, and a region on old disks used to give it a lease again, beside its successor. So it confirms the other only after the same answer, or on a vouch for either. At first any vouch would do that the other region had not yet heard of, so one from before the replacement gave two writers again. An independent tester of the release found that. The word must now be given once the two directories are in contact, or at most 2 s sooner (`hasWordFor`; `TestAnOldVouchDoesNotReviveAnEastThatWasReplaced`). An earlier one has to be repeated.
- What it has told them stays true while they wait ([bug 118](118-the-witness-noted-a-move-too-late.md)). Afterwards it serves no East that sits elsewhere than the one which West deals with.

Old disks have old seats, so West may take copies on East's former machines for a power loss. It used to keep to them, and stop the East that wrote, even if that answered before the copies were confirmed. A founding with a lease now replaces one that waits (`answererStillWrites`).
The copies' shards may have met West's by then. Writes that West had missed then go to the ledger, as in [bug 126](126-disks-that-were-put-back-undid-later-writes.md).

A word is true only when it is given. Yet a directory used to say just that it had one, until the other region had agreed. An East that lost power in a cut, was vouched for and was then replaced is in no list, since West never heard that incarnation.
On its old word West took it in its successor's place, or the witness went on serving it, and two regions wrote. An independent tester found both, on real processes. A directory now tells the word's age (`lease/word.go`, `old_word_test.go`), and it counts:

- against the founding that West deals with, only if it is later than West's choice of that one, and than the present leadership of West's directory. A West that has restarted does not take an East with an older word, and no lease, for one that it has confirmed and forgotten;
- at the witness, only if it is some 4 s later than the witness's reading of that choice or, for a move, than the start of West's wait;
- for a region that has moved unseen and meets a new incarnation of the other, only if that one had it once they were in contact, or at most 2 s sooner.

Otherwise it has to be repeated. If takeovers are automatic, West takes such an East over as it does any stranger, and the writes that West lacks go to the ledger.

A true word then lapsed too soon, as a tester found on real processes. An age is stretched by 5% and is lost with the processes, so a long cut or a restart fenced East at the heal. A restarted witness disowned East, so never became active, and West stopped too.
The witness now tells East which choice of West's it has found the word to be later than, and East's lease record keeps that (`word_overrules`, `lapsed_word_test.go`). The word counts against that choice, at West and at any boot of the witness, until West replaces a founding or loses power.
Where it still lapses, East's status says to repeat it. A restarted witness cannot serve West meanwhile: the East that West knows may have taken over on the last boot's vote.

An independent tester then misled the witness in two ways, on real processes, so that it served a first East that was replaced (`misled_witness_test.go`):

- It dated a word from the ask's arrival, so one ask that was held up for 12 s made an old word fresh for good. It now dates a word by the ask's echo of its own clock, and gives a directory that it disowns a bare stamp to echo.
- A survivor reinstates a second East without the witness having read of it, since its vote fences the first. But any East's ask could release that vote. The reinstated term now carries the survivor's account of East's foundings, and the witness reads that as it releases the vote.

If two Easts do come to write, that ends when the first reaches West. West answers that it keeps to a rival, and the first East then takes no lease, its own or the witness's, and records that (`supplanted`). It writes until its lease runs out, which is 3.25 s by default.
West keeps to the second even if that is silent, unless the first goes on by an operator's word or West may itself have forgotten it.

The takeover for a re-seed is in no failover term, so West's directory can forget it, on older disks, and grant the first East a lease again. But it cannot be confirmed without an epoch bump.
A shard that has ever been through a re-seed ([bug 116](116-a-later-failover-hid-a-re-seed.md)) puts that bump off, and so takes no writes, until it has met its peer shard in the founding that its directory now names (`awaitsFounding` in `mirror/upkeep.go`).
The first East writes alone meanwhile, under raised epochs, as after any takeover that was forgotten. The directory could not enforce this itself without waiting for every shard after each restart.

**Tests.** `founding_test.go`, `copied_founding_test.go`, `second_founding_test.go`, `second_cluster_test.go`, `unheard_cluster_test.go`, `unseen_move_test.go`, `revival_test.go` and `stale_seats_test.go` in `test/stories`. Seeds 2000100055, 2000100112 and 70000281 had a region that stayed a stranger after it had only lost its disks.

**Cost.** [The runbook](../../docs/runbooks/needs-a-human.md) has each wait and its end.

- A re-seed begins up to 5.25 s later. It waits for the witness, if there is one, and for both directories.
- A stranger waits 6 s and the named founding is then taken over, even with `manual-failover` if the stranger's disks are empty or it was itself replaced. One that has lost power since is known by its seats. Between two sites that needs `failover --confirm-down`.
- If one region loses all its disks and the other restarts on unproved disks before they meet, with no witness that ran throughout, an operator must give that word too. The operators of the simulator and of the lease's random faults give it in that state alone.
- A region that has moved its directory unseen and then lost power is a stranger. With `manual-failover`, between two sites, or if both regions lost power, it waits for `vouch region` or a failover.
- Out of contact, a second dead machine of the directory is not replaced, and a second is not drained. Two changes of address then stop writes until a vouch. If the other region loses power or its disks before it has heard of them, both wait for one.
- A region that starts on other machines than it last ran on waits until its last lease is over, and for as long as the witness hears the earlier machines write.
- After an epoch bump, a shard that has been through a re-seed takes no writes until it has met its peer shard, unless the same leader has already met it in that founding.
- That word must be repeated between two sites, after a long cut, a restart of its processes or a change of West's leader. With a witness it must if West has lost power since. If the witness then restarts too, both regions wait for it.
- With a witness, a new cluster, one that has lost power in both regions, and a region that has lost power or its disks while the other has no lease, wait until it answers, or for `vouch region`. If it last saw a region on other machines, they wait until it is restarted. A new cluster starts 5.25 s after that, or after its directories have leaders if there are two sites: in 7.9 s on one machine, where it took 3.4 s.
- The lease record, a failover term, a founding, the ask and the answers have more fields.

**What that left.** East has moved, grants its own lease, and is out of everyone's reach. Its former machines and West start on old or empty disks. Between two sites, or beside a witness that had restarted, both then wrote.
So did two regions that had both moved. And it took less than that: one partition, after which a scheduler started two of East's nodes elsewhere, between two sites or at a survivor.
[No fix is possible](../findings/loose-ends-lease.md#what-a-region-cannot-know-of-a-second-founding) that leaves a power loss without an operator, since the machines see the same in both.

**The last fix.** [They wait for one](../decisions/who-confirms-a-directory.md). Two directories that have both forgotten need a recovery, and seats no longer show that a founding has ended.
The tests are `TestASecondClusterOnOldDisksMakesNoSecondWriterBetweenTwoSites`, `TestASecondClusterMakesNoSecondWriterBesideTwoRegionsThatHaveMoved` and those of `rescheduling_test.go`. The guards above now only limit the harm of a false word.

**What the operator is told.** Each side says what it cannot rule out. A region that has ever moved, and renews its own lease out of contact, has the alarm that it "once ran on other machines", and that those may be writing.
After old disks, the second cluster has the alarm that the regions "restarted together", until its possible losses are cleared. One on empty disks has no alarm, since it is a new cluster for all that it can know.
Once the first East has reached West, it says that West "knows another directory", and West that East "has been founded again".

A false `vouch` for a second founding gives two writers too, as any false word may.

**What failed.**

- No directory at all was confirmed until the witness had answered. A region that lost power while the witness was down then stayed down. It is now asked only if the other region has no lease, so a survivor still takes that region back. Otherwise a power loss during an outage of the witness does wait, which is the price of the rule above.
- Every founding on empty disks was made a stranger, whatever its addresses. A region that had only lost its disks could then not rejoin by itself between two sites or as the survivor.
- A region that awaited confirmation accepted any founding, and later any at its recorded seats. Both let a second East in.
- The re-seed waited a fixed time for the witness, which went on renewing the first East's lease if West could not reach it.
- A shard took over for a re-seed on the seats alone, between two sites or if its directory had missed a takeover. That directory could then meet the first East's, and both regions wrote.
- A drain went on in a cut, and cost the region its lease.
- A new leader answers before it has looked up its seats, and a survivor recorded it without any. No later founding could displace that, so after a power loss in each region both waited for a word (seed 1062014377). Such a message now names no founding (`TestAFoundingIsNotRecordedWithoutItsSeats`).

**Found by** an independent review of `cd3f5b49`.
