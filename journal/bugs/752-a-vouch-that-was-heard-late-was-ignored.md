# 752. A vouch that was heard late was ignored

**How it showed.** Three nodes stalled just before an accepted `vouch region`. Their shards waited for a second one.

**Cause.** A node dated the word by its age plus 5%, and so before its own start. That age was also only in memory.

**Fix.** The directory dates the word on each node's clock, from that node's last ask. It stores those dates before it answers, and sends each with the node's grants (`lease/vouch.go`).

**Cost.** One more commit for each vouch.

**Not chosen.** To bind the word to the histories that the directory lists would cover a shard whose machines were stopped when it was given.

**Test.** `TestAVouchHoldsForNodesThatHearOfItLate`.

**Found by** a study of CI's failures, made by a model.
