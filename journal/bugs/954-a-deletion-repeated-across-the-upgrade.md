# 954. A deletion that was repeated across the upgrade destroyed the next tenant

**How it showed.** Release 0.2.0 took a keyed DELETE in West. After the upgrade the name was created again, and the same request reached East.

**Cause.** The fix of [366](366-a-repeat-in-the-other-region-deletes-the-next-tenant.md) looks for the request in the shard. Release 0.2.0 kept it only in one region's directory.

**Fix.** The directory's leader gives the shard the keys of every such operation that it still has.

**Cost.** One entry for each key, once. Until the accepting region has done that and the link has carried it, the other region does not know the request.

**Test.** `TestADeletionThatIsRepeatedAcrossTheUpgradeSparesTheNextTenant`.

**Found by** an independent test of the tools, made by a model.
