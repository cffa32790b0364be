# 734. A condensed commit named the wrong operation

**How it showed.** `failed` named operation 1, which had no condition, where operation 30 had failed.

**Cause.** The refusal counted places in the condensed list. A commit that asked one record for two ETags named none.

**Fix.** `failedAsSent` judges each operation that was sent against the ETag in its record's failure.

**Cost.** None.

**Test.** `TestACondensedCommitNamesTheOperationsThatFailed`.

**Found by** independent tests of the data and of the store, made by a model.
