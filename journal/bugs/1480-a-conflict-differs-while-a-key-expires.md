# 1480. An item's conflict differs between the regions while a key expires

**Open.** No write is lost, and the stored ledgers are the same.

**How it showed.** In old seed 1010000001, at rest, East listed an open item with the conflict `key`, and West with `written`.

**Cause,** by reading. A different write had used the item's idempotency key, over an hour before. `judgeRetryOfWrite` says `key` for as long as it finds that write's idempotency record,
and each region drops its generations of those in its own time. So the two can disagree for up to a generation, 15.5 minutes. A replay is judged by the tenant's owner alone.

**To see it,** do not set `NoMisusedKeys` in `test/simulation/aging.go`, and run old seeds.

**Found by** a random run of the simulator, made by a model.
