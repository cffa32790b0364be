# A shard checks the count

2027-01-05

A region that takes over on an operator's word, after its own lease has lapsed, leaves out the terms in which the other region may have taken over. Each shard raises
its epochs once for every term between its own and the new one. That is enough only if the directory counted from the shard's term, which [the shards report](a-directory-behind-its-shards.md).

## The problem

A shard without a leader reports nothing. `model/terms.pml` found a run in which an epoch then falls on a true word, and at first we excused it:

1. East takes over, and both regions' shards go through that term while West's directory hears nothing of it. East's directory then loses its disks, and the witness never knew or has restarted.
2. No report of that term reaches East's new directory, from either region.
3. West, which does know the term, takes over, writes, and dies. An operator confirms that, and East counts from a term that is too low.

No seed had shown it, but two stories in `test/stories/takeovers/terms_test.go` do. In one, East chose the forgotten term again, so its shards saw nothing to do: West had written under epoch 6, and East wrote under 5.
In the other, East's shards were in one of the terms that it left out, so they raised their epochs too little: from West's 8 to 7.

## The options

We built only the last. The others were rejected by argument.

| Option | Why not, or why |
|---|---|
| Refuse the order until every shard has reported | One shard without a leader would keep all the others from a takeover |
| A shard rejoins only under a term that its directory has recorded | Every rejoin would wait for the directory, and the run returns if both directories lose their disks |
| Each doubt raises the term by a large step, as it raises epochs | Every takeover after a power loss would then raise the survivor's own tenants |
| A takeover leaves out a large step of terms if some shard has not reported | The other region cannot know that it did. If that is the next to take over on a word, its epochs fall by the whole step, and this needs no lost disk |
| A shard raises its epochs by the terms that were left out, whatever its own term | The epochs are right, but the term may still be below the earlier rival's, which then wins when the regions meet |
| **A shard refuses a takeover that was counted from below its term, and the ruler takes over again** | Chosen. The shard has the one fact that is missing, and taking over again was already there. A takeover that was counted rightly has the same term and epochs as before |

A shard whose term equals the new one cannot tell by the number whether it has carried out this takeover or a forgotten one. So a takeover has an ID, which is its term plus the random number
that the directory draws whenever it may have forgotten anything. Under a takeover that left out terms, a shard acknowledges nothing until it has recorded that ID. `lease/skip.go` has both checks.

The model now holds with no excuse, and breaks without either check (`model/check terms`).

## What we got wrong

Our first run of the mended model still failed. A ruler that takes over again leaves out its terms twice, and a later rival that left out only one term tied with it. The fault was the model's: a region that was down when the
other was given a word is absent, and the code then had it leave out three. The model now does too, and three is the least that it needs.

We had also believed that the shards' reports were needed for safety. The model holds without any one of the three rules about them, so it no longer lists those. We kept the reports, since they make a second takeover rare.

## The price

- When a shard refuses, the whole region writes nothing for another 5.25 s, and its epochs rise twice. Besides the run above, this happens if a shard rejoins under a live rival during the wait that follows a false word.
- The model has one shard a region and no moves. So it did not show that three terms are too few for a rival whose shards took over twice and that also had a move in flight; see below.

## What a review found

Each of these is now a story in `test/stories/takeovers/terms_test.go`, but for the last, which is in `forgotten_test.go`.

| The attack | What happened | What we did |
|---|---|---|
| Both rivals create a tenant of one name, or the winner replays the loser's creation | The earlier wrote under epoch 4 and the later under 3. A new tenant began above two epochs for each takeover, but nothing for the terms that were left out | Mended: those terms count too |
| Both rivals had been down | An epoch fell from 6 to 5, or from 7 to 6, until they met. Every write of the loser reached the ledger. [No design avoids it](what-no-design-can-do.md#what-stands), but no alarm spoke of it | An alarm |
| A shard takes over twice, with a move in flight | An epoch fell from 9 to 8 until they met. It takes a forgotten takeover that only some shards went through | Mended: a region that had been down leaves out a hundred terms |
| A ruler is taken over while it is down, and the other region then dies | A failover is answered `done` and changes nothing. A `vouch`, which is false, took an epoch from 6 to 1 | The alarm names the safe way out, and it is a known defect |
| A tenant is lost with its takeover and its region's disks, and is created again | Its epoch fell from 10 to 3, since only existing tenants were raised for a doubt | Mended: a new tenant begins above every doubt |

By our arithmetic a fourth term would cover the third story, but not its kind. A shard's raise grows with the distance between its own term and the highest of any shard, and one rival may know of a higher one than the other does.
No fixed number is enough in theory, so at first we added none. But each step of that distance takes a takeover that was forgotten with a region's disks, and terms cost nothing, so a region that had been down now leaves out a hundred.
The objection in the table above does not apply here: after a true word the other region had been down too, and leaves out as many if it is the next to take over.
