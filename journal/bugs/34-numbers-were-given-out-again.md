# 34. After old or lost disks, numbers were given out again

Still open. After a region has returned on old or empty disks, two writes can have one epoch and `seq`, an epoch can fall for good if a takeover on a false word was lost, and a reader that follows a log by `after` can miss writes.
`TestNoTwoWritesAreAcknowledgedWithOneEpochAndSeq`, `TestNoEpochFallsForGoodAfterATakeoverOnAFalseWordIsLost` and `TestALogsReaderMissesNoWriteInSilenceAfterDisksAreLost` show it.
