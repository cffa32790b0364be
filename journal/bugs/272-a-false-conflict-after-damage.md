# 272. A false conflict after damage

**How it showed.** With damaged disks, an item of the ledger said that a record of stock had been written since the takeover. The checker found no write that clashes with it.

**Open.** Not traced. In seed 61081000163 the write had a `check` with an ETag and an `add`, both of that record, so damage may have no part in it.

**Test.** `TestDamageGivesAStrandedEditNoFalseConflict`, which is expected to fail.

**Found by** the simulator on `636df519`: 71081000152 and 71081000242. Later, 61081000061 and 61081000163.
