# 341. Writes to a revived tenant outlive its deletion

**How it showed.** East went back to disks from before a deletion, and took over unconfirmed, on an operator's word. It had the tenant again, and took writes for it.
West's history, which had the deletion, then won. East's new writes were filed in the ledger, and stayed there. A replay without force could put them into the next tenant of the name.

**Cause.** A stranded write did not say which tenant of its name it was made in, so the sweep went by epochs. These writes had a higher epoch than the deletion, and passed for the next tenant's.

**Fix.** The region that undoes or salvages a write puts its tenant's identity in the entry, from the row that the write is still in force in (`identify` in `shard/scope.go`).
A sweep, a replay, a rescue and a tenant's own token all go by that. Stamping every live write would have cost about 13 bytes each, for the few that are ever stranded.

An item has no identity if `59cbc9ed` filed it, or if damage took its tenant's row. Under a name that has had a deletion, such an item needs force unless the present tenant has had its epoch. A deletion spares it if it
may be of another tenant whose creation is in the ledger. So where it is in doubt a document stays until an operator discards it, and no write is lost.

**Tests.** `TestWritesToARevivedTenantGoWithItsDeletion`, `TestWritesToARevivedTenantDoNotEnterTheNextOfItsName`, and those of `shard/identity_test.go`.

**Found by** the simulator: two seeds in 5,000, both with copies of machines and lost disks. In seed 153541000027 on `25bedfdd`, a deleted tenant's writes did enter the next one.
