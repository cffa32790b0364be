# 1331. Two goroutines read slower than one

**How it showed.** Against an idle cluster, two or four goroutines that shared a Go client read a third to an eighth as fast as one.

**Cause.** A call left at once only if it was the only one under way. Otherwise it waited for the client's own gap of 2 ms, though every other worker was in the same batch already.

**Fix.** The client has no gap of its own, and [a batch leaves once all callers are aboard](../decisions/one-rule-for-gaps.md). One, two and four goroutines then read 9,700, 15,600 and 26,200 records a second, on four crowded cores.

**Test.** `TestAPoolOfWorkersWaitsOnlyForItsOwnCalls` in `client`.

**Cost.** For up to a second after some workers have stopped, the others wait for the node's gap, if they send faster than that.
