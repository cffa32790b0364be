# 1763. A list takes an index's cursor

**Open.**

**How it shows.** A plain list that is given the cursor of an index's page answers 200, from the middle of the list. It should be `invalid`.

**Cause, not checked.** Both kinds of cursor are a key, and do not say what they are a place in.

**Test.** `TestAPlainListRefusesAnIndexsCursor`, which is expected to fail.

**Found by** an independent test, made by a model.
