# 262. A node that runs twice raises no alarm

**Open.** No answer about data is wrong.

**How it shows.** A copy of `east-0` is started at another address while the original runs. The region rightly ignores it, but
`homeport status` says only that both regions serve. The copy's own status lists `voters_missing`, and advises starting a node that is healthy.

**The test** is `TestTheStatusNamesANodeThatRunsTwice` in `test/stories/copies`, which is marked. No fix was tried.

**Found by** a check of the promises on real processes.
