# 2653. A refusal of large headers ended in a reset

**How it showed.** A request with 28 kB of query got its 431, and then `connection reset by peer` as the client read the body. Python's `requests` raised that, and hid the status.

**Cause.** net/http's own refusals have no length, and it ends them by closing its half of the connection. Our connection took that call only as a sign to give up its turn.

**Fix.** It closes its half too, or sends TLS's closing alert.

`make schemathesis` also found a null `unix_ms` taken for none, which is refused. It had let any 400 pass on a dozen routes. `refusals.py` lists each cause that no schema can foresee, with the routes that may give it.

**What is left.** Its last run failed on one finding in 7,798 requests: `GET /v1/stranded/summary` takes a longer `cursor` than `/openapi.json` allows. That probably came with the longer cursor of bug 2352.

**Cost.** None.

**Test.** The contract's test of slow clients reads the refusal to its end.

**Found by** `make schemathesis`.
