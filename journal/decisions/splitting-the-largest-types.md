# Splitting the largest types

2027-01-05

`router.Router` and `shard.change` had over a hundred methods each, and any method could reach any field. To learn what could
touch the ledger, or who could answer a request, one had to read the whole package.

## The router

Its methods went to sixteen parts, of which the largest has 19. Each part has its own state, and a field for each collaborator
that it uses. None points back at `Router`, which keeps the ways in and connects the parts once, in `New`.

The parts that serve a job do call each other in a circle: the dispatcher hands a step to the writer, and the writer has the
dispatcher answer the job or hold it. That is how a retry works, and an interface between them would only hide it.

## The application of commands

Here the calls turned out to have no circle, once storing the ledger was told apart from deciding its items. So the twelve parts
of `applier` stand in one order, and each calls only those before it. The largest is the ledger, with 29 methods.

A `change` lasts for one batch, and the parts need it. We weighed three ways to give it to them, and built only the last.

| Way | Why, or why not |
|---|---|
| Make the parts anew with each change | Every batch would pay for connecting them |
| Keep one change, reuse it, and have the parts point at it | `Applied` still reads a change while it calls back the proposers, so its lifetime would become a rule to remember |
| Connect the parts when the shard is loaded, and pass the change as an argument | One more argument to each call, and no more allocation |

We first gave the idempotency records a part of their own. They went back to `change`, because a verdict on a stranded write
needs them together with the tenants' rows, through the interface that readers also implement.

## A Raft replica

`replica.Group` had some 280 methods. It keeps 37: the exported ones, the ways in from the host, and starting and stopping Raft.
The others went to fourteen parts, of which the largest has 29, each with the fields that it chiefly writes.

This split is weaker than the other two. Nearly every part needs the log, the Raft node and the role, and the node is replaced
whenever Raft restarts, so each part embeds the `Group` and could still reach any other. What we gain is that it must name the
other to do so: a search for `.holder.` finds all that depends on a replica's being held. The parts lie inside the `Group`, so
they cost no allocation, and one more pointer to follow.

## How we know that nothing changed

The simulator's trace hashes were the same before and after, on 60 seeds, 20 of them with damaged disks, and for the replica
on 50, half of them with damaged disks. Speed was not measured.
