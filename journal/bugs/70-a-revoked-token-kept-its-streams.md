# 70. A revoked token kept its streams

**How it showed.** 200 streams of the gateway's kind were opened with a token, which was then revoked. 15 s later they still took large batches, and held the memory of callers with a token. One that had shown no token never timed out. They reached no data.

**The cause.** Such a stream was proved once and never checked again. An ordinary stream was checked only when a batch came or left.

**The fix.** Every stream is reviewed once a second (`reviewUntilEnded` in `api/exchange.go`). An ordinary one ends if its token is revoked. A gateway's forgets the revoked credential, takes no large batch without another,
and ends after 10 s with none. A real gateway's next request proves it again, so one caller's revocation does not disturb the others.

**The test** is `TestAStreamWithNoValidTokenEndsThoughItKeepsQuiet` in `internal/node/api`.

**What it cost.** A timer for each stream. A gateway that has had no caller yet dials its nodes again every 10 s.

**What remains.** A gateway learns of a revocation at the token's next request, or else at its review of tokens, about every 5 minutes. Until then a quiet stream to the gateway itself stays open. It reaches no data.

**Found by** an independent review of `cd3f5b49`.
