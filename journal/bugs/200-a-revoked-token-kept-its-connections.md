# 200. A revoked token kept its connections

**How it showed.** A caller opened 1,200 connections, had its token revoked, and kept them alive with `/healthz`. They reached no data, but 343 of an honest application's were closed to make room.

**Cause.** A connection belonged to the last credential that it had shown, and only streams were reviewed.

**Fix.** If that credential is no longer valid, the next request over HTTP closes the connection. Over gRPC a call that needs no token is refused, and so leaves the connection idle (`revocationOf` in `node/api`).

**A hole in the first fix,** found by another tester. A gRPC call whose message never came kept its connection from being idle for good. Such a connection is now closed 5 to 10 s after its last token has ended (`reviewToken`).

**Test.** `TestRequestsThatNeedNoTokenKeepNoConnectionOfARevokedOne` and `TestACallThatNeverEndsKeepsNoConnectionOfARevokedToken` in `internal/node/api`.

**Cost.** One more look at the credentials for each request over HTTP. A revoked token's connections of HTTP still last until they have been idle for 2 minutes. That breaks no promise: they are served nothing, and are closed when their credential holds most of a full pool. If several tokens share a connection of gRPC, and the last to be shown is revoked, the others' calls must be repeated on a new one.

**Found by** an independent tester of the front door, on real processes.
