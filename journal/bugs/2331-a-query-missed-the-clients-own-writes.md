# 2331. A query missed the Go client's own writes

**How it showed.** A worker in West walked the open orders with `Query`, and cancelled one that lay further on. A later page still had it as open.

**Cause.** `Query` had a loop of its own, which repeated [bug 45](45-later-pages-missed-the-clients-own-writes.md): the page's token replaced the client's.

**Fix.** `Records` and `Query` share one loop, `walk` in `client/data.go`.

**Cost.** After a write of the client's own, the next page takes two more reads of one record.

**Test.** `TestEveryPageOfAQueryShowsThePageBeforeAndTheClientsOwnWrites`, in `client`.

**Found by** a model, testing on real processes.
