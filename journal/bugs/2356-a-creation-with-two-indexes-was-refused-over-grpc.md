# 2356. A creation with two indexes was refused over gRPC

**How it showed.** Over gRPC, and so at every gateway, a creation with two indexes of two fields was `invalid`. So was a commit of 1,000 operations with one id in `resolves`.

**Cause.** Each list's bound was compared with the items of all the request's lists together.

**Fix.** Each list of each message has its own count.

**Cost.** None.

**Test.** `TestEachListHasItsOwnBound`.

**Found by** a model, testing on real processes.
