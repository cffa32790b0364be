# 1763. A list takes an index's cursor

**Open,** with no marked test.

**How it shows.** A plain list that is given the cursor of an index's page answers 200, from the middle of the list. It should be `invalid`.

**Cause, not checked.** Both kinds of cursor are a key, and do not say what they are a place in.

**Found by** an independent test, made by a model.
