# 770. A read failed at once in a drain

**How it showed.** A client behind East's gateway had written to a tenant before and after its move. While East
drained a backlog, each read of it failed at once as `unavailable`.

**Cause.** East passed the read of the later token on to West, and answered for the earlier itself. Only West's word
would do, and the client had no address there. It gave up with no retry.

**Fix.** The client has the gateway ask West, with `only_in`. Where that is not possible, it repeats the read until
its time is up.

**Cost.** A client that has only East's nodes waits for East to catch up.

**Test.** `TestOnlyTheRegionThatAnsweredAReadSaysThatAnEarlierWriteIsInForce`.

**Found by** an independent test of the clients, made by a model.
