# 2501. A quota of one core counts as two

**How it showed.** By reading, and in a test of the gauge. It was not run under a real quota. A process that used all of its quota on an idle host reported a core to spare, so its background work did not give way.

**Cause.** The gauge took Go's number of threads for the quota. Go rounds a quota up, and to at least two.

**Fix.** The gauge also reads the cgroup's quota, every 2 s. The reader of the memory's limit serves both, as `system/cgroup`.

**Cost.** A few small reads of the kernel's files.

**Tests.** `TestAProcessAtItsQuotaHasNothingToSpare` and `TestAQuotaOfProcessorTimeIsNotRounded`.

**Found by** a model, by reading.
