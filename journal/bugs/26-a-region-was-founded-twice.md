# 26. A region was founded twice, and both foundings got leases

Still open in part: see "What is left".

**How it showed.** East had moved to new machines. While those were away, its founders started on empty disks and founded East again. West re-seeded that, and so took its tenants over. The first East came back, got a lease from the witness, and wrote under the old epoch.

**Cause.** West and the witness granted leases to whoever spoke for East. A re-seed's takeover waited for no lease, since the shard that asked for it had fenced itself.

**Fix.** Each lease record names one founding of the other region: its directory's incarnation, and the addresses of its voters (`lease/founding.go`). No other is confirmed or granted a lease. A new incarnation at most of the same addresses replaces it at once, as after a power loss.
One on other machines waits until the named one has been taken over like any silent region, with the witness's vote or an operator's word. The witness reads which were replaced, and does not answer those. Shards ignore them too. A shard takes over for a re-seed only once the leases of earlier foundings have run out.

**Tests.** `TestOnlyOneFoundingOfARegionHoldsTheLease`, `TestBetweenTwoSitesASecondFoundingWaitsForAWord` and `TestAReseedWaitsOutTheLeaseOfTheFoundingBefore`, in `internal/core`.

**Cost.** A re-seed begins up to 4 s later if the region held a lease just before. A region that is founded again on other machines waits 6 s and is then taken over, even with `manual-failover` if its disks are empty or it was itself replaced. Between two sites that needs `failover --confirm-down`.
A region that has moved its directory unseen and then lost power is a stranger too. With `manual-failover`, between two sites, or if both regions lost power, it waits for `vouch region` or a failover. A re-seed after a power loss or lost disks waits for the witness, if there is one.

**Four holes in that fix,** each with its test in `internal/core/second_founding_test.go`:

- A region that itself awaited confirmation accepted any founding, so a power loss in West let the second East in. It now accepts no more than at any other time.
- The re-seed waited a fixed time for the witness to hear of the replacement. If West could not reach the witness, that went on renewing the first East's lease. The re-seed now waits until the witness answers that it has read the lease record.
  `TestNoEpochFallsThoughAVouchCutsAnAgreementShort` relied on a re-seed beside a dead witness. It now checks every write for 20 s without one, and then starts one.
- Shards took over for a re-seed before the two directories had met, and so before the witness could be told. With a witness they now wait for that.
- With `manual-failover`, an East that had moved during a cut and then lost power was taken over unasked, though its disks were current. Only a founding on empty disks, or one that was replaced and has come back, now starts that takeover.

**A move that the other region had not heard of.** A second founding at the addresses that the other region knows is taken for a loss of disks, and is re-seeded. If the region had moved its directory while the other was cut off or down,
the first founding still ran. Between two sites, or as the survivor, it granted its own lease, and both wrote. The other region cannot tell the two stories apart, so the rule is in the region that moves (`lease/seats.go`):

- Each answer tells the asker which of its seats are recorded, and the asker keeps those in its own lease record. A directory that could have a quorum without them grants itself no lease.
- The witness may still serve such a directory. So a deposed region now waits for the witness before a re-seed, as any other does.
- One seat may be exchanged unseen. So a founding on empty disks is a stranger unless it has all the recorded seats, and not just most.
- The directory makes no such move by itself, nor to replace a dead machine. Only the drain of a running node does.

`TestBetweenTwoSitesASecondFoundingAtTheKnownAddressesMakesNoSecondWriter` and `TestASecondFoundingOfTheSurvivorMakesNoSecondWriter` show the bug, and `internal/core/unseen_move_test.go` the waits.

**What that cost.** A region that drains two of its directory's three machines while the other cannot hear it takes no writes, unless a witness renews its lease. Contact ends that, and so does `vouch region`, which then also says that the former machines
will not be started on empty disks before the regions have met. If a second of the directory's machines dies out of contact, the directory stays on two until then. A region that loses all its disks, and whose founders are not
exactly where its directory was, is a stranger. The lease record and the other region's answer each have one more field.

**What is left.** Three tests in `internal/core/stale_seats_test.go` are marked as expected to fail. None of them uses a vouch or `--confirm-down`.

- Two writers, between two sites. East moves with the link up, and so grants its own lease. West comes back on disks from before the move, cut off from East's new machines, and East's founders start on empty disks.
  West's old record names just those seats, so it re-seeds them and writes beside the first East (`TestOldDisksDoNotTakeASecondFoundingForTheFirst`).
- Two writers, with a witness. West's directory comes back on disks from before a takeover, and one of its shards on current ones. East has moved while West was down, and is founded again. That shard reaches the second founding while the directory reaches nobody,
  and takes over for a re-seed (`PredecessorsExpired`). When the directory meets the first East's and the shards still do not, both regions hold leases and write (`TestADirectoryThatMissedATakeoverLetsNoReseedPassTheWitness`).
- The rule on leases can stop writes in a plain cut. Between two sites, drains of two of the directory's machines that were ordered with the link up go on after it fails. East then takes no writes until the heal or a `vouch region`
  (`TestACutDuringADrainStopsNoWrites`). Making the drain wait, as under "What failed", would mend that.

No test shows these two:

- The other region's record may also differ from what this one knows of it if the link failed between its recording one move and its saying so. A further move and a second founding at just those seats would not be caught.
- A founding that is vouched for is accepted, but that word is false while the earlier machines run.

**What failed.** Every founding on empty disks was made a stranger, whatever its addresses. A region that had only lost its disks could then not rejoin by itself between two sites or as the survivor, and a dozen stories failed.

Making a drain wait too would be kinder than stopping writes, and is one condition in `mayReseat`. It was not done, since five stories drain a region in a cut and would have to reach their state in another way.
It could not stand in for the rule on leases, because a node can also change its address with no move at all.
