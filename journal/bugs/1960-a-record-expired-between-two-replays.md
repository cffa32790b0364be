# 1960. A record expired between two replays

**How it showed.** In a cut, 20 carts were put, and 6,000 writes later their times were put off. After the takeover and the rejoin the summary called
all 6,040 items clean. `stranded replay --all` then left no cart. Ten items were `written`, and the ten merges were `guard`, which force does not pass. No release had this.

**Cause.** The first replays made the carts again with times that had passed. A survey came before the later replays did, and deleted the carts for their old times.

**Fix.** The leader passes over a tenant with open items, unless their count has not fallen since the survey before. Each step of the sweep checks the count again.

- To wait until no item is open would let one forgotten item stop a tenant's expiry for good.
- To hold only records that an open item names would need a table of the ledger by key.

**What is left.** A pause of over 10 s between two replays can still let the record go. So can the takeover itself, if only the write that put the time off was stranded.
The item keeps the document in both cases.

**Test.** `TestARecordIsNotExpiredBetweenTwoReplaysOfARun`.

**Found by** a trial on real processes.
