# 781. A planned stop cut a large write

**How it showed.** A node that got SIGTERM hung up after 8 s on a write of 4 MiB that it was forwarding, and on long
polls.

**Cause.** Its wait left out the time that a large write is given to cross the link. A gateway's did too.

**Fix.** A node or gateway that stops waits until 40 s after it took its last large write, if requests are still open.
It answers long polls `unavailable` at once.

**Cost.** A stop can take 40 s. The systemd units, the chart and `homeport local` now allow 50.

**Test.** `TestAStopWaitsAsLongAsALargeWriteMayTake` and `TestAStopAnswersALongPoll`.

**Found by** an independent test of situations from other systems' reports, made by a model.
