# 134. A change of quota was made twice

Still open in part.

**How it showed.** An admin set a quota just as the link was cut. A second admin read it, and set another. Both were answered 200, and the first quota was then in force again.

**Cause.** The first change was made at once, and its answer waited for the other region. A node that is not the leader sends a request again when its answer is slow, and so do the Go client and the gateway. Nothing told the shard that this was a repeat.
[Bug 22](22-a-request-outlived-its-caller.md) had mended only an attempt that arrives after its call has ended.

**Fix.** A change of quota has an idempotency key. The Go client draws one, or else the first node does. The entry carries a hash of it, and both regions keep an idempotency record (`setQuota` in `shard/quota.go`).
A repeat changes nothing, and is answered with the tenant as it then is.

**Tests.** `TestARepeatedChangeOfQuotaDoesNotUndoALaterOne` and `TestAChangeOfQuotaIsMadeOnceAcrossATakeover` in `internal/core`, and `TestTheRetryOfAQuotaDoesNotUndoAnotherCallersLaterOne` in `client`.

**Cost.** One idempotency record for each change. The request and the entry have a new field. The HTTP route takes no key, so a caller's own repeat there is a new change.

**Two holes in that fix,** which an independent tester of it found, were both at a takeover (`restoreQuota` in `shard/decisions.go`, and `stranded_quota_test.go`).

- Both admins' changes were stranded, and the first was retried in the survivor. The retry passed for a later decision, so the second was dropped. Now the first is made again over its retry, and the second then replaces it.
- A stranded or lost change lost its key when it was made again, so its repeat undid a later one. The decision now carries the key. A stranded change that a later one has replaced leaves its key in an entry that changes nothing.

**What is still open.** A retry is known for one only if it is the survivor's only change of that quota. If two stranded changes are retried, a third that followed them is dropped, and `TestTheRetriesOfTwoStrandedQuotasDoNotOutrankAThird` is expected to fail.
The watch only counts changes. To tell that all of them were retries, both regions would have to keep a list, and to take it for granted could undo a true later change.
Two stranded changes are enough, if the second is retried and then the first.

An independent tester of the second fix found that on real processes, and three more forms. In each, two changes are made in a cut, and the first ends in force. No fix has been tried.

- The tenant's creation was stranded too. `restoreQuota` finds no tenant, so it keeps no key, and `keepDeferred` keeps only the latest setting. Once the creation is replayed, a repeat of the first change undoes the second.
- Both changes were lost with their disks, and the first is retried in the survivor. When a disk returns, the second is dropped: `isStillToMake` (`shard/lost_decisions.go`) compares terms, and takes the retry for a later decision. A possible loss is listed, but no tenant is named.
- Both were lost, and the survivor sets a third. After a disk's return, a repeat of the first undoes the third, since `setAgain` keeps no key of a change that it does not make.

The tester's findings point to a fix: give these paths what `restoreQuota` has, a test like `isOnlyRetried` and an entry that only keeps a key, and defer the keys of earlier changes with the latest setting.
`TestAnEarlierQuotaKeepsItsKeyThoughItsTenantsCreationWasStranded`, `TestTheRetryOfALostQuotaDoesNotOutrankTheOneAfterIt` and `TestALostQuotaKeepsItsKeyThoughAnotherWasSetSince` are expected to fail.

**Found by** an independent tester of the clients, on real processes.
