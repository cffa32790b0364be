# An index is defined as a write is made

**The problem.** Four bugs had one cause: a definition was less than a write. It had no key ([2304](../bugs/2304-a-keyed-repeat-of-an-index-acted-again.md)), a creation's were several requests
([2305](../bugs/2305-a-refused-creation-defined-an-index.md)), and a stranded one was made again as it arrived ([2303](../bugs/2303-a-rejoin-revived-an-expiring-index.md), [2306](../bugs/2306-rival-takeovers-lost-an-index.md)).
The options below were weighed by reading. Only the chosen ones were built.

## A creation's indexes

| Option | Why not, or why |
|---|---|
| The node looks for conflicts, and then defines each | Another request can come between. It is kept for level 4 |
| One command appends an entry for each | A takeover can cut between two entries. The region that creates a tenant may not own it, and the owner could write before the indexes arrive |
| **One entry has them all, and for a new tenant it is the creation** | Chosen. The ledger's item then has them too |

## The key

A quota's key looked reusable. But an undone quota is made again, so its key is always kept. An undone definition that nobody acknowledged is not made again, and a kept key would answer its retry with a false 200.
So a stranded entry keeps its key only if it was answered without the other region. A request that changes nothing keeps its key too: otherwise its retry would undo a later deletion.

## What a survivor is asked alone

| Option | Why not, or why |
|---|---|
| Make each again as it arrives | As it was. States that were long over came into force, and a tenant that did not exist yet got nothing |
| A setting, as a quota is | Those keep one decision for each tenant and kind, in eight files of rules |
| Keep only the last word on each name | It cannot tell that a later rival's word was only the retry of an earlier one |
| **Keep each decision in a shared table, and settle a name once the ledger is complete** | Chosen. A set is the same in whichever order the regions fill it, and settling is an entry that can be retracted |

## What is left

- A survivor that lacks a request's first attempt makes its retry, as it does a commit's. If that has undone a later request, the rejoin puts it right.
- A retry is known among the last 32 to 64 decisions on its name.
