# 177. A frozen node made calls of gRPC that had been given up

**How it showed.** A node was frozen with 4,000 unary commits in its sockets. Their deadlines passed, and their callers cancelled them. It woke 5 s later and applied 3,528, which could overwrite what had been written since.

**Cause.** After a freeze a write waited 100 ms, to see whether its caller had hung up. In gRPC the end of a call lies behind all the other calls of its connection, and with a backlog it had not been read by then.

**Fix.** No wait is long enough, so a connection of gRPC that was open in a freeze takes no more writes, and is closed (`unfrozenPeriod` in `node/api`). One that is accepted just after a freeze may have waited too. It takes none until its caller has acknowledged the server's settings.

**A hole in the first fix,** found by another tester: over HTTP too, a hang-up does not arrive while pipelined requests fill the socket. A connection that may have been open in a freeze is now closed if a write on it has bytes waiting behind it.
By reading, such a caller also hides its hang-up from a gateway that holds its write, for up to 10 s. That is a hang-up which the network has not delivered.

**Test.** All but the last of `internal/node/api/thaw_test.go`.

**Cost.** After a freeze of a second, callers of gRPC connect again, and calls that were under way are `unavailable`. For 2 s, so is a write from a client that does not wait for the server's settings. A caller that pipelines writes over HTTP may have to connect again too.

**Found by** an independent tester of the clients, on real processes.
