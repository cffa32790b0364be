# 1763. A list takes an index's cursor

**How it showed.** A plain list that was given the cursor of an index's page answered 200, from the middle of the list.

**Cause.** Both kinds of cursor are a key, and nothing asked whether a plain list's could be a record's.

**Fix.** An index's begins with a control character, which no key has, and a plain list refuses that. Released cursors are keys, and are spelled as before.

**Test.** `TestAPlainListRefusesAnIndexsCursor`.

**Found by** an independent test, made by a model.
