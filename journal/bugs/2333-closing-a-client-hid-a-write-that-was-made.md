# 2333. Closing a client hid a write that was made

**How it showed.** A service called TypeScript's `close()` while an `add` waited for the other region. The add was made, and the call threw a bare `Error`, with no doubt and no key. Python raised a bare `RuntimeError` in the same way.

**Cause.** Errors were marked at the two places where a call was expected to end. A close, a signal or a cancellation left by another way.

**Fix.** The transport notes that a request is sent before its first byte leaves, and only a refusal clears that attempt. `Cluster.call` marks whatever ends the call.
A close gives `ClosedError`. Python sets the two attributes on a `CancelledError` or a `KeyboardInterrupt` too. A signal's reason may be shared by many calls, so a TypeScript write in doubt throws an `AbortedError` that has the reason's name.

**Cost.** For such a write, the error is not the signal's reason but has it as its `cause`.

**Test.** `TestACutHoldsOnlyTheCallsThatNeedTheLink` in `test/clients`, for all three clients; `test_a_write_that_is_cancelled_or_closed_on_has_its_doubt`; and `waits.test.ts`.

**Found by** a model, testing on real processes.
