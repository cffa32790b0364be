# Tests that failed rarely

CI twice failed on a commit that had passed it, each time in one test on real processes. So we repeated those tests on crowded cores, and traced each failure from its history.

| Test | Cause | Mended in |
|---|---|---|
| `TestOneCommandRecoversFromTheDeathOfTheSurvivor` | It makes rival takeovers, and did not tell the checker. That mattered only if East's last write had not crossed the link | The test |
| `TestVouchingForOldDisksDuringACut` | Its false word repeats a `seq`, as documented. It passed only while both writes fell within 5 s | The checker |
| `TestAShardThatDoesNotFitTwiceIsSent` | Reading the log back took longer than the log was kept | The test |
| `TestRescheduling` | `homeport recover` asked its one question from incomplete statuses (bug 320) | The command |
| The same | It slept through a takeover, and did not wait for it | The test |
| `TestStrangersWhoStallMakeRoomAndSilentOnesNeedNone` | [An interrupted poll](../bugs/367-an-interrupted-poll-let-silent-callers-in.md) | The node |
| `TestADeposedRegionTakesOverOnAnOperatorsWord` | A `vouch region` came 0.2 s after the nodes started, and 0.5 s before their shards had leaders. An election could void such a word, and so could a second Restart from one power loss ([bug 390](../bugs/390-an-accepted-vouch-was-ignored.md)) | The node |
| `TestTheWholeStory`, `TestOldDisksRaiseAnAlarmThatAnOperatorClears` | They demanded an overview with no concern, and CI's had one that its output did not name. Just these two fail so, every time, if under a tenth of the machine's disk is free: the console then rightly calls the nodes short of disk | The tests, which then demand that concern and no other |
| `TestAttacks/questions_for_every_shard` | The remains of an earlier attack shrank the flooding token's share, and [one list was taken for a flood](../bugs/1230-one-list-was-taken-for-a-flood.md) | The node |
| The three that cut the link in the middle of a move | They must hit a window of 35 ms, and missed it for 90 s. One did so again at a load of 200 on 32 cores | Not mended |
| `TestBuyersGoThroughGatewaysAndATakeover` | Some read must find a deleted record within its first 2 s. At that load, the median write took 1.7 s | Not mended |

## Rules that were wrong

| Shown by | The mistake | The rule now |
|---|---|---|
| Seed 6112, on `39fb5e4f` | East repeated the answers of writes that were in force, and that a false word later stranded. The checker held the epoch of a rival that had already lost against them | An epoch does not end a write whose own line has gone on above it |
| Reading | Lag was excused for any write that was first sent before a loss of disks | Only if its region no longer has it |
| Seed 3041000489, on `25bedfdd` | The witness voted for a directory that had just lost its disks. Nobody can tell that it did not take over, so rule 2 waits, but the simulator gave no word | A vote that the witness holds may call for a word |
| Seed 3041001437, on `25bedfdd` | A former machine's return began a history, between two sites. The region's lease ran on, so it passed for recovered, and the operator left | Nothing has recovered while a directory waits |
| A run with a copy and drains | With `vouch-after`, one empty disk and one reboot list no loss. The former disk returned, and an unanswered write that only it had was filed, as a false word would need | Such an item is allowed after that fault |
| A run with a pause and a reboot | With `vouch-after`, the directory went on without the paused machine, in a new history. Between two sites that waits, but the simulator gave no word | A reboot beside a missing machine may call for one |
| A run with two false words | East took over on a false order, whose date gave its epochs, and then lost its disks. West had never stopped, so it added one generation, and epochs fell. Nothing that was left knew the date | That is a limit, and the promises now say so. Only epochs that such a date gave are excused |
| Seed 1061003835, on `b8802fa2` | After old disks, one node had the only copy of four records, and the simulator ruined it. They were refused, as documented, so the run never came to rest | An application deletes a refused record, but only if no other disk had it when it was hit |

## Where the checks are weaker than they should be

A second reader went through the tests, checkers and mutants that changed between `25bedfdd` and `9aff209c`. No test was deleted, and no new excuse lets an
acknowledged write go missing. An entry that was seen erased must now stay so, and the ledger may lack only the writes that the logs show as erased.
These excuses are wider than their reasons.

| Where | It also excuses | That could hide |
|---|---|---|
| `simulation/last_copies.go` | A refused record of which any version was a last copy. It is deleted at the first refusal | A repair that is slow, or misses a later version |
| `history/erased.go` | As many missing items as a deleted name had commits, for each takeover, once its logs were trimmed or salvaged, or any disks lost | A wrong count of another tenant's stranded writes |
| `history/allowances.go` | Any unanswered write in the ledger, of either region, that was sent before `presumed_gone` ended | An item filed needlessly |
| `history/deletions.go` | A repeated DELETE that takes another tenant after any loss of disks, or at either region during a false word | [Bug 366](../bugs/366-a-repeat-in-the-other-region-deletes-the-next-tenant.md) beyond its stated limit |

`leaptOnAFalseWord` in `history/fencing.go` is narrow, but what it excuses is a real fall of epochs.

No test noticed [bug 470](../bugs/470-a-voter-gave-way-to-a-leader-that-had-only-been-paused.md), which needs only a pause and two kills. The test of that rule
made up its reports, so none was stale. And a kept seed runs twice, the second time without its standing word, while `-seed` replays only the first.

Two findings of the reading before, from `683973ad` to `69f77db3`, were not looked at again.

- The story of a slow drain has a new model of the link. With the old one it refused 59 reads from `87e0211c` on. The likely cause is larger heartbeats.
- `lease/stranger.go` and `lease/seats.go` have outlived their models.
