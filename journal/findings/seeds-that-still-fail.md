# Seeds that still fail

On `61ca6bd4`, 3 of 1,500 fresh seeds failed. The ranges began at 150673000000, 151673000000, 152673000000, 153673000000 and 160673000000.
Each has a story, which is marked while its bug is open.

| Seed | Complaint |
|---|---|
| 160673000272 | A deleted tenant's document is shown, after rival takeovers: [bug 1190](../bugs/1190-a-losing-creation-shielded-deleted-writes.md), since fixed |
| 153673000190 | The regions' tables of namesakes stay different, after a takeover strands a rescue: [bug 1191](../bugs/1191-a-stranded-rescue-files-erased-writes-again.md), since fixed |
| 160673000208 | The cluster does not settle, on disks from before its directory moved: [bug 1195](../bugs/1195-a-directory-waits-for-seats-that-it-has-left.md). It is now a listed wait, for the start of a node |

151671100041 [has been traced](seeds-that-asked-too-much.md) to [bug 1212](../bugs/1212-a-lost-entry-holds-up-a-drain.md), which has a marked story too.

Three more failed on `af4c072f`:

| Seed | Complaint |
|---|---|
| 153677100196 | Lag is understated: [bug 1560](../bugs/1560-lag-left-out-what-former-machines-wrote.md), since fixed |
| 395 | West does not settle: [bug 1802](../bugs/1802-a-copied-node-answered-a-former-address.md), since fixed |
| 160677100106 | West's rejoin does not end: [bug 1803](../bugs/1803-a-moved-node-with-stale-settings-is-not-called.md), which has a marked story |

## Traced at the commits where they failed

Each had since taken another course. The first two pass at `b17f8949` once the fault is mended, with nothing else changed.

| Seed | At | Complaint | Cause |
|---|---|---|---|
| 1021010250 | `b17f8949` | One value of a shard stays lost | **The fault was wrong.** After old disks one node alone had a document that an add had made, and all three of its copies there were flipped. The fault took it for sound elsewhere, since an earlier version has the same tag. It now looks for the whole document |
| 1061003835 | `b17f8949` | Two values of a directory stay lost | **The fault was wrong.** They were audit records, at indexes 26 to 28, which only the ruined node's old disk had. A ruin now spares the last copy of one |
| 11000013 | `64c65d0f` | West's copy of its log ends in one more expiry than East's | The regions are read in turn, and no digest covers a log. If their ends differ, the first is now read again, and the observation is repeated if it has moved |
| 1008000002 | `92c56d7e` | Lag is understated, and 74 acknowledged writes are in no log or ledger | West had abandoned its log, East took over on a false word, and the operator kept East's side. All 78 records that West alone had were set aside. The rest had been overwritten, their tokens say `lost`, and a loss is listed, as [the promises](../../docs/reference/promises.md) say. The checker does not allow for that here, and we left it so |

Seeds 142000000237 and 142000000293 failed shortly after `2f4cc2a6`, on a tree that was not recorded. Both pass at that commit, so they could not be traced.

## Fresh seeds after that

| Seed | At | Complaint |
|---|---|---|
| 140008500015 | `c5747baa` | The checker took an expiry for the replay of a discarded delete of the same record. It no longer does |
| 2146400022 | `2ebdd7d0` | After four overlapping sets of copies at new addresses, one node of West hears no other, and the regions do not settle. It looks like bug 1803, but was not traced |

Two more did not settle on a tree shortly after `aa48970d`. In 2001100028 a copy waits for its directory, much as in 2146400022. In 10020007100015, after many false words, East waits for `homeport recover` and says so, where the simulator expected it to need no operator. Neither was traced further.

## Not traced

Seed 184192 fails at `ff4d1493`, alone of the 200 from 184000. It has two sites, lost disks and false words. East goes on from old disks, and stays fenced with `predecessor_may_run`,
where the checker expects it to settle with no operator. The run ends there, so its answers were not checked to the end.
