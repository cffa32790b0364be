# Which of the old guards stay

**The problem.** [The five rules](../../docs/development/ownership.md#the-five-rules-of-recovery) were built beside the guards that they were to replace. We expected that about 1,450 lines could then go.

**What we did.** Twelve guards each got a switch, in a copy of `f5894ee6`. The stories of `copies`, `olddisks`, `takeovers` and `credentials` ran with all twelve off.
Those that failed ran again with single guards off, to find which guard each needs.

| Guard | Without it | Now |
|---|---|---|
| A re-seed waits until the witness has read of a replacement | No story fails. Rule 2 waits for the same | Deleted |
| A founding that still writes counts against two that wait | No story fails. Under rule 1 those two confirm nobody | Deleted |
| Two directories that wait need the witness | Two clusters hold a lease, with no word but a mistaken `homeport init` | `lease/confirmation.go` |
| A founding on other machines is a stranger, and one that is told so stops | Between two sites, the former East keeps its lease after a false word, even once it has reached West | `lease/stranger.go` |
| The witness serves no founding but the named one, and no move while a region waits | Two clusters hold a lease, after a restart of the witness or a false word | `witness/boot.go` |
| A directory that has moved unseen takes no new peer without a word | It gets a lease on an old word | `lease/seats.go` |
| The witness dates a word | A true word lapses in a long cut, and the region stops | `lease/word_age.go` |
| A former machine gets no share of the lease | Its shards still write nothing. But a directory that holds a lease passes for one that remembers | `lease/share.go` |
| A directory outwaits a namesake that the witness hears | No story fails. It is one clause, and credentials need the rest | Kept, as slack |
| Erasing a rival of the directory begins a history | No story fails. Between two sites only the erased replica may know of the rival, and folders of 0.1.0 may carry its mark | Kept, `replica/rival.go` |

Two files on the list were no guards, but the takeovers that `homeport recover` orders. They are now `takeover_unconfirmed.go` and `takeover_on_old_disks.go`.
A date picks a history only in `reconcile_first_release.go`, for the logs of 0.1.0. Six of the seven old models are deleted. `dates` stays, since it now checks rule 4.

**The wrong guess.** The rules assume that an operator's word is true. The guards go by addresses, which prove no death, but they only refuse, and so limit what a false word costs.
To delete them would have meant deleting assertions that there is one writer.

**A trap.** Guards hide each other. The dating of a word seemed needless while the guards that it excuses a region from were off too.

**Old formats.** The dictionaries of whole shards ended before disk format 16, and their code is deleted. `683973ad` still has it, with the `huffman` design of the compression benchmarks.
A few branches of `shard` that are as old remain, each marked "earlier release".
