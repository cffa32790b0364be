# 2530. Python joined two answers after a signal

**How it showed.** A signal's handler raised in a call, as Celery's and RQ's time limits do, and the program went on. After 3 in 100 such interrupts, the next call got both bodies: one tenant's 111 and another's 222 read as 111222.
More rarely a turn or a socket was never given back. No release had this transport.

**Cause.** The connection held the parts of an answer, and a `finally` put it back in the pool however the exchange had ended. An exception between h11's last event and the clearing of those parts left it looking sound.
The code allowed for exceptions only at its waits.

**Fix.**

- An answer's parts belong to the exchange. A connection goes back only as the last step of one that returned, and is otherwise closed.
- A call takes its connection, its turn and the loop's watch of its socket inside the `try`. It gives each up twice, since the signal may come in the first `finally`.
- A lane keeps no count. The first hundred of its callers hold the turns, so leaving twice is harmless.
- A plan is ended at once, wherever its caller is interrupted. A session replaces an undone write by its survivor in one assignment.

**Limits.** An exception that comes after a write's answer has no `outcome_unknown`, since none can be added after the call's last line. That is the program's own exception and no answer of the client's, and it could as well come a line after the call. The guide says to take such a write to be in doubt.
A handler's `OSError` that lands between two waits is taken for the network's, and the call is retried. Two signals within one clean-up, or one inside the standard library's own locking, are not allowed for.

**Cost.** A call takes its process's lock three more times.

**Test.** `sdk/python/tests/test_signals.py` raises at each line of a read and a write in turn, in both clients. It then checks the pool, the lanes, the lock, the loop and the next answer.

**Found by** a model, testing on real processes.
