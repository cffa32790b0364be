# 733. Words were taken for more than they were

**How it showed.** `vouch --history ""` held for every history. By reading, a word was also answered as done though a node had missed it, and `recover` listed refused steps as given.

**Cause.** The check for empty flags missed an empty list. The nodes' answers, and the refusal of a step, were dropped.

**Fix.** The flag is refused. A word that a node which is up has missed ends as `unavailable`, with its outcome unknown. `recover` lists only the steps that were taken.

**Test.** `TestAWordThatARunningNodeMissedIsNotCalledDone`, `TestAWordForShardsThatARunningNodeMissedIsNotCalledDone`, `TestRecoverListsNoRefusedStepAsGiven` and `recover.txtar`.

**Found by** an independent test of the tools and a review of the code, made by a model.
