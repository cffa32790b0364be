# 209. A body was decrypted outside the gate

**How it showed.** With no token, 500 connections to each node sent a body one byte to a record of TLS, with 15 changes of key before each. The region, which had two cores, lost its lease and was taken over.

**Cause.** A handler gives up its turn while it waits for the body, and the socket was then read with no turn at all. So TLS did that work for hundreds of callers at once, in front of the loop that renews the lease.

**Fix.** Bytes that are read while a handler runs have a turn of their own, until they have come out of TLS (`bodyTurn` in `node/api/connection.go`). The same flood now delays no request by more than 0.12 s.

**A hole in the first fix,** found by another tester. Callers who read nothing made TLS wait as it answered their changes of key, so that its readers lost their turns. Then they all read at once, and nodes of one core lost their lease.
TLS may now answer 16 changes of key on a connection, which is then closed (`mostWritesOfTLS`). The rest of one read, 20 KiB at most, is still decrypted after its turn has ended. Floods that used this delayed an operator by up to 6 s, and made no lease lapse.

**Tests.** `TestABodyIsDecryptedInATurn` and `TestTLSAnswersOnlyAFewChangesOfKey` in `internal/node/api`.

**Cost.** Each read of a body takes one more turn. A caller that asks for more than 16 changes of key must connect again.

**Found by** an independent tester of the front door, on real processes.
