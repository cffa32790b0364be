# One turn for a get over HTTP

2027-01-08

**The problem.** Since [the gate](one-gate.md), a node had served a third as many plain HTTP gets, with most of its processors idle. A get queued when its bytes were read, and again when its answer was ready.

**The limit.** With the gateway's wide gate, where nothing queues, a node served 143,000 a second, which was about all that wrk's four threads could send. That gate lets a flood into Go's own queue, in front of the lease.
In a profile two fifths of a get is system calls, and no other part stands out.

`go run ./benchmarks/interfaces -only 'get.*HTTP$' BINARY`, on 32 quiet cores, with TLS:

| Gets a second at one node | 128 connections | 1,000 |
|---|---|---|
| `73bbc480` | 34,800; 32,400; 31,500 | 19,700 |
| The turn is kept if the answer is ready; `lean` serves at nodes too; the gate's lock is taken only to change a turn, and nobody is woken under it; and the further slots below | 68,600 | 54,400 |
| The same, with less done under that lock | 92,200; 91,700; 85,100 | 72,900 |
| **The same, without the further slots** | 90,100 | 71,800 |

The changes of the second row were not timed apart here. In an earlier trial on a crowded machine, keeping the turn gave 1.19 times by itself, `lean` 1.11, and both 1.41.

**The rest was the lock.** When callers outnumber the slots, every turn passes through the fair queue, and a profile showed about 8 µs of each get spent holding the gate's lock. So a turn is now paid for before the lock is taken,
ranks are read without a second lock, and the heap keeps its keys beside its pointers. That gave 1.34 times by itself. The order, the slots and the yields are as they were, and `test/hostile` passes unchanged.

Unary gRPC passes the same gate, and also uses its goroutines again. It went from 51,600 to 75,800 gets a second, in one run each.

## Wrong guesses

- *That the slots were too few.* `b7bc13e8` let them grow to four a processor while processors are idle. That gained nothing, and was taken back.
- *That a benchmark of the gate alone would show the gain.* On eight crowded cores `BenchmarkContendedTurns` took 3.5 µs a turn before and after.

## Not mended

A gateway serves 128 closed-loop callers about 40,000 gets a second, before and after. By arithmetic that is the 2 ms between its batches, and not its CPU.
A commit of several operations is still decoded by `encoding/json`.

**At full size, followers of two cores refused reads while their processes used one core,** with two slots held and up to 270 turns waiting. We suspected the gate, which on two cores adds a slot only when no goroutine is busy.
With nodes on two crowded cores, records in memory and 45,000 lists a second offered, this gate served 30,500 and 32,300. One that adds a slot below two busy goroutines served 26,200 and 30,100, and the wide gate 29,000 and 29,300.
So more slots do not help a node that is short of CPU. Turns that wait for a disk were not tried, and the cause is not known.
