# Seeds that still fail

## From `60772399` to `eb469c9f`

5,011 fresh seeds ran on the newest commit of each moment, with last digits from 500001. Each drew its own mixture of the ranges. 33 failed: 15 of the first 1,100 and 2 of the last 1,250.

| Seeds | What the checker said | Cause |
|---|---|---|
| 152008500819 | A number was given twice | The product: [2656](../bugs/2656-a-takeover-shifted-no-number.md) |
| 20151007500414 | A page understates its lag | The product: [2651](../bugs/2651-a-pages-lag-left-out-a-damaged-tenant.md) |
| 152007500820, 152518501016 | The same | The product: [2655](../bugs/2655-a-lag-rested-on-a-losing-rivals-sighting.md). 142007502161, 140001503063 and 142018503502 have rivals too, and were not traced |
| 140501504606 | A later page was `lost` | The product: [2662](../bugs/2662-a-snapshot-told-its-reader-to-write-again.md) |
| 62001500133, 62008500169, 20012007501011, 60607501070, 20063000500286 | A needless `guard`, or ledgers that differ | The product: [1570](../bugs/1570-a-forced-write-meets-the-next-guard.md). 80007503236 says the same, and was not traced |
| 142007503909 | A conflict that nothing accounts for | Open bug [2202](../bugs/2202-an-item-is-refused-for-its-number.md) |
| 62501500316, 10007500160 | A number was given twice | The checker. The first led to [2650](../bugs/2650-a-replay-gave-a-number-that-followed-a-move.md) |
| 12500502264 | A successor's epoch is no higher | The checker took a rival's namesake for a predecessor |
| 151007502195, 151000502296 | An archive's page understates its lag | The checker did not allow for the tenant that the page names as `damaged` |
| 22508502302 | A record outlived its time | A mistake of that day in the checker, which passed over rescued items. Four more said the same before it was mended, and were not traced |
| 12001500248, 151000500478 | The survivor keeps every log | The simulator did not see that a log was abandoned, since only its older half goes. 12008500883 and 1017501112 say the same, and were not traced |
| 60008502692, 20062000501327 | The status asks for no word | The simulator asked a leader of the directory that was under 2 s old |
| 22007502566 at `21f2bb02` | A refused write was applied | **Read, and not mended.** Copies made one keyed delete in two histories. The checker seems to match the second with an earlier, refused delete of that record |
| 20007501888 at `999ed928` | An item does not say that its record was written since | **Not traced.** It has rival takeovers |

Three more failed on trees that were not kept, and are **not traced**: 1078000029 (the status understated its lag), 1077000026 (a needless `guard`) and 80007900030. The first two pass on later commits, which shows little.

## Before that

Some hundreds of fresh seeds ran beside the fixes, and two failed. Later changes of timing make both pass, so neither has a marked test.

| Seed | Fails at | What the checker says | A lead |
|---|---|---|---|
| 60001000021 | `ead88425` | A number was given twice | Traced: the checker's. Two histories wrote under one epoch, and it put a lost write of the first on the branch of the second. With the later `mayBeOfOtherHistory` the seed passes at that commit |
| 60000000060 | About `b776f41c` | A write was discarded, and a replay of it was not | Traced, and the checker's. A commit had resolved the write's item, and its stranded replay was filed later and discarded. Neither was open or made. The checker allows for that. The seed was not seen to pass with it at that commit |

## Not traced

