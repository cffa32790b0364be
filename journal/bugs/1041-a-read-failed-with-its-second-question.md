# 1041. A read failed with its second question

**How it showed.** A Go client had written to a tenant before and after its move. Its next read failed in three ways.

- East died during the read. It failed as `unavailable` after 29 s, though West served all along.
- East drained a backlog, and West was out of the client's reach. It failed after 30 s, though East caught up after 19.
- In the same drain, behind a gateway whose file listed only East, it failed at once as `invalid`.

**Cause.** Such a read asks the region that answered it about the earlier write. That question is pinned. It had the
call's whole time, and its refusal became the read's. [Bug 770](770-a-read-failed-at-once-in-a-drain.md) began the
read again only if the wrong region had answered.

**Fix.** The question has 2 s, and twice the time that the read took. Unless it brings word of the write, the whole
read begins again, in either region. A refusal that lasts is then met by the read itself.

**Rejected.** A fixed time would never let a large page cross a narrow line.

**Cost.** A read whose region dies between the two questions takes about 2 s more than another.

**Test.** `TestAReadBeginsAgainIfItsRegionCannotBeAskedAboutAnEarlierWrite`.

**Found by** an independent test of the clients, made by a model.
