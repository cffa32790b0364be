# 374. A killed process still had its memory

**How it showed.** `TestWhatThePreviousReleaseStoredOpensWhole/worn,_crashing` failed once on a crowded machine. Six nodes started within 100 ms of a SIGKILL, found their
folders free and their shared memory locked, and ran without it. Neither region could then prove its disks current, and both waited for `homeport recover`.

**Cause.** Not proved. The mapping holds that lock too, and the kernel frees a dead process's mappings late if anything else is looking at them.

**Fix.** A node waits up to two seconds for the lock. The test is `TestANodeWaitsForItsPredecessorsMemoryToBeFreed`.
