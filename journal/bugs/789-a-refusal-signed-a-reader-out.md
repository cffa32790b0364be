# 789. A refusal signed a reader out

**How it showed.** A reader who gave an order, or only opened a failover's dry run, was signed out and told that its
token was revoked. Force was offered for items that no force replays. `/#token=abc%` gave a blank page. A rescued
write was shown as seq 0 of term 0, with only one of its doubts, and an emptied item as a write of no records.

**Cause.** `forbidden` was handled as `unauthenticated`, and the next request went out with no token. `forReaders` did
not name the dry run. Any conflict gave the button for force.

**Fix.** Only `unauthenticated` signs out. A reader may ask for a dry run. One function says why an item cannot be
forced, and the card shows that in place of the button. Links no longer carry tokens (bug 793).

**Cost.** None.

**Test.** `TestSigningInAndGoingOnElsewhere` on real processes, `TestAReaderMayAskForADryRunButOrderNoFailover`, and
cases `a useless force`, `a rescued write` and `closed items` of `TestTheLedgerShowsWhatADecisionWouldDo`.

**Found by** an independent test of the console, made by a model.
