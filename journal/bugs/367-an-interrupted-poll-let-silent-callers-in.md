# 367. An interrupted poll let silent callers in

**How it showed.** On a crowded machine, `TestStrangersWhoStallMakeRoomAndSilentOnesNeedNone` failed six times in up to 150 runs. An honest caller waited 30 s behind a pool that held only silent connections.

**Cause.** A `poll` that a signal interrupted counted as "has spoken". Silent connections then left the lobby for the pool, which never evicts them.

**Fix.** The poll is repeated. Under a stream of signals the old test hung, and now passes. `TestASignalIsNotTakenForACallersFirstWord` failed before.

**The wrong guess** was that the test had missed the exact count for which it waited. Waiting for at least that count changed nothing.
