# 204. A gateway retried for a Go client that had died

**How it showed.** A gateway held a write while its region was dead, and the Go client that had sent it was killed. Six seconds later the other region took over, and another caller wrote the same record. The gateway then made the old write, over the new one.

**Cause.** The end of a stream of frames was taken to mean that the client had sent its last batch, and was waiting for the answers. But the Go client never closes only its sending side. That end is how its death looks.

**Fix.** The end of such a stream ends its requests (`exchange.receive` in `node/api`). A stream that has too much under way to be read asks the kernel whether its caller has hung up.

**Test.** `TestAGatewayGivesUpTheWritesOfAGoClientThatHungUp` in `internal/node/api`.

**Cost.** A program that speaks frames and closes its sending side gets no further answers.

**Found by** an independent tester of the clients, on real processes.
