# 45. Later pages missed the client's own writes

**How it showed.** A program deleted a record while it went through `Client.Records`, and a later page still had it.

**The cause.** Each page after the first was read with the token of the page before, in place of the client's own.

**The fix.** If the client has written to the tenant since it asked for the page before, the next is read once with each token, and the longer prefix is kept (`withOwnWrites` in `client/data.go`).

**The test** is `TestEveryPageOfRecordsShowsThePageBeforeAndTheClientsOwnWrites` in `client`.

**What it cost.** A program that writes to a tenant while it lists it reads each later page twice.

**Found by** an independent review of `cd3f5b49`.
