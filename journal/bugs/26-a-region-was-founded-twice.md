# 26. A region was founded twice, and both foundings got leases

Still open in part: see the end.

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

**What is still open.** A second founding at the addresses that the other region knows is taken for a loss of disks, and is re-seeded. If the region has moved its directory while the other was cut off or down, the first founding may still run.
Between two sites, or as the survivor, it grants its own lease, and both write. Nobody has given a false word. `TestBetweenTwoSitesASecondFoundingAtTheKnownAddressesMakesNoSecondWriter` and `TestASecondFoundingOfTheSurvivorMakesNoSecondWriter` show it.
By reading, so can a first founding that the witness still serves, if the second one's shards reach the other region, its directory does not, and the other region's directory has missed a takeover (`PredecessorsExpired`).
A founding that is vouched for is accepted too, but that word is false while the earlier machines run.

**What failed.** Every founding on empty disks was made a stranger, whatever its addresses. A region that had only lost its disks could then not rejoin by itself between two sites or as the survivor, and a dozen stories failed.
The other region sees the same messages in both cases, so no rule there can serve both. What is left to try is in the region that moves: it could keep its directory's voters until the other region has recorded the new ones.
A drain, and the replacement of a dead voter, would then wait for the link.
