# 26. A region was founded twice, and both foundings got leases

**How it showed.** East had moved to new machines. While those were away, its founders started on empty disks and founded East again. West re-seeded that, and so took its tenants over. The first East came back, got a lease from the witness, and wrote under the old epoch.

**Cause.** West and the witness granted leases to whoever spoke for East. A re-seed's takeover waited for no lease, since the shard that asked for it had fenced itself.

**Fix.** Each lease record names one founding of the other region: its directory's incarnation, and the addresses of its voters (`lease/founding.go`). No other is confirmed or granted a lease. A new incarnation at most of the same addresses replaces it at once, as after a power loss.
One on other machines waits until the named one has been taken over like any silent region, with the witness's vote or an operator's word. The witness reads which were replaced, and does not answer those. Shards ignore them too. A shard takes over for a re-seed only once the leases of earlier foundings have run out.

**Tests.** `TestOnlyOneFoundingOfARegionHoldsTheLease`, `TestBetweenTwoSitesASecondFoundingWaitsForAWord` and `TestAReseedWaitsOutTheLeaseOfTheFoundingBefore`, in `internal/core`.

**Cost.** A re-seed begins up to 4 s later if the region held a lease just before. A region that is founded again on other machines waits 6 s and is then taken over, even with `manual-failover`. Between two sites that needs `failover --confirm-down`.

**What it does not cover.** Some foundings replace the named one without that takeover: one at the same addresses, one that an operator has vouched for, and any while the other region's own directory waits to be confirmed. If the earlier one then still runs, the witness stops serving it
as soon as it hears the other region. Between two sites, or while the earlier one grants its own lease as the survivor, nothing does.
