# 1661. A backlog stalled the Go client, and `make compare` did not end

**How it showed.** In the trial of one tenant, the generator fell 6 to 31 s behind against Homeport, and the trial did not end within ten minutes.

**Causes.** There were three.

1. Every 25 ms the client went through all of a node's calls, under the lock that a new call needs. With the 65,536 that a node may owe, that took the whole 25 ms, and half of the generator's profile.
2. With one tenant, one region owns nothing. Valkey then has no count of its records, its client gave that as an error, and the audit asked for the digest again until its ten minutes were over.
3. Every system was offered up to 160,000 writes a second, and the generator had to see them all through.

**Fix.** The calls of a node that answers are looked at once for each 4,096 of them: every 0.4 s at worst, when they wait for seconds anyway. A silent node's are still looked at in every tick. A missing count is zero. The trial ends at the first rate that a system does not keep up with.

**Test.** `TestTheBacklogOfANodeThatAnswersIsSweptLessOftenButStillExpires` in `client`.

**A wrong guess.** We took the third cause for the reason that the trial did not end. It only made it slow.
