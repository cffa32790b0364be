# 130. A rescued write was forced into another tenant of its name

**How it showed.** Both regions lose Alice's tenant, and Bob is given the name. A damaged disk brings back one of her writes, and not her creation. An admin's force put her document among Bob's records.
If the disk could not say whose the write was, its conflict was `unknown`, as for any rescued write.

**The cause.** Only a creation in the ledger held a write back from another tenant. Without one, force was taken for the word that the two tenants are one. But every rescued write needs force, so it said nothing.

**The fix.** Such a write has the conflict `tenant`, and is refused even by force (`isStray` in `shard/creations.go`). One that does not say whose it is enters a tenant only if that has had the write's epoch,
or the ledger has that tenant's creation from before, and no other creation of the name is undecided or discarded beside it.

**The tests** are in `test/stories/requests/unknown_tenant_test.go`, and `TestACommandThatIsRescuedFromTheRaftLogIsKeptFromAnotherTenantOfItsName`.

**The cost.** An admin who knows such a write to be the present tenant's must put its records by hand. That also goes for a write of no known tenant whose epoch was lost too. A rescued item is a few bytes longer.

**An idea that we dropped** was to compare the times of the write and of the creation. They may come from the clocks of different regions.

**Found by** a developer, from reading the code of bug 13.
