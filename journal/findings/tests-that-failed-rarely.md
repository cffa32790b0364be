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
| `TestADeposedRegionTakesOverOnAnOperatorsWord` | A `vouch region` came 0.2 s after the nodes started, and 0.5 s before their shards had leaders. The shards did not use it, and waited with `takeover_held_back`. Probably the mirror's `opened` had passed the word's time | Not mended. Giving a second word in the test would hide it |
| The three that cut the link in the middle of a move | They must hit a window of 35 ms, and missed it for 90 s | Not mended |

## Where the checks are weaker than they should be

A second reader went through the tests that changed between `683973ad` and `69f77db3`. These remain.

- `test/history/final.go`: once any tenant is deleted, the ledger may have any number of items fewer than the takeovers count.
- `test/history/logs.go`: an entry that was seen erased may later have any contents.
- `test/simulation/lag.go`: a write that was first sent before a loss of disks is excused, even if it was applied after.
- The story of a slow drain has a new model of the link. With the old one it refuses 59 reads from `87e0211c` on. The likely cause is larger heartbeats.
- `lease/stranger.go` and `lease/seats.go` have outlived their models.

One rule seems too strict. Seed 6112 fails on `39fb5e4f`, where East repeats the answers of writes that are then in force, and that a false word later strands.
