# What the fixes of 0.3.0 cost

`make bench SCALE=0.05` on an idle machine of 32 AMD EPYC cores, three runs of each commit in turn. That offers 1,250 writes and 15,000 reads a second.

| | `25bedfdd` | `de76a183` |
|---|---|---|
| Server CPU an operation, µs | 134, 127, 143 | 155, 161, 170 |
| Write p50, ms | 1.62, 1.52, 1.75 | 1.67, 1.79, 1.89 |
| Write p99, ms | 4.19, 4.09, 4.96 | 4.38, 4.29, 4.93 |
| Read p99, ms | 3.23, 3.17, 3.66 | 3.55, 3.36, 3.46 |
| Peak memory a node, MiB | 1,694, 2,092, 2,081 | 2,219, 2,101, 2,226 |

Processor time rose by a fifth, and that has not been traced to a fix. No run missed a request or had a wrong answer.
At `SCALE=0.3` both commits filled that machine's disk while loading.
