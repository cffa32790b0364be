# 2510. The console hid that it could not read the losses

**How it showed.** While `GET /v1/losses` failed, the Ownership page looked as it does when there are none, or showed the last list as current.

**Cause.** The panel drew the last answer and ignored the failure.

**Fix.** It shows the failure, and the age of what it still lists, as the other panels do.

**Cost.** None.

**Test.** "unread losses" in `TestThePagesKeepUpWithTheCluster`.

**Found by** a model, by reading.
