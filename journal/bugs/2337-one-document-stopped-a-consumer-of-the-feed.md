# 2337. One document stopped a consumer of the feed

**How it showed.** One tenant saved a document that was nested 4,000 deep, and a consumer of all tenants could never pass that page, in Python or in TypeScript. Python also failed on an integer of 5,000 digits,
and could not save again a string with half of a surrogate pair, which it had read.

**Cause.** Python's `json` and JavaScript's reviver and `stringify` recurse, while a node takes 10,000 levels. Python encoded its text as strict UTF-8.

**Fix.** Each client falls back on a reader and a writer that use no recursion. Python reads such an integer as a `Decimal`, and an exponent that is too large even for that as a `Numeral`. It writes half a pair as an escape.

**Cost.** None for other documents. A page with such a one is read by Python code, and not by C.

**Test.** `TestAnyDocumentIsReadFollowedAndSavedAgain` in `test/clients`, and `test_both_ways_of_reading_and_writing_agree`.

**Found by** a model, testing on real processes.
