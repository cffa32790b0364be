# 67. Answers were kept though there was no room for them

**How it showed.** A megabyte of gets whose answers nobody read had every neighbour refused. Two hundred discards of one large item doubled a node's memory. Pages of a log
of deletes took nodes past their budget, and the lease lapsed.

**The cause.** An answer of up to 4 KiB, and any answer to a write, was charged without a check, though the answer to a replay or a discard has up to 12 MiB. And a page was
bounded and charged by its encoded size, where a delete has five bytes. Decoded, it has over a hundred.

**The fix.** Every answer with a document must fit its account's share, or is replaced by a refusal (`api/batch.go`). For a replay or a discard that is `overloaded` with an unknown outcome. A repeat writes
nothing and gets the answer, and over HTTP or a unary call the node repeats it by itself once there is room. In a page of a log or of the ledger, each operation counts for 256 bytes more, both toward the
end of the page and in its charge.

An answer is still made before it is weighed, since its size is not known until then. The gate's slots bound how many reads are made at once, and admission lets a credential have two replays or discards
under way at a leader. We did not reserve 12 MiB for each of those beforehand, since a small node could then serve only one at a time, however small its item.

**A hole in the first fix.** A follower reads a page of the ledger or of a log, finds that the leader should answer, and passes the read on. It kept its own page meanwhile, in case the leader was silent,
and nobody was charged for that. With one tenant's token, 400 listings of a large item on each of a few streams took nodes of 512 MiB to 1,950 MiB. A region that was catching up did the same with records that it asked the
other region for. A read now keeps only an answer of up to 2 KiB, and is otherwise made again if it has to be (`fallbackFor` in `router/read.go`). The same attack then took 280 MiB.

**Another.** The bound on replays and discards was only for each credential. With 24 tokens, discards of one item of 9.6 MB took a node of 512 MiB to 900 MiB, and a neighbour's requests failed.
A node now proposes two at a time, whoever asks, and the rest take turns (`router/admit.go`). The same attack then took under 490 MiB, in two runs.

**The tests.** `TestAFollowerKeepsNoPagesWhileItAsksTheLeader` and `TestManyCredentialsHaveNoMoreDiscardsUnderWayThanOne` in `test/stories`, for the holes.
`TestUnreadAnswersStayWithinTheirTenantsShare` in `internal/node/api`, and `TestAPageOfALogIsBoundedByWhatItTakesOnceDecoded` in `test/stories`.

**What it cost.** A page of a log has about 16,000 operations at most. Replays and discards under several credentials no longer go faster than under one.

**Found by** an independent review of `cd3f5b49`.
