# 2654. A client queried the index that it had deleted

**How it showed.** One client deleted an index, defined another of the name, waited for it and queried it. At a follower that was 2 s behind, the wait returned the old definition as `ready`, and the query used it.

**Cause.** A change of an index gave no token. [2418](2418-a-token-did-not-cover-an-indexs-definition.md) had covered only a page's.

**Fix.** The answer has the change's token, and each client keeps it. It has the seq of the tenant's next write and no span, so it sorts between the two writes. Of two changes there, the later answer is kept. A repeat gets the first attempt's place, from its idempotency record.

Go and TypeScript at first ranked it after the write of its seq if its answer came later, so a read missed that write. A model tester found that.

Holding the answer until no replica could still be current without the change would need no token, but is a timer of seconds.

**Cost.** It needs level 5. A read after a change asks one more question.

**What is left.** Two changes that one session makes at the same time are ordered by their answers.

**Test.** `TestAChangeOfAnIndexHasATokenThatNoEarlierDefinitionServes`, and one in each client.

**Found by** a model, testing on real processes.
