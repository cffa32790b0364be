# 753. The systemd unit killed a node at its first cold read

**How it showed.** The node died of SIGSYS once reads missed the kernel's cache.

**Cause.** `cachestat` is outside `@system-service`, and the units named no error for such calls.

**Fix.** All three units answer them with ENOSYS, as an older kernel does.

**Cost.** Where systemd does not allow the call, cold reads go through the kernel's cache. Installed units must be replaced.

**Test.** `TestColdReadsWorkUnderEachUnitsFilter`, which builds a filter of its own from each unit.

**Found by** independent tests of the tools and from other systems' reports, made by a model.
