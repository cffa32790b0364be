# 1571. Force restocks what was never taken

**How it showed.** East reserved the last crate, added a note and cancelled, each under the ETag before. West sold the crate. Force refused the reservation but made the other two, and the stock became 1 in place of 0. If the note had no condition, this needed no force.

**Cause.** The note's ETag matched the note made again, though the reservation beneath it was never made.

**Fix.** An ETag matches a write made again only if the record has the document that the write left. See [the decision](../decisions/no-add-rests-on-an-override.md).

**Test.** `TestForceRestocksNothingWhoseReservationItRefused` and `TestAnETagDoesNotMatchAnEditThatLacksTheEditsBeneathIt`.

**Found by** a tester, which was a model. The form without force was found by reading.
