# 106. The Go client asked the wrong region about its own write

**How it showed.** Through a gateway, the Go client returned `not_found` for a record that it had written, where it owed `stranded`.

**Cause.** A client that has written under two epochs reads after its latest token, and then asks whether each earlier write is in force. It sent that question where it had sent the read.
But a gateway had the survivor answer the read, and the deposed region answer the question. There the write was still in force, so the client forgot its token and returned the survivor's answer.

**Fix.** `askAgain` in `client/tokens.go` believes that a write is in force only if the region that answered the read says so. If the other one answers, the client asks the first directly.
If it has no address there, is pinned, or is passed on again, it keeps the token and the read fails as `unavailable`.

**Test.** `TestOnlyTheRegionThatAnsweredAReadSaysThatAnEarlierWriteIsInForce`, in `client`.

**Cost.** One more request in that case. A client that can ask only one region's nodes or gateway gets `unavailable` for as long as its two questions are answered by different regions.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
