# 44. A log's follower was sent back to its start

**How it showed.** A follower resumed with `after`, got an empty page, and asked again with that page's mark, as the API says. The mark was empty, so it was given the whole log again. A page's cursor was ignored beside a mark.
And after a cut of six minutes the owner trimmed entries as soon as it had delivered them, though they are to stay for five minutes once both regions have them.

**The cause.** An empty page only repeated the request's mark. Retention counted from when an entry was written.

**The fix.** Every page has a mark. Past the end of a replica that lags, it holds only the offset. Of a mark and an offset, the later counts. A first page comes from the shard's leader if that can be asked, so that its `end` is current, and so does an empty page that is asked for with no `wait`. The outbox is trimmed by what had been delivered one retention ago, unless the entries that waited
for delivery are more than the replay window may hold.

**The tests.** Those of `test/stories/requests/follow_log_test.go`.

**What it cost.** After a cut the backlog stays on the owner's disks for one more retention, within the bound of the replay window.

**Found by** an independent review of `cd3f5b49`.
