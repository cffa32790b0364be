# Only a scan condemns a replica

2027-01-10

**The problem.** In [bug 1301](../bugs/1301-a-rejoin-condemned-sound-replicas.md) the running checksums of three identical replicas parted, and two were rebuilt. The wrong count takes one line to mend.
But a mended replica then disagrees with one of 0.3.0, and the upgrade must roll. Nobody can compute what 0.3.0 will get: about one undone key in 200 gets through a full filter, and which ones depends on when that replica last started.

## Who is condemned

| Option | Why not |
|---|---|
| Mend the count, and nothing else | A rejoin during the upgrade condemns whichever release is in the minority. The next mistake in counting is again a rebuild |
| Count a deletion only if the key exists, in `change.delete` | A read for each deletion. Erasures delete what is damaged on purpose, so the checksum would depend on one replica's damage |
| A second checksum from level 4 on, and none before | Nothing is compared just when two releases apply one log. A node that goes back finds a checksum that nobody else has |
| Begin the checksum anew at each comparison | A replica that misses the scan forgets that it differed |
| **The checksum raises a doubt, and the scans decide** | Chosen |

A follower with another checksum falls silent, as before. If the scans find the same state, it adopts the other's checksum at the comparison's entry, and adds the later entries again. It logs a warning, and raises no alarm.
The scan now covers the retained entries of both logs, or a replica that differed only there would have been acquitted. The simulator still fails on the mere doubt.

The cost is that a verdict waits for the scans, where it took three heartbeats. The silence does not wait.

## Beside 0.3.0

| Who | What happens |
|---|---|
| An old follower of a new leader | It is told no checksum, since it would condemn itself by one. It is checked by `verify`, and when it is upgraded or elected |
| A new follower of an old leader | It compares as usual. After a rejoin it may be silent for one scan, and then adopts the leader's checksum |
| An old replica in a comparison | It is shown its own running checksum in a new replica's part, unless the scans differ. Then it is shown the true one, so that both releases apply the same rule |
| Going back | New replicas adopt an old one's checksum, and make a checkpoint. A new leader proposes a comparison after each undo below level 4 to learn it |
| The level rises | The command that raises it changes what is counted, on all replicas at one entry. The checksum runs on |
| Two old replicas | They can still condemn each other |

A wrong guess: always to show an old replica its own checksum. An old leader would then be outvoted by keys, while its two followers condemned themselves for differing from a leader that they had agreed with. All three would go.

## The whole state

A comparison covered five fields of the state, because replicas that ran 0.2.0 "differ somewhere in the rest". We added a check of every field to 0.2.0's own simulator, and over 120 seeds showed no difference.
So the likely source is the upgrade: each replica applies the old log again from its own checkpoint, and sets fields that 0.2.0 did not have. That gives no list of fields to leave out.

Instead the replicas take their leader's state once, at level 4 (`shard/alignment.go`). It rides with a command that the leader proposes while none is pending, so nothing stops. From then on a comparison covers all of the state,
and the running checksum takes it every few seconds. From level 4 it also takes each row that an entry has changed. Sending a snapshot to each follower would have done the same, at the cost of copying every shard twice.

## What else applying depends on

We read each use of the two Bloom filters, the tenant cache, the memo, the batch, and of whether the replica leads or proposed the command. The other lookups through a filter only spare a read that would find nothing.
The rest decide answers, statistics or when something is stored, and never what.

## Limits

- The undos are not compared, since replicas store them at different times. A wrong one shows when it is used.
- A row's `Largest` is not compared. It decides only a leader's estimates.
- While a scan cannot be read, a doubted follower stays silent, with no verdict.
