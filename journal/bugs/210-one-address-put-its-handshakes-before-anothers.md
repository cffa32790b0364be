# 210. One address put its handshakes before another's

**How it showed.** With no token, 1,000 connections from one address finished their handshakes, and then each sent a dear first request at the same moment. An operator at another address waited for 20 to 25 s.

**Cause.** A stranger whose handshake is under way has an account of its own, which has used next to nothing. So the flood's address was not held to account, and the operator's handshake waited behind all of them.
The dear requests were thousands of ranges of a console file, or 1,200 changes of TLS's key.

**Fix.** Strangers' turns are ordered by address first (`Turn.line` in `node/api/gate`). Against other callers they still share one credential's time. The console ignores `Range`. The operator now waits 0.12 s at most, or 2.9 s if the flood has 64 addresses.
An operator at the flood's own address still waited 24 s, nearly all of it for the node's answers to the changes of key. A connection is now closed if it causes 96 writes before its first request, and that wait is 2.4 s.

**Test.** `TestOneAddressCannotPutItsNewConnectionsBeforeAnothers` in `internal/node/api/gate`, and `TestAConnectionOnProbationIsNotWrittenToWithoutEnd` in `internal/node/api`.

**Cost.** A second table of usage for each gate. A flood from the operator's own address still delays it, as [security.md](../../docs/operations/security.md#not-defended) says.

**Found by** an independent tester of the front door, on real processes.
