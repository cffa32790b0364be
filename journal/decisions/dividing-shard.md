# Dividing package shard

**The problem.** `internal/core/shard` was one package of 150 files and 20,000 lines, nearly all in one cycle of references. A line
could not tell whether it ran on the loop, on the worker or in a reader, or what it might touch there.

## Options

| Cut | What came of it |
|---|---|
| By feature: ledger, handovers, purge | Not tried. A review had counted that the ledger's files need 173 outside names and offer 102, since their functions are methods of four shared types |
| By those four types | Chosen. Their calls already ran one way |
| A facade in `shard`, with an alias for every name that other packages use | Dropped: about 40 names, each declared twice. Only `Result` has one |
| A package for what only finishes earlier releases' data | Most of that is a condition inside a method. The two mechanisms that stand alone are in `earlier_releases.go` of three packages |

| Package | Lines of declarations | Names newly exported, about |
|---|--:|--:|
| `cache` | 600 | 100 |
| `rules` | 2,400 | 200 |
| `apply` | 7,400 | 170 |
| `reads` | 3,100 | 40 |
| `shard` | 1,700 | 0 |

## How

Two things stood in the way, and one commit removed them inside the flat package:

- **Every layer pointed at `Shard`.** It is now three embedded parts. `cache.Shared` has only fields that never change or are atomic, so the
  compiler keeps the worker and the readers from the loop's state.
- **A verdict went through the table of kinds,** whose methods take a change. The two kinds of item now have their rules apart.

A program on `go/types` did the rest, and was thrown away. It pinned a dozen types to packages, put every other declaration with the lowest of its users,
exported what crossed a boundary, and carried along comments, links and the planted bugs' texts. It also reported each name that an export would make
shadow another. There were three: `source`, `memo` and `readable`. `c.Source` now means the rules' source, and `Keyspace()` gives the one beneath.

**The check.** 200 seeds of 14 kinds gave the same trace of every message and answer before and after. That was on a base a few commits older than the one that
the move was finally made from. Every planted bug in these packages was compiled; five needed another wording, mostly for an import that they left unused.
They were not all run again.

## A newcomer's test of the layout

A model newcomer was given three changes and chose three more, in other parts. It wrote down where each belonged, from names and package comments alone,
and then made it far enough to compile. None was run or kept.

| Change | Guess | Result |
|---|---|---|
| Refuse a key that ends in a space | `api/validate/keys.go` | Right. `validKey` also judges sequences' names |
| Double the pause between rounds of repair | `replica/repair/progress.go` | Right. The package's comment names the file |
| Count expired records in `/metrics` | `apply/kind_expiry.go`, and `node/gauges.go` | Wrong, and right. The first is about idempotency keys, and records are in `indexes_expiry.go`. The count also passes through `Change`, `Shard` and `core.Vitals`: six files in all |
| Double the Go client's default deadline | `client/call.go` | Wrong. It is used there, but set in `limits/timeouts.go`, whose package's comment spoke only of nodes |
| Halve a batch between the regions | `mirror/send.go` | Right |
| Filter `node list` by zone | `cli/admin/node_members.go` | Right |

So four of six were right, with one reader who chose half of the questions. Both misses took a search, and the comments that misled are mended. Two names still mislead:

- *Expiry* is of records in `mirror/expiry.go` and `reads/expiry.go`, of idempotency keys in `apply/kind_expiry.go`, and of requests in `router/expiry.go` and `client/expiry.go`.
- `mirror` proposes all of a leader's upkeep, even the expiry of records and the building of indexes. Nobody would look for those in the link between the regions.

## What is not as good as it should be

- `apply` is still large, and a third of it is the ledger. Its parts share `Change`, so a further cut needs a redesign.
- Readers rehearse replays, so `reads` imports `apply`, and a `Change`'s fields are exported.
- The exported fields of the three parts can be reached through a `Shard` from outside. Only the package's comment forbids that.
- Nearly all tests need a whole replica, and stayed in `shard`. For them about 25 more names are exported, and `apply/probes.go` exists.
- *Namesake*, *mark* and *history* have one meaning each in these packages' own names. The public API's `mark` of a log and `history` of a tenant stay, as do the
  names of stored tables.
