# 207. A gateway's questions outlived their connections

**How it showed.** 9,000 strangers sent made-up tokens to a gateway while its region was dead. An admin's first request took 7 to 10 s. With both regions dead, a gateway of 512 MiB reached 733 MiB.

**Cause.** A gateway asks a node about each new token, 64 at a time. A connection that was closed to make room was no longer charged for, but kept its place in that queue, and its buffers, for up to 10 s.

**Fix.** The question ends when its connection is closed (`learn` in `node/api/admit.go`).

**Test.** `TestAGatewayGivesUpItsQuestionForAConnectionThatItHasClosed` in `internal/node/api`.

**Cost.** One more goroutine for each question.

**Found by** an independent tester of the front door, on real processes.
