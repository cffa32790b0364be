# What the fixes of 0.3.0 cost

`make bench SCALE=0.05` on an idle machine of 32 AMD EPYC cores, three runs of each commit in turn. That offers 1,250 writes and 15,000 reads a second.

| | `25bedfdd` | `5b04b5b1` |
|---|---|---|
| Server CPU an operation, µs | 130, 123, 124 | 146, 156, 152 |
| Write p50, ms | 1.54, 1.48, 1.48 | 1.57, 1.73, 1.66 |
| Write p99, ms | 4.08, 3.79, 3.95 | 3.69, 4.35, 4.03 |
| Read p99, ms | 4.16, 3.04, 3.10 | 3.01, 3.23, 3.17 |
| Peak memory a node, MiB | 1,785, 2,069, 2,276 | 2,091, 2,117, 2,201 |

Processor time rose by a fifth, and that has not been traced to a fix. No run missed a request or had a wrong answer.
At `SCALE=0.3` both commits filled that machine's disk while loading.
