# Taking things out

2027-01-05

**The problem.** A review found mechanisms that no test needed and no measurement had paid for. The rule for each was to show what it gains, with a test that fails without it, or to remove it.

| What | Outcome | Commit |
|---|---|---|
| Pebble in the program | Removed | `0e4ed25` |
| Interfaces with one engine behind them, and `enginetest` | Removed | `caad39e` |
| The cached clock, from `3921153` | Removed | `4b19c58` |
| `preloadUndos`, from `f38c7a6` | It had already gone, when [applying left the loop](the-loop-never-waits.md) | `bd45077` |
| The router's intake | Kept, and given a test | |
| The router's throttle of reads | Its bound was kept, and its pace replaced by flow control | `2b17d20` |

All timings below are from four cores of a machine whose 32 cores had a load of 120 to 180 from other work. Trust only the counts and the large ratios.

## Pebble

Since [our own store](the-store.md) won, we had used only Pebble's package `vfs`. Its errors brought Sentry's client into the program.

| Option | Why not, or why |
|---|---|
| A general library, such as afero | Its file system in memory does not know what was synced, which is all that the simulator wants of one |
| A crashable file system of our own | We would have to prove it as strict as Pebble's, about folders too, and users would gain nothing |
| **A small interface of our own, with Pebble's file system behind it in tests only** | Chosen. `go list -deps ./cmd/homeport` fell from 536 packages to 465, and a test keeps Pebble and Sentry out |

The tests crash the same file system as before. The 18 planted bugs in the store and in syncs are all still caught: `go test ./test/mutants -run 'TestEveryMutantIsCaught/(^store|sync)' -plant`.

Under the race detector, Pebble's file overwrites the buffer that it is given. For that reason alone, production code had copied every small file and every mirrored piece of the index before writing it.
The tests' adapter now makes the copy.

## The engine's interfaces

They date from the comparison of three stores, and one was left. Their promises are now comments on the methods that keep them, and the suite of conformance is the store's own test files, with the same seeds.
`segments.Reader` stays, because both a space and a view of one implement it.

## The cached clock

A lease needs a clock that runs during a suspension, and Go has none. [To save the system call](the-cost-of-a-packet.md), we had computed that clock from Go's monotonic and wall clocks, and asked the kernel once a millisecond.
So a wall clock that was set back could hide a suspension for up to a millisecond, while our documents said that no wall clock was read.

| Server CPU, µs an operation, at a tenth of the peak's rates | Runs in turn |
|---|---|
| Cached | 73.8, 77.5, 72.7, 91.9 |
| The kernel each time | 72.6, 74.1, 74.0, 86.9 |

A reading now takes about 0.3 µs, so the dozen that a leader makes for a write should cost about 4 µs. That is below what these runs can show, and three of the cached runs did not carry all their load.
The clock had once been a tenth of a leader's profile on two-core machines, and we have not measured there again. If it shows up, read the clock less often; do not derive it from another. (It did show up, and is now [read through the vDSO](one-thread-and-a-cheaper-clock.md).)

The old test ran on a fake kernel. The new one starts a process in a time namespace, in which the time since boot is 1,000 hours ahead and the other clocks are not, as after a suspension. It fails with `CLOCK_MONOTONIC`.

## The router's queues

The review had disabled the intake and the throttle, and seen the deterministic tests pass. We guessed that the intake was needless, since [the loop](callers-cannot-touch-the-lease.md) now bounds the time that callers get in each turn.
That was wrong. The loop's bound protects heartbeats, but it serves callers in the order in which they came. Only the intake lets one caller pass another.

| Behind a flood of requests for the routes | With the intake | Without |
|---|---|---|
| Of 32,768, those answered before a bystander's (`TestARequestDoesNotWaitBehindAnotherCallersFlood`) | 124 | 32,768 |
| A neighbour's write at the median, ms (`go test ./test/hostile -run TestAttacks/routes`) | 111, 172, 128 | 728, 599, 203 |

One of the three runs without it also refused an operator's request.

The throttle had two parts: a bound on the reads that run at once, and a pace for large answers to other nodes. `TestAttacks/large_lists` already fails without them. One run each, with a budget of 512 MiB:

| | A neighbour's write at the median | Largest node | Bystanders that were refused, of six |
|---|---|---|---|
| Both | 12 ms | 355 MiB | 0 |
| No pace | 269 ms | 379 MiB | 2 |
| Neither | It failed | 841 MiB | 6 |

So the pace could not simply go. But it was a fixed guess at how fast the network is, and `2b17d20` replaced it with a window between nodes. All these figures are from before that.

In the run with nothing disabled, and in the one with no pace, another attack, `long waits that are over at once`, left the directory without a leader for a moment, and so failed. It passed in the one run without the intake. We did not find the cause.
