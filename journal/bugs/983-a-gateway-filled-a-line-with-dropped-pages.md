# 983. A gateway filled a narrow line with pages that it dropped

**How it showed.** Eight callers read pages of 4 MiB through a gateway, over a link of 16 Mbit/s. After the first 15 s, none of 34 arrived.

**Cause.** The gateway gave a read up after 10 s. Its answer still crossed the link, so each new read waited over 10 s behind those.

**Fix.** Retries still end after 10 s, but a page that is under way is awaited for two minutes more (`overtime`). All 28 pages now arrive. With 20 readers the line still carries only pages that are delivered, and the other reads are `overloaded`.

**Cost.** A node that answers pings but not a list holds that caller for longer. Callers who give up sooner than the line can deliver still waste it.

**Test.** `TestAPageThatIsOnItsWayIsNotGivenUpWhenRetriesEnd` covers the rule alone.

**Found by** an independent test of the clients and gateways, made by a model.
