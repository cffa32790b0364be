# 181. An error lacked the token that it spoke of

**How it showed.** After a possible loss, a log's reader is told to go on with the error's `token`. Over HTTP the error had no such field.

**Cause.** The token was only in the header `Homeport-Token`.

**Fix.** The body has it too.

**Test.** `TestAnErrorHasTheTokenThatItsDetailSpeaksOf` in `internal/node/api/rest`.

**Cost.** One more field.

**Found by** an independent tester of the clients, on real processes.
