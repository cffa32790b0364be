# A directory behind its shards

2027-01-05

> Partly superseded by [A shard checks the count](a-shard-checks-the-count.md): each shard now checks the count of takeovers itself.

A region's directory decides a takeover and gives it a term. Each shard then carries it out, but only if that term is above its own.

## The problem

Simulator seed 1020007423 left a dead region's tenants with no writer. After rival takeovers, West's shards had rejoined under East's term 3. East then lost
all its disks, before West's directory had heard of that term. So the cluster came to rest with both directories in term 2 and every shard in term 3.
When West later died, East's directory chose term 3, and its shards ignored the takeover.

The directory did allow for this: before a takeover it surveyed the shards for their highest term. But a survey hears only shards that have a leader, and
its result was kept in the memory of one node. In this run East had just restarted, and no shard had a leader yet.

**The same fault could give a wrong answer.** A region whose lease has lapsed leaves out the term in which the other may have taken over, so that it writes nothing until
it has raised its epochs. Counted from a term that is too low, it left out the wrong one. In our story West wrote a tenant under epoch 6 and died. East was truly told so, and wrote it under epoch 5.
No seed had shown this. We found it by asking what else is counted from the directory's term.

## The options

| Option | Result |
|---|---|
| The shard takes over anyway, in a later round of its own term | Rejected by argument. The deposed region's nodes are fenced by the directory's term, so one that slept between a commit and its answer could acknowledge a stranded write |
| The directory waits for a survey of every shard | Rejected by argument. One shard without a leader would hold up the takeover of all the others |
| The ruler takes over again, in a higher term, when it finds a shard that ignored it | It gave the tenants a writer, and the epoch still fell from 6 to 5 |
| The shards report their term all the time, and the charter keeps it | It mends the seed's story and the epoch. It cannot help a shard whose term rises after the decision |

We first guessed that the third option covered the whole class, and only the story of the epoch showed that it did not. We kept the last two.

The charter is written only when a shard is ahead of the reign, so an ordinary run pays for one number in a message that was sent anyway. Each directory also copies it from the other's asks.

The third option is for two more ways of having no writer, which we found on the way. A ruler's shards rejoin under a rival that dies before the directories meet. Or a ruler comes back from old disks,
surrenders its shards, and the other region dies before it is reinstated. In both the region already ruled, so even an operator's order changed nothing.
The ruler must hold its lease, and the other region must be silent for as long as for any takeover. Otherwise the loser of two live rivals could outbid the winner just as they met.

The stories are in `test/stories/takeovers/terms_test.go`, and each failed first.

## What is left

- A term that no charter has recorded yet is still unknown while its shards have no leader. It takes a shard's leader well under a second to report it.
  An epoch could then still fall, so [each shard now checks the count](a-shard-checks-the-count.md), and the reports only save a second takeover.
- If rivals' shards can talk while their directories cannot, each could take over again in turn until the directories met. That was [bug 79](../bugs/79-rivals-took-over-in-turn.md).
- `model/terms.pml` checks these rules, on true words only.
