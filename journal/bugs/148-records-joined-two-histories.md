# 148. `Client.Records` joined pages of two histories

**How it showed.** The client wrote during a walk, after a takeover had stranded what the last page showed. The walk went on in the survivor's history, with no error.

**Cause.** The fix of [bug 45](45-later-pages-missed-the-clients-own-writes.md) read the page once with each token, and kept the later. The deposed region could honour one token and the survivor the other.

**Fix.** The page is read with the later token, and the region that answered is asked about the other (`listAfterOwnWrites` in `client/data.go`). The walk then ends with `ErrStranded`.

**Test.** `TestRecordsJoinsNoPagesOfTwoHistories` in `client`.

**Cost.** After a write of the client's own, a page takes two more reads of one record, in place of a second read of the page.

**Found by** an independent tester of the clients.
