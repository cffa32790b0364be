# Packages out of `replica` and `shard`

**The problem.** At `25bedfdd`, `replica` had 13,600 lines and `shard` 20,100, without their tests. No folder's name led to
the write-ahead log, to salvage or to the encodings on disk. Nothing but habit kept salvage from changing a shard, or a group
from reaching into the log's segments.

**The method.** For each candidate, the type checker gave all that it needs, transitively, and every name that the rest would
then have to import. A part moved if it needed nothing of a running host or shard, and if those names made an interface.

## What moved

| Package | Lines | What it is | What it asks of its caller |
|---|---|---|---|
| `raft/wal` | 1,840 | Records, segments, replay, torn writes, searches of damaged files | Nothing |
| `shard/keyspace` | 1,420 | Keys, rows, records, runs, dictionaries, and the source that reads them | Nothing |
| `shard/ledger` | 310 | An item's name, identity and parts | Nothing |
| `shard/salvage` | 1,510 | The audit of an old or damaged replica | `Kinds`, of three methods |
| `shard/rebuild` | 770 | Mending a damaged value from others. `shard` does not import it | Nothing |

A wrong guess: that salvage could move alone. It reads nearly every table, so the encodings had to go beneath it first.
`keyspace` therefore exports some 160 functions and types. Most are one key or one stored value each.

`Kinds` keeps each kind's `recover` in its own file, where the compiler asks for it. A switch in `salvage` would have needed no
callback, but would be one more list to forget ([tables and kinds](tables-and-kinds.md)). One part did leave the kinds:
only a write has a seq, and `keyspace` now says so.

## What stays, and why

| Part | Why |
|---|---|
| The ledger's conflicts | They only read, but with what they need they are 1,475 lines, of which the rest of `shard` uses 128 names. They work commits out again, and read the marks and watches that every write keeps. First give `working` (asked.go) and the marks packages of their own |
| Filing and replaying items | Each is a command. A replay is a commit, through the same batch, rows and outbox |
| The leader's half of a rescue (`rescue.go`, `lost_*.go`) | It judges what salvage yields by the running shard's view, and files it |
| One group's log (`replica/log.go`) | It knows memberships, restarts and voids, and is Raft's storage. `wal.Open` returns what it is built from |
| Most tests of the new packages | They need a real shard or a cluster to make their keys and logs, so they run in `shard`, `replica` and the stories |

## Repair, later

Repair was a part of `replica` that embedded its `Group`, and used 164 of its names. Moving all of it would have needed an interface as wide, since
holding a replica, making a void and installing keys change Raft's state. So the cut is between finding and deciding:

| `replica/repair` | `replica` |
|---|---|
| Rounds of asking, their pace, and the list of lost values. A round sees its replica through six methods | What follows a round that failed: a snapshot, a void, a merge or a reassembly |
| The copying for a merge or a reassembly, which is given replies and sees no replica | When those may begin, and the installing of their keys |

200 seeds, 160 of them with damaged disks, gave the same trace of every message and answer, and the same log messages, before and after. Values were repaired in 158.

## Code for older formats

Only disk formats 16 and 17 are opened, and 16 began with `bd60bc1b`. So whatever that commit already called older cannot be met.
Gone are the branches for four flags of commands that were always set, for a creation that carried its quota, for moves that
listed no settings, and for decisions that did not say what they chose. Most of the shard's unit tests had left those flags
out, and so took branches that no real command did. The flags are still written, so that no stored byte changed.

What `59cbc9ed` wrote still needs `reconcile_first_release.go`, `widen.go` and `after_first_release`. The first repeats much of
`reconcile.go` on purpose, since it must not change with it. `marksWrites` in `wal` looks like such code, but also keeps damage
from passing for a tear when no write's end can be read.

## What it cost

Around the moves out of `shard`, and the deletions, ten seeds gave the same log and the same hash of every message and answer.
Six of them damage disks. Around the move of `wal` their logs were compared. 31,669 entries that `59cbc9ed` recorded leave the
same bytes under both releases (`test/upgrade`).

`go test -bench 'BenchmarkApply$' -benchtime 10x ./internal/core/shard`, as medians of 15 alternating runs. The machine was
busy and single runs varied by a third, so only the allocations are exact.

| | Outbox, ns a put | Inbox, ns a put | Allocations, outbox; inbox |
|---|---|---|---|
| Before `74bec4ce` | 4,630 | 1,978 | 35,013; 14,500 |
| `74bec4ce` | 4,555 | 1,989 | 35,013; 14,500 |

The move broke `test/upgrade` for a while. It compiles `testdata/reapply_test.go` into both releases, and `go vet ./...` does
not see that file. Nor does the check that every mutant applies compile them, and a renaming can break their new text.
