# 341. Writes to a revived tenant outlive its deletion (open)

**How it shows.** East goes back to disks from before a deletion, and takes over unconfirmed, on an operator's word. It has the tenant again, and takes writes for it.
West's history, which has the deletion, then wins. East's new writes are filed in the ledger, and stay there: they are listed, no purge takes them, and
nothing known keeps them from being replayed into the next tenant of the name. In the two runs seen, no write from before the deletion was among them.

**Cause.** A stranded write does not say which tenant of its name it was made in, so the sweep goes by epochs. These writes have a higher epoch than the deletion, and pass for the next tenant's.

**Remedy, not yet made.** The region that files a stranded write should put its tenant's identity in the item, as a rescue does. Until then, discard such items.

**Found by** the simulator: two seeds in 5,000, both with copies of machines and lost disks. `TestWritesToARevivedTenantGoWithItsDeletion` is expected to fail.
