# 129. A rescued write was given to another tenant of its name

**How it showed.** Bob's tenant is undone by a takeover, and its row stays in a disk's files. Alice imports a tenant of that name and writes, and both regions lose that. Bob creates his again.
The disk returns with no index, and with every version of Alice's row destroyed. Her write was filed as Bob's, so his own token could read it and force it.

**The cause.** If the files knew of only one tenant of a name, any write of a later epoch than its first was taken for that tenant's.

**The fix.** The files must show that tenant under the write's very epoch (`onlyTenant` in `shard/salvage/unindexed.go`). Otherwise the write is nobody's, and no tenant's token sees it.

**The test** is `TestAWriteOfAnImportIsNotGivenToTheOnlyTenantThatTheFilesKnow`.

**The cost.** A write that is found without the index, under an epoch of which the files have no row any more, is shown only to admins.

**Found by** a developer, from reading the code of bug 13.
