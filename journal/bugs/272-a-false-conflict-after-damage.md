# 272. A false conflict after damage

**How it showed.** An item of the ledger said that a record of stock had been written since the takeover, though only adds had followed its own. Force, which ends that conflict, was then refused. Damage had no part in it.

**Cause.** The commit had a `check` with an ETag and an `add`, both of that record. An add with an ETag of its own conflicts with any write, and `judgeEdits` took the check's ETag for the add's.

**Fix.** Only the ETag of an add or a merge counts (`shard/rework.go`). The check is judged again like any other, so the conflict is `guard`.

**Test.** `TestTheETagOfACheckIsNotThatOfAnAddBesideIt`.

**Found by** the simulator on `636df519`: 71081000152 and 71081000242. Later, 61081000061 and 61081000163.
