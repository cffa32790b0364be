# Loose ends of the lease

Doubts about the lease and the witness, and what came of each.

## What a region cannot know of a second founding

These are the limits of [the rules on foundings](../bugs/26-a-region-was-founded-twice.md). The second is listed there as open, with a test. The others are only argued.

**A second founding that is vouched for.** `vouch region` says that the region's disks are current, which is false while an earlier founding runs. Between two sites the second founding then grants its own lease, whatever West does.
It sees just what it would if the earlier machines were gone, where the word is true and must be obeyed. Its status warns against the word beforehand, and has an alarm while it rests on it.

**A second cluster.** Take three runs between two sites, all of which begin with the same cluster at some moment:

1. Both regions lose power at that moment, and start again. They must go on by themselves.
2. East moves to new machines, and its former ones are switched off. Later the link is cut. East must go on writing.
3. As 2. During the cut, East's former machines and West start on copies of their disks from that moment, out of the new machines' reach.

The machines that start have the same disks and get the same messages in 3 as in 1. The new machines have the same in 3 as in 2. So both write in 3. The same goes for empty disks in both regions, with a new cluster as the first run. No narrower rule escapes that:

- Whatever the former machines or West record of the move, the copies are from before it. A mark that is made in advance can be preceded too. The watermark in a machine's memory is gone after a reboot.
- Whatever a drain waits to see, such as the former machines' disks being erased, says nothing of copies.
- A region that has ever moved could stop in every cut. That gives up 2, for good. A word that no copies exist could lift it, but is the same promise that the runbook asks for now.

A witness that has heard of the move and has run since does tell 3 from 1, and is asked. One that has restarted, and does not hear the moved machines, is as it would be if all three sites had lost power.
Nor can those machines be made to stop whenever they miss the witness. In 2 they may be a survivor on the true word that West and the witness are down. Or both regions have moved, and only the witness has died, which must stop nobody.
A survivor that has moved and took over by a *vote* could be made to stop without the witness. It would then need a word, which brings the case back.

**An earlier boot of the witness** that answers after it was replaced knows nothing of later moves. But it then runs beside its successor, at one address, and is heard only by machines on old or empty disks. That is a copy of the witness, and so the case above:
West sees just what it would if East had never moved and had lost its disks. The survivor has the same alarm.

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
The very first answer could mislead too: that is [bug 119](../bugs/119-an-earlier-restart-passed-for-the-listing-of-a-fork.md).
