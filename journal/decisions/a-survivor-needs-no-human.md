# A survivor needs no human

2027-01-05

**The problem.** With East dead, two of West's twelve machines stalled for 6 s, and West never wrote again until an operator vouched for it. Two overlapping reboots did the same.
And a region whose processes restarted during a cut served nothing, and was not taken over either, because the witness still heard it. A review found these. They are now the stories in `test/stories/requests/hiccup_test.go`.

There were two causes.

- `confirm_down` could pass a running witness unseen. So a grant from the witness proved nothing to a region that had been down, and only the other region could say that it had not taken over. If that was dead, nobody could.
- Every restart of a whole region made it wait, even when [the watermark](possible-losses.md) proved that its disks were current.

## Making the witness's grant a proof

| Option | Why not, or why |
|---|---|
| A longer presence | It moves the cliff and does not remove it, and every `confirm_down` would have to wait as long |
| A witness with a disk, and terms decided by two sites of three | Any disk may be old, so a restarted witness must still read both regions before it acts. It then gets over the same outages as one with no disk |
| No `confirm_down` where there is a witness | A region and the witness can die together, and the tenants would stay down |
| **The witness records the word, or the operator stops the witness** | Chosen. A restarted witness grants nothing until it has read both regions, so a restart is a fence that any operator can set |

The witness records a word by voting, even while it holds a vote for the other region, and then grants to neither. So a vote no longer implies that the other region has none,
and only a vote that comes with a grant is an election. A losing rival may still hold leases that it gave itself, so the witness grants the winner nothing until those have run out.
The relay of concessions through the witness, four fields and the code that dated them, is gone.

**The price is a wider word.** With a witness that cannot record it, `confirm_down` alone is now refused. An operator who can reach neither the witness nor its machine must keep the dead region down until the link is back.

We modelled this before we took it. `model/words.pml` holds over 2.6 million states, and breaks without any one of its 13 rules, six of which are new.

A prototype first asked for an ordinary vote for 1.5 s, and only then put the word to the witness. One request does both: if the answer also grants, the takeover is an ordinary one.

## A restart on proved disks

| Option | Why not, or why |
|---|---|
| Such a restart is a freeze, and nothing waits | Right for the directory. But a shard that was taken over hours ago then serves its old records until its twin's first message arrives, which a story showed |
| **The shard listens for its twin for a second, and then goes on by itself** | Chosen. It costs a second in a cut, and nothing otherwise. Where there is a witness it also waits for a lease. At first it did not, and a fault test showed a deposed region serving stranded writes while nobody could reach it |

## Unproved disks always wait

A ruler on *unproved* disks used to go on by itself if the witness held its vote and it had been away for under 5 s, or the witness heard the other region. A shard whose own log held the takeover did so too.
A prototype extended that to any time away. We left that out, and kept the old exception (`dcb2889`), since removing it adds a case that needs an operator.

That was wrong. The simulator's new story of a ruler on old disks broke P1 with no operator involved, in seed 9111324 of `d803e6e`. The ruler went on from disks that lacked writes which the other region had received and shown.
It then took over again, and stranded them. A second story needs no rejoin: with East dead, West served records that it had itself overwritten.

| Option | Why not, or why |
|---|---|
| Mark a shard that went on alone, and refuse it a later takeover | It saves the writes that both regions had, but the shard still serves old records |
| **Only the other region or an operator ends the wait of unproved disks** | Chosen. The exception existed for restarts of processes, which the watermark now covers. What is left is a real power loss of a lone region, or of all three machines of one of its shards, and that now always needs a `vouch` |

## A repeat that the checker wrongly blamed

Seed 147 of `d64c9a9` failed in the story of a recorded word. West, the later of two true rivals, held the lease and repeated the answer to a write that was in force in its history. When the regions met, West gave way,
because East had [abandoned its log](../../docs/development/ownership.md#long-absences). The checker allowed such a repeat if the history was later undone by a tie or by lost disks, and did not know this third way.
It now allows it where the history declares that the earlier ruler may have abandoned its log, and only until that region acknowledges a write again.

## A mistake that we found on the way

A `vouch` used to stand in for the witness only if the witness was out of reach. But a witness that holds a vote for each region is in reach and grants nothing, so there a `vouch` did nothing. It now always lets a ruler grant its own lease, which is what the model had allowed all along.

## What still needs an operator

| Case | Why |
|---|---|
| A whole region or a whole shard loses power, and the other region is out of reach | Its disks may be old, and nobody else has its writes |
| Between two sites, a region stalls for over 5 s while the other is out of reach | It may have been truly confirmed down, and nobody can tell it |
| The survivor stalls, and the witness has died or restarted since the other region died | The other region may have come back and been given `witness_stopped`, or have told an earlier life of the witness that still runs |
| The survivor stalls after a `confirm_down` against a ruler | The witness holds both votes. It could serve the later one, but a late request from the dead region could then pass for the later. We did not find a rule that was worth its risk |