3,220 fresh seeds ran on the product of `0f8f033e`, with last digits from 400005. Twelve failed, and none of them for a lost write. They have since been traced, as [bugs 2200 to 2203](../README.md#bugs). `make simulate SEED=` replays each.

| Seeds | What the checker says | A lead |
|---|---|---|
| 142007400608, 152608400729, 10080007402794, 110007402451, 110007403122, 142608402285, 91607401393, 151008401320 | A page of the feed understates its lag | A node's calendar was wrong or stepped in each, and a cursor carries times from node to node |
| 92017401313 | The same | No calendar was wrong. It has a past, moves and an ordered failover |
| 10083018402476 | The ledgers differ: one item's `conflict` is `written` in East and `key` in West. All else of it is equal | An upgrade of an old cluster. It may be an idempotency key that has expired in only one region |
| 92001400271 | An item is refused for its number, which nothing else can have | It had rival takeovers and a lost disk, which the refusal names |
| 10132007401466 | Both regions waited for `homeport recover`, though the checker expected no operator | An upgrade, with full disks |

## The search before

It ran 3,830 fresh seeds. 24 failed, or one in 160: eleven for a bug of the product, and thirteen for one of the checker or the simulator.
None lost a write. All 24 were traced and mended. The rate did not clearly fall, so expect more.

| Commit | Seeds | `TestSmallDisks` | Under load | Failed |
|---|---|---|---|---|
| `09e76b8f` | 1,870 | 50 | 14 | 15 |
| `137363af` | 335 | 10 | 4 | 2 |
| `e793ad50` | 845 | 25 | 4 | 5 |
| `41747cc5` | 145 | 0 | 0 | 1 |
| `29dd8a7a` | 265 | 10 | 4 | 1 |
| `ce91dc63` | 135 | 5 | 0 | 0 |
| `46bdea5b` | 100 | 5 | 4 | 0 |

Each five seeds drew their own mixture of [the ranges](../../docs/development/testing.md#the-simulator). Their last digits began at 310000, 330000, 340000 and 350000, or 500,000 above those.

## What stays

| Seed | At | Cause |
|---|---|---|
| 2000000010 | `8634712e` | [Bug 2102](../bugs/2102-a-replaced-replica-files-an-uncommitted-write.md), which has a marked story. A needless item comes to the ledger |
| 151671100041 | Before `61ca6bd4` | [Bug 1212](../bugs/1212-a-lost-entry-holds-up-a-drain.md), which has a marked story. A drain waits |
| 6 of `make simulate-load` | `ba4d4d5d` | The model. A simulated machine has one core, and a backlog's batch of 855 entries holds it for 1.3 s. Heartbeats wait, so the region changed leaders for 14 s, and a read was missed. A real node applies a hundred times faster, and off its loop. Half of eight such runs still change leaders at `09e76b8f`, and none fails |

Seeds 142000000237 and 142000000293 failed on a tree that was not recorded, and could not be traced.

## Bugs of the product

Each has a test that failed before its fix.

| Seeds | Bug |
|---|---|
| 10073010310055 | [2100](../bugs/2100-a-check-passed-on-another-document.md): before an upgrade was finished, a replay passed a check that it should have failed |
| 130601810743, 112000810897, 81146811231, 150001811379 | [2101](../bugs/2101-a-page-understated-its-lag-before-a-takeover.md): the feed understated its lag |
| 10033011311707 | [2104](../bugs/2104-an-item-called-a-record-absent.md): a closed item gave a wrong `before` |
| 100508812971 | [2107](../bugs/2107-a-purge-was-not-repeated.md): a deletion said `purged` too soon |
| 44018330050 | [2105](../bugs/2105-a-founder-kept-its-own-voters.md): a replica had the wrong voters |
| 10191000312045 | [2106](../bugs/2106-a-drain-cost-the-lease-that-the-other-region-needed.md): both regions stopped |
| 311237 of `TestSmallDisks` | [2103](../bugs/2103-a-full-follower-waited-for-room-for-the-log.md): a follower stayed behind |
| 160677100106, 2001100028, 10073501311721, and 2146400022 at `2ebdd7d0` | [1803](../bugs/1803-a-moved-node-with-stale-settings-is-not-called.md): a moved node stayed silent. Each passes with a fix that acts only after its last fault, so timing is not the reason |

## Faults of the checker or the simulator

[Checks that became looser](checks-that-became-looser.md#from-the-last-fresh-seeds) has each new rule. Those with a commit were tried on that commit, with nothing else changed.

| Seeds | What happened |
|---|---|
| 3601310025 | Copies took a region's place, and an operator kept their side of the fork. Writes that the other region had shown went to the ledger, as `recover --keep` says |
| 1008000002 at `92c56d7e` | The side of a fork that was given up had abandoned its log, so only its records were filed |
| 70000311067 | A later rival gave way to an abandoned log, and its writes were filed under the earlier term |
| 230018311504, and 508000001 at `8634712e` | Rivals each created a tenant, so an item was rightly refused for its number |
| 50007310509, and 150008000022 at `e0d4d07d` | Rivals stranded a tenant's creation, whose replay has no indexes. The guide says so |
| 10143001310475, 310008810554, 3008310938 | The checker put a lost write after another history's, which had the same number and was not replayed |
| 150508313177 | The checker saw a gap in a sequence, having dropped the request of the write that took that number |
| 10122508312803 | The checker took an upgrade for finished, since nobody had lately asked for a status |
| 10020007100015, 62000330124, 2007312512 | On the standing word, a rebooted voter went on without one that it could not reach. That needs an operator, and the simulator sent none |
| 184192 | The same, after a word for the disks that came 7 ms after a paused machine had woken |
| 2600330173 | The operator vouched for the disks while they hung. A running node with a later write was left out, and the lag did not count that write. With the check of lag off, every other check passes |
| 32010312787 | A torn write never struck. The fault could not find a segment of the Raft log that had been used again, so **no earlier run had torn one** |

## Earlier

| Seeds | Cause |
|---|---|
| 160673000272, 153673000190, 160673000208 | Bugs [1190](../bugs/1190-a-losing-creation-shielded-deleted-writes.md), [1191](../bugs/1191-a-stranded-rescue-files-erased-writes-again.md) and [1195](../bugs/1195-a-directory-waits-for-seats-that-it-has-left.md). They were 3 of 1,500 on `61ca6bd4` |
| 153677100196, 395 | Bugs [1560](../bugs/1560-lag-left-out-what-former-machines-wrote.md) and [1802](../bugs/1802-a-copied-node-answered-a-former-address.md) |
| 1021010250 at `b17f8949` | The fault was wrong. It flipped the last copies of a document that an add had made, since an earlier version had the same tag |
| 1061003835 at `b17f8949` | The fault was wrong. It ruined the last copy of two audit records |
| 11000013 at `64c65d0f` | The regions are read in turn, and a log grew by an expiry between the two. The first is now read again if their ends differ |
| 140008500015 at `c5747baa` | The checker took an expiry for the replay of a discarded delete of the same record |
