# Tests without their fixes

Nobody had seen the tests of seventeen fixed bugs fail. So each fix was taken out of `dd5809c5`, part by part, and the test
that the bug's page names was run. All seventeen failed, for the bug's own reason. Five lesser parts could go unnoticed,
and now have a test that fails without them.

| Bug | Without the fix | What went unnoticed |
|---|---|---|
| 733 | `--history ""` is taken. A missed word for disks is not called unknown | A refused step listed as given. A missed word for `recovery` or `fork` |
| 736 | `changes` says nothing of `undone` | |
| 738 | "Too few" after an unknown outcome. A read fails with `lost` | |
| 739 | A number is rounded. A long one, or a deep document, stops the consumer | |
| 757 | The three raw calls are named. The test reads the source, and freezes nothing | |
| 758 | The order is taken without the word, and no takeover makes a tenant writable | |
| 759 | Three takeovers, and `recover` fails | |
| 760 | The disks are never refilled. No wait is listed | A group with no replica: the story ran `recover` until the dead member was replaced, after five minutes |
| 761 | The word is given three times, and `recover` fails | |
| 767 | The export saves nothing | |
| 769 | The summary, logs, losses, operations, one operation and a deletion are each `unavailable` | The clearing of losses |
| 771 | Expired, early and foreign certificates are taken | |
| 772 | The expiry is the spare certificate's | |
| 774 | The chart has no update strategy. No Kubernetes takes part | |
| 783 | A burst of 19.9 s moves a shard | A node's report that it has fallen quiet |
| 797 | The restore cannot create the tenant | |
| 799 | Writes are `fenced` | |

## Tests that had been changed

A second reader compared these with their earlier forms, and saw each catch a planted bug.

| Test | Verdict |
|---|---|
| `wrong_date_test.go` | Stricter: without `--keep`, an unexpected fork fails it |
| `stale_seats_test.go` | Stricter: eight seeds, and West must have recorded the new seat. It moves by address, no longer by a drain |
| `unrenamed_rehearsal_test.go` | Stricter: the old story is one of eight |
| `ignored_copies_test.go` | It had lost the write that leaves the copies behind before the restart. That is back |
| `TestATenantsTokenNeitherResolvesNorCountsTheWritesOfItsNamesake` | As strict |
| `TestAResolvedWriteKeepsNoOtherTenantFromItsKey` | The fix of [bug 1160](../bugs/1160-a-commit-resolved-a-namesakes-write.md) had removed it, and its successor passed without `ownAmong` in `judgeResolves`. It is back, with a commit of release 0.2.0 |
