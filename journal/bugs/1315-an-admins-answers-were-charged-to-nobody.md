# 1315. An admin's answers were charged to nobody

**How it showed.** 200 consumers with an admin's token asked for a page of the feed over HTTP, and were slow to read it. A
node with a budget of 256 MiB grew to 551 MiB. That breaks R6.

**Cause.** An admin's request that named no tenant was taken for a question about the cluster. Its reservation was
released when its answer was made, and the answer was charged to no account. gRPC charges its connection, but HTTP does not.

**Fix.** Every answer is charged to the memory that admitted its request, by one rule, until it has left. Pages of the feed
and of the ledger carry documents, so they no longer use the memory that is kept for operators.

**Cost.** An admin who leaves many answers unread is now refused more of that kind.

**Tests.** `TestAnAdminsUnreadAnswersAreCharged` and `TestPagesOfDocumentsTakeNoneOfTheOperatorsMemory`.

**Found by** a stress test, made by a model.
