# 2349. Idle consumers wedge a partition of the feed

**How it showed.** 56 consumers that had caught up polled one node of 256 MiB under one token. After one commit of 3.6 MB, that partition's consumer was `overloaded` for ever, on an idle cluster.

**Cause.** Each waiting request held 256 KiB of its account's 16 MiB. The page needed 12 MiB of the same share. Waiters are replaced as they end, so room never came.
A page that did not fit was dropped, and the share was then filled for a second in its place, which dropped the other consumers' pages too.

**Fix.** A smaller weight would only have moved the threshold. So a request for changes or for a log waits in a memory of its own, and only its page is charged as an answer (`api/follower.go`).
A page that does not fit is dropped, waits in line for that much room, and is made again, on streams as well as for lone calls. Its account's new requests queue behind it. A request weighs what its cursor's places take.

| Go's `Follow` with a backlog, 12 s, all on three cores, one run each | Pages | Least, median and most for a consumer | Highest peak of a node |
|---|---|---|---|
| Pages of 1.2 MB, 16 consumers, before | 3,658 | 216, 230, 238 | 134 MiB |
| 16, after | 3,774 | 228, 237, 249 | 139 MiB |
| 250, before | 2,055 | 1, 8, 17 | 153 MiB |
| 250, after | 2,717 | 8, 11, 14 | 169 MiB |
| Pages of 3.6 MB, 16 consumers, before | 1,762 | 96, 110, 120 | 169 MiB |
| 16, after | 1,837 | 109, 115, 121 | 169 MiB |
| 250, before | 70 | 0, 0, 3 | 169 MiB |
| 250, after | 1,153 | 3, 5, 6 | 173 MiB |

**Cost.** Another sixteenth of the budget may be charged, most of which stands for time and not for bytes. While an account's share is full, a page is made twice, and at most three times.
Reads that wait for a token still share memory with answers. They wait only while a region is behind.

**Tests.** `TestIdleConsumersLeaveRoomForTheLargestPage` and `TestAPageThatDoesNotFitIsMadeOnceMoreWhenThereIsRoom`.

**Found by** a model, testing on real processes.
