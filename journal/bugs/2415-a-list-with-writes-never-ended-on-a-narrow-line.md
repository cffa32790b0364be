# 2415. A list with writes never ended on a narrow line

**How it showed.** A job wrote as it walked `records`, over a line that took 6 s for a page. In Python and TypeScript the second page failed as `unavailable`.

**Cause.** The question about the second token repeated the whole request, within a fixed 4 s.

**Fix.** The question is a list under a prefix that hardly any key has, so its answer is empty.

**Cost.** None. Such a page is fetched once, in place of twice.

**Test.** `TestTheQuestionAboutAnEarlierWriteAsksForNoRecords`, in `test/clients`.

**Found by** a model, testing on real processes.
