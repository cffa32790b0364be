# 721. A feed stayed in a deposed region

**How it showed.** A consumer of all tenants stayed in an isolated East, and was told `caught_up` while West took
writes.

**Cause.** The client kept every read that names no tenant in an unfit region, which was meant for the status. A gRPC
stream has headers only before its first page, so later pages had no mark.

**Fix.** Only the status and `who_am_i` stay in an unfit region. Other reads follow the rule of bug 720. A page has
its own field `unconfirmed`, and is then never `caught_up`.

**Cost.** A consumer that waits for `caught_up` waits until a region with a lease answers.

**Test.** `TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone` and `TestNothingReadsADeposedRegionSilently`.

**Found by** independent tests of the clients and of situations from other systems' reports, made by a model.
