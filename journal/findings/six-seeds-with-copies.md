# Six seeds with copies

These failed on the branch of splitting, whose timing differs, so they are not kept seeds. No split had a part in a cause.
Each complaint below was the checker's, and ended when the change below was made on that branch. One seed also showed
[bug 398](../bugs/398-two-regions-lapses-had-one-id.md). `TestAnAllowanceNeedsEachOfItsConditions` keeps the four allowances narrow.

| Seed | The complaint | What happened | The checker now |
|---|---|---|---|
| 3075002058 | A refused write was applied | It was another client's delete of the same key, 18 s earlier. That was proposed in two histories of West. The one that acknowledged it was given up, and its entry was filed as superseded. The checker blamed the last request with that content | Lets a first proposal survive if the second is filed as superseded, its writer went back to old disks, and the other region was given up |
| 3075001709, 153674000054 | A token was wrongly called stranded | Every such answer said `provisional`. An operator then gave up that region for the other's former disks. The simulator noted no rivals, since it looks only at the directories | Lets a provisional answer be overruled if its region is given up afterwards |
| 3075004028 | A `both` write is in the ledger | West's copies had it, and were lost. The operator ran `recover --keep west` on the originals, which never had it | Allows that if the kept region had lost disks, and the write is filed |
| 3075001237 | The regions list different losses | A new leader listed one between the two readings, and no digest covers losses | Reads East's list again if they differ, and starts over if that has changed |
| 3074001978 | 211 of East's writes are missing, and West's lag ignores them | Empty disks were let to take over from East, which had trimmed its log. All 50 of East's records were filed, and 11 of its 14 deletes. West, being empty, had nothing for the other three to delete | Allows that if a re-seed lists the loss, the token says `lost`, and every put that nothing replaced is filed. Such a write no longer counts as lag |

## Five more, on main

In 3044001634 West seemed to acknowledge writes 23 s after the takeover that stranded them. But West had since taken over on old disks, and East was down.
East returned with writes that it had trimmed, so West gave way. Its writes continued a stranded branch, and were filed under East's earlier term.
The simulator now allows that, if the shard gave way only after its answer.

3044002590 was like 3075001709. In 3044002094 both regions rightly waited, and the simulator sent no operator. East had lost its disks. One machine of West
had rebooted while parted from another, and the standing word let it go on in a new history. So `vouch-after` can turn that small fault into a wait for `homeport recover`.

1044000380 was the lag of 3074001978 again, after a false `vouch region` for old disks. Of 78 writes, 34 were filed, and the rest had no put left.
3044004767 is [bug 482](../bugs/482-one-region-lists-a-loss-of-the-others-copies.md).

## What is left

- **A region that is given up cannot file a write that it had both trimmed and overwritten.** Nothing is left of it. The token says `lost`, though that region kept its disks.
  It also says so for the writes that are filed, since those have an unknown outcome and no token.
- **Whether an open loss covers a lapse is judged by two nodes' calendars** (`LossOfLapse`). In 3075001237 one was weeks behind, so the next leader listed a needless loss.
  The opposite error hid a real loss behind a cleared one: bugs [480](../bugs/480-a-loss-dated-ahead-hid-a-later-one.md) and [481](../bugs/481-a-lapse-dated-behind-is-not-listed.md).

3044002590 later failed in another way. East took over on former disks, and answered a repeat from those records before its first new write. The checker knew that an epoch had begun only from such a write. It now also goes by the dated order (`recoveredAbove`).
