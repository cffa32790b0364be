# 1323. Four faults of the console's pages

**How it showed.** A reader was not shown its role, and was offered every order. Tenants were unsorted, and found only by their whole name. A long name pushed the buttons of the ledger's summary off the screen. That page called an incomplete ledger empty.

**Cause.** No route told a caller's role. The API lists tenants shard by shard.

**Fix.** The page asks `GET /v1/whoami`, and draws every order through `orderButton`. It reads up to 100,000 tenants, and sorts and searches them itself, at about one request in two seconds after the first reading. To sort on the servers would ask every shard for every page. Names wrap, and only a complete ledger is called empty.

**Tests.** `TestThePagesServeWhoeverLooks`.

**Found by** an independent test of the console, made by a model.
