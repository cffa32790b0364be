# 134. A change of quota was made twice

**How it showed.** An admin set a quota just as the link was cut. A second admin read it, and set another. Both were answered 200, and the first quota was then in force again.

**Cause.** The first change was made at once, and its answer waited for the other region. A node that is not the leader sends a request again when its answer is slow, and so do the Go client and the gateway. Nothing told the shard that this was a repeat.
[Bug 22](22-a-request-outlived-its-caller.md) had mended only an attempt that arrives after its call has ended.

**Fix.** A change of quota has an idempotency key. The Go client draws one, or else the first node does. The entry carries a hash of it, and both regions keep an idempotency record (`setQuota` in `shard/quota.go`).
A repeat changes nothing, and is answered with the tenant as it then is.

**Tests.** `TestARepeatedChangeOfQuotaDoesNotUndoALaterOne` and `TestAChangeOfQuotaIsMadeOnceAcrossATakeover` in `test/stories`, and `TestTheRetryOfAQuotaDoesNotUndoAnotherCallersLaterOne` in `client`.

**Cost.** One idempotency record for each change. The request and the entry have a new field. The HTTP route took no key until [bug 172](172-the-quota-route-refused-a-key.md).

**Two holes in that fix,** which an independent tester of it found, were both at a takeover (`restoreQuota` in `shard/decisions.go`, and `stranded_quota_test.go`).

- Both admins' changes were stranded, and the first was retried in the survivor. The retry passed for a later decision, so the second was dropped. Now the first is made again over its retry, and the second then replaces it.
- A stranded or lost change lost its key when it was made again, so its repeat undid a later one. The decision now carries the key. A stranded change that a later one has replaced leaves its key in an entry that changes nothing.

**Four more holes,** which an independent tester of the second fix found on real processes. In each, two or three changes were made in a cut, and an earlier one ended in force.

- Two stranded changes were retried. The watch only counted changes, so a retry was known for one only if it was the survivor's only change.
- The changes were lost with their disks, and one was retried. When a disk returned, the retry passed for a later decision.
- The tenant's creation was stranded too. Only the latest setting awaited it, so an earlier one lost its key.
- The changes were lost, and the survivor set another. A change that was not made again lost its key.

**The fix of the class.** Each path had judged one change against one other. Now a decision carries the changes that led to it, while their keys last (`shard/quota_history.go`), whether it is stranded, comes from a returning disk or awaits a creation.
Where two histories meet, the retries in either are set aside before they are compared, and the owner keeps the keys of both. The tests are in `stranded_quota_test.go`.

As with any write, a retry is a new change in a region that has yet to hear of the first attempt. A change of the survivor's own that it undoes is put back at the rejoin ([1141](1141-a-stranded-quotas-retry-undid-a-later-change.md)).
The retries stand if more than 32 changes of one tenant were retried. And of two histories that both await one creation, which takes two takeovers that each undo it, the later term's is kept.

Neither of those breaks a promise. The quota that stands is the one that was answered last, and the repeat of a change that is not in force is a new change ([B15](../../test/promises/README.md#b-writes)).
Each change is in force once at most, and the takeover counts those that it stranded in `undone_quotas` (L2). To set retries aside goes beyond that.

**What that cost.** An entry lists up to 33 earlier changes, twice. Decisions and the shard's state have new fields.

**Found by** an independent tester of the clients, on real processes.
