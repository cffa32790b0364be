# 2104. A closed item called a record absent, once the item before it was emptied

**How it showed.** Seed 10033011311707. A takeover broke off the emptying of a tenant's closed items. One that was left said that its record had not existed before it.

**Cause.** A stranded write that overwrote another keeps only a reference to that one's item. An emptied item has no document there, which passed for none.

**Fix.** Such an item says `before_omitted` (`compressedBefore`).

**Test.** `TestAnItemDoesNotCallARecordAbsentOnceTheItemBeforeItIsEmptied`.

**Found by** the simulator, with a random seed.
