# 752. A vouch that was heard late was ignored

**How it showed.** Three nodes stalled just before an accepted `vouch region`. Their shards waited for a second one.

**Cause.** A node dated the word by its age plus 5%, and so before its own start. That age was also only in memory.

**Fix.** The directory dates the word on each node's clock, from that node's last ask. It stores those dates before it answers, and sends each with the node's grants (`lease/dates.go`).
It does the same for a decision to take over, and for a term's first `vouch disks`. A shard that heard those late waited for an epoch bump or a new term.

**Cost.** One more commit for each vouch, and one more entry in the commit of a takeover.

**Not chosen.** To bind the word to the histories that the directory lists would cover a shard whose machines were stopped when it was given.

**Test.** `test/stories/olddisks/accepted_vouch_test.go`.

**Found by** a study of CI's failures, made by a model.
