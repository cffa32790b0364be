# Stories at the shipped level

2027-01-10

Since [safe writes](../decisions/safe-writes.md), 100 stories ran only at level 3. A cut set them up, and from level 4 a cut refuses creations and quotas. An operator's takeover still strands both, so that code shipped with two stories.

`InEachWay` in `test/stories/ways.go` now tells a story three times: by a cut at level 3, and at the newest level by a rival takeover and by a takeover on old disks.

| Stories | Also run at the newest level |
|---|---|
| 79 | In both ways |
| 4 | On old disks only. A survivor refuses a keyed deletion of a tenant that it has created, and an East that stays up would make a rival's word false |
| 3 | With a rival only. On old disks East's side wins, since its log is trimmed, or the damage needs `homeport recover` |
| 5 | With a creation that the link's failure leaves unacknowledged |
| 9 | Not at all. Four are about replays before an upgrade, and two already have a twin at the newest level. Three need a creation or a quota that a cut lets through |

They found three bugs: [2630](../bugs/2630-a-retried-quota-undoes-a-later-one.md), which is open and marks seven stories, [2631](../bugs/2631-a-deleted-tenants-quota-came-back.md) and [2632](../bugs/2632-a-purged-key-stayed-as-a-pages-bound.md).

## What differs between the ways

The assertions are the same, with these exceptions.

| Story | At the newest level |
|---|---|
| `TestARaisePastAnImportIsNotTakenForEpochBumps` | The bump is the small one, since the order has made the first |
| `TestATenantWhoseCreationAndDeletionWereStrandedIsListedAsDeleted` | The epoch is read from the tenant's token, and is not 1 |
| `TestATenantWhoseCreationWasReplayedIsFound` | The new tenant takes no write before its repeat |
| `TestALostQuotaReplacesOneThatItsTakeoverHadCutOff` | With a rival, the cases in which East stays up are left out. One of them fails: West's word is false, and it then loses its disks. When one returns, its quota replaces a later one, since its generation is higher. `promises.md` lists that epochs fall then |

At every level, `TestARepeatSparesATenantThatARivalCreatedBeforeItsTakeover` writes its record after the takeover, and not before. `TestAReplayedCreationPassesTheTermsThatALoserLeftOut` no longer writes before it.
