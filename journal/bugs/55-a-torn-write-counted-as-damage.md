# 55. A torn write that was never synced counted as damage, and voided `vouch-after`

**How it showed.** Both regions lost power, and one machine never came back. Another had been writing to its Raft log, and its disk kept the end of that write but not the middle.
No synced byte was lost, so the operator's standing word was true. Yet both regions stayed down.

**The cause.** Bad bytes with an intact record after them were always a gap, and a log with a gap is known to lack something, which no standing word covers.

**The fix.** Each write to the log ends with a record that says where it began (`wal/torn.go`). A gap that lies in the log's last write is torn, and leaves the standing word in force.
It is still filled from other replicas if it can be, and the disk never passes for proved. The next file of the log repeats the verdict, so it outlasts further restarts, and
damage to a write that some start has seen whole is never taken for a tear. A log from before this change has no such records, and its gaps are all damage.

**The tests** are `TestAStandingWordOutlastsAWriteThatThePowerTore`, `TestAStandingWordCoversATornWriteThroughFurtherRestarts` and `TestAStandingWordDoesNotCoverAWriteThatAnotherFollowed`.

**What it cost.** About 17 bytes for each sync. Damage that hits the very last write after its sync, with the power going before another, cannot be told from a tear. That used to be so only for the last record. Under `vouch-after`
the shard then goes on and lists a possible loss, where it used to wait. [Bug 84](84-damage-to-an-acknowledged-write-passed-for-a-tear.md) saw to it that such a write is not yet acknowledged.

**Found by** an independent review of `cd3f5b49`.
