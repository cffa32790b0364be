# 116. A later failover hid a re-seed from the rule that fences a first founding

**How it showed.** West re-seeded a second founding of East. That took over from West twice, and gave a tenant back. West's directory alone then came back on disks from before the re-seed, met the first East, and granted it a lease. Both regions wrote the tenant.

**Cause.** A shard that has been through a re-seed meets its peer shard before it writes past an epoch bump ([bug 26](26-a-region-was-founded-twice.md)). It told that from its present term, which later failovers replace. But a failover that the second East ordered fences no founding of East.

**Fix.** The shard looks at all its takeovers (`WasReseeded` in `shard/takeover.go`).

**Test.** `TestAForgottenReplacementMakesNoSecondWriterAfterALaterFailover`, in `test/stories`.

**Cost.** A shard that was ever re-seeded waits for its peer shard after each power loss of either region, unless a region is deposed or was vouched for.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
