# 2357. A large page never crosses a narrow link

**How it showed.** On an idle link of 50 Mbit/s, a `latest` list of 4 MB was always `owner_unreachable`. Each try sent the page several times.

**Cause.** A read that was passed to the other region got 500 ms whatever its size. A later page of a snapshot failed alike. The feed's walk had 2 s, and then began its tenant again.

**Fix.** The asker limits only silence, and [the node that has the read reports](../decisions/reports-on-reads.md) while its answer waits for the link or crosses it. It needs level 5.

**Cost.** A page that waits over 5 s behind others is `overloaded`. One that is sent gets the time that it needs at 4 Mbit/s, and 5 s more.
Where the link loses only large packets, a large read fails after up to 20 s, where it took 2. A page must still be read from its replica within 500 ms.

**Tests.** `TestALargeLatestPageCrossesANarrowLinkOnce` and the three beside it, and `TestAResetGoesOnOverANarrowLink`.

**Found by** a model, testing on real processes.
