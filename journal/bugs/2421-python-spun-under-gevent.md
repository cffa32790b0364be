# 2421. Python's new transport spun under gevent

**How it showed.** Under gevent with TLS, a put of 240 kB to a frozen node spun on a core for 30 s, stopped every other greenlet, and failed. No release had this.

**Cause.** gevent's TLS socket returns 0 when it is full, where Python's raises. The transport of [2336](2336-the-clients-waited-for-the-wrong-things.md) took that for moving bytes.

**Fix.** Only bytes that were taken count.

**Test.** `test_a_send_that_takes_no_bytes_is_no_progress`.

**Found by** a model that tried to break that fix, on real processes.
