# 997. A discarded creation kept deleted documents

**How it showed.** A stranded write entered a tenant by name, and its own creation was then discarded. After that tenant's deletion the ledger still gave the document.

**Cause.** The sweep asked whether the write may go by name now, which a discard ends.

**Fix.** It asks whether the write could have.

**Cost.** None.

**Test.** `TestAWriteThatWentByNameGoesThoughItsOwnCreationWasDiscarded`.

**Found by** an independent test of the fix of 746, made by a model.
