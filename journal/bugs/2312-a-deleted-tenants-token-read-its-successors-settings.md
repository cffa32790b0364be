# 2312. A deleted tenant's token read its successor's settings

**How it showed.** A tenant was deleted, and so was the next of its name. The first one's token then read on in the feed, and got the second's indexes, quota and times of writes.

**Cause.** A token is judged by the tenant that has the name, and there was none. The feed goes by the name.

**Fix.** A tenant's own token may not ask `for_archive`. And once its tenant is deleted, the feed gives it nothing but `deleted`, whatever it asks.

**Cost.** None.

**Test.** `TestADeletedTenantsTokenLearnsNothingOfADeletedSuccessor`.

**Found by** a model, testing on real processes.
