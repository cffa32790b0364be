# 2000. The benchmark started from an old read, and called right answers wrong

**How it showed.** The trial of writes on nodes of 256 MiB reported 114 and 31 wrong answers in two of twelve runs, and no lost write. The text was not kept.
They were the runs that refused most writes, so we suspected a write that was refused and yet applied. That was a wrong guess.

**Cause.** The generator's. A run first learns where each tenant's order stands, and it did so by a list with no token, half a second after the load had ended.
A follower that was still applying the load showed some tenants as empty, which it may for 3 s. Their first write was then acknowledged at seq 2, where the oracle expected 1, and each write after it seemed to follow a gap.
A slow disk makes both a follower late and a leader refuse, which would explain why the two came together.

**How we know.** The generator of `f333bf20` was made to say when it started from such a read (`66ee4df0`), and loaded twelve clusters of that commit, two at a time on 32 cores.
Three had such starts, and went on to the trial. The other nine were stopped there.

| Tenants that started from an old read | 76 | 4 | 143 |
|---|--:|--:|--:|
| Wrong answers | 181 | 10 | 569 |
| Lost writes | 0 | 0 | 0 |
| Writes refused, % | 75 | 75 | 17 |

The first four of each run were kept. All were of tenants that were loaded last, and read like this:

```
the order has a gap: write 1 was acknowledged at epoch 2 seq 2, but only 1 had begun since epoch 2 seq 0
```

The first two runs' text is gone, so that they were the same is an inference, from the command, the frequency, the counts and the absence of lost writes.

**The product kept its promise.** In twelve more loads, half of them of the code of this fix, each tenant was listed without a token at several times after its commit was acknowledged (`08ab0b9f`).

| Seconds after the write | 0.5 | 1 | 2 | 2.5 | 3 | 3.5 |
|---|--:|--:|--:|--:|--:|--:|
| Lists that lacked it, of about 115,000 | 4,480 | 2,420 | 722 | 271 | **0** | 0 |

**Fix.** A run asks the tenant's owner for its seq by a quorum read, and lists until it is shown that much. The error of a run with wrong answers now ends with the first five.

**Test.** `TestARunDoesNotStartFromAnOldRead`.
