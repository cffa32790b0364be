# 757. A frozen file system hung the whole process

**How it showed.** During `fsfreeze`, a node answered nothing, not even `/healthz`.

**Cause.** `io_submit` was a raw call, and waits for a frozen file system whatever its flags. Go's next stop of the world waited for that thread.

**Fix.** It tells the scheduler now, and so do `preadv2` and `cachestat`.

**Cost.** Each of those calls enters and leaves the scheduler.

**Test.** `TestOnlyCallsThatCannotWaitAreRaw`. Freezing a file system takes root and a loop device, so CI does not do it.

**Found by** an independent test of the store, made by a model.
