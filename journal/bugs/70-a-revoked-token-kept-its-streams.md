# 70. A revoked token kept its streams

**How it showed.** 200 streams of the gateway's kind were opened with a token, which was then revoked. 15 s later they still took large batches, and held the memory of callers with a token. One that had shown no token never timed out. They reached no data.

**The cause.** Such a stream was proved once and never checked again. An ordinary stream was checked only when a batch came or left.

**The fix.** Every stream is reviewed once a second (`reviewUntilEnded` in `api/exchange.go`). An ordinary one ends if its token is revoked. A gateway's forgets the revoked credential, takes no large batch without another,
and ends after 10 s with none. A real gateway's next request proves it again, so one caller's revocation does not disturb the others.

**The test** is `TestAStreamWithNoValidTokenEndsThoughItKeepsQuiet` in `internal/node/api`.

**What it cost.** A timer for each stream. A gateway that has had no caller yet dials its nodes again every 10 s.

**At a gateway** a quiet stream at first stayed open until the review of all tokens, about every 5 minutes. It reached no data. A stream's own review now has the gateway ask its region about that token every 10 s (`Reconsider` in `gateway/callers.go`).
That costs one small read in that time for each token that has a stream open. `TestEveryKindOfClientIsServedOverTLS` ends with such a stream.

**Found by** an independent review of `cd3f5b49`.
