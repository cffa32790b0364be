# 143. The Python example looped for ever

**How it showed.** Somebody else removed a buyer's line from the order. The buyer's next line was never saved, and the example printed "Saved" hundreds of times a second.

**Cause.** It wrote every missing line again under its old idempotency key, and so got the first answer, which changed nothing.

**Fix.** It writes a line again only after a failover has cut a write off, and then once.

**A hole in the first fix,** found by another tester: after `stranded` the example read with no token, so the deposed region could show it the stranded line, which it then took for saved. Going on with the refusal's token was not enough, as a third tester showed: that token is usually the deposed region's own. The example now takes no line for saved on a read that is unconfirmed (`examples/ordering/order_test.py`).

**Test.** The end of `TestThePythonExampleCarriesABuyerThroughAFailover`, in `test/commands`.

**Cost.** None.

**Found by** an independent tester of the clients, on real processes.

The example has since been rewritten around [adds](../decisions/the-owner-works-changes-out.md), and that code and its tests are gone.
