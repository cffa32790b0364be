# Loose ends of the lease

Doubts about the lease and the witness, and what came of each.

## What a region cannot know of a second founding

These are the limits of [the rules on foundings](../bugs/26-a-region-was-founded-twice.md). The second is listed there as open, with a test. The others are only argued.

**A second founding that is vouched for.** `vouch region` says that the region's disks are current, which is false while an earlier founding runs. Between two sites the second founding then grants its own lease, whatever West does.
It sees just what it would if the earlier machines were gone, where the word is true and must be obeyed. Its status warns against the word beforehand, and has an alarm while it rests on it.

**A second cluster.** East has moved to new machines and grants its own lease, out of everyone's reach. Its former machines start on copies of their disks from before the move, and so do West's.
Those six machines are then exactly as they would be after a power loss in both regions, from which a cluster must recover by itself. The same goes for empty disks in both regions, which is how a new cluster starts.
No message distinguishes the runs, so only an operator's word for every such start could. After old disks, both regions list a possible loss. A witness that hears both Easts does distinguish them, and the second then waits.

**What the witness says of seats** is as good as its memory. It could mislead a region on old disks in two ways, if the other region is a survivor that has moved and been founded again as well:
an earlier boot of the witness answers after it was replaced, or the survivor first tells the witness of its move between the witness's answer and its reading of the replacement.

## A witness that restarts while a region is dead

If that comes before the takeover, the living region stops writing even its own tenants, until `failover --confirm-down --witness-stopped`. A witness that remembers nothing cannot do better:

1. East is dead. The witness restarts, and hears only West.
2. East is alive. An operator ordered a takeover there, and the witness voted for it. East was then cut off from both, and grants its own lease. The witness restarts, and hears only West.

West and the new boot see the same in both runs, and a lease for West gives two writers in the second.

The witness could keep its vote in its machine's memory, as nodes keep their watermark. That would cover a restart of the process, though not of the machine. It was not built, because
restarting the witness is the fence that `--witness-stopped` rests on. An operator who restarts it as the runbook says would give a word that had been true, and is now false. So this stays as two faults at once, which cost time and no answer.

## Whether any restart ID lists the fork of a replica that has moved away

Such a replica asks its leader to list a possible loss, and stays until the leader's last restart ID changes (`forkIsListed` in `replica/rival.go`). The doubt was that a Restart which lists nothing could end that wait.
It cannot: only a Restart that lists a loss leaves an ID.

But any *different* ID ended the wait, even an earlier one or another history's, as a leader that has been replaced may report. Now only an ID that follows the one in the request does.
`TestOnlyALaterRestartIDListsTheForkOfAReplicaThatHasMovedAway` shows that on reports alone; no story of a cluster has reached it.
If the very first answer is from a leader that slept through the last Restart, that Restart still passes for the one that was asked for. It did list a loss, and the replica's writes go to the ledger in any case.
