# What the fixes of 0.3.0 cost

`make bench SCALE=0.05` on an idle machine of 32 AMD EPYC cores, three runs of each commit in turn. That offers 1,250 writes and 15,000 reads a second.

| | `25bedfdd` | `5b04b5b1` |
|---|---|---|
| Server CPU an operation, µs | 130, 123, 124 | 146, 156, 152 |
| Write p50, ms | 1.54, 1.48, 1.48 | 1.57, 1.73, 1.66 |
| Write p99, ms | 4.08, 3.79, 3.95 | 3.69, 4.35, 4.03 |
| Read p99, ms | 4.16, 3.04, 3.10 | 3.01, 3.23, 3.17 |
| Peak memory a node, MiB | 1,785, 2,069, 2,276 | 2,091, 2,117, 2,201 |

A later commit was measured in the same way, on a host that other work slowed:

| | `25bedfdd` | `bf8e9c37` |
|---|---|---|
| Server CPU an operation, µs | 121, 132, 162 | 156, 184, 185 |
| Write p50, ms | 1.44, 2.30, 2.62 | 1.71, 2.48, 2.27 |
| Write p99, ms | 3.76, 30.98, 12.61 | 4.25, 13.38, 8.32 |
| Read p99, ms | 3.02, 16.13, 6.75 | 3.20, 7.01, 5.12 |
| Peak memory a node, MiB | 1,726, 1,964, 1,971 | 1,926, 2,010, 1,991 |

Processor time rose by a fifth in the first series, and by 14% to 39% in the pairs of the second. That has not been traced to a fix. No run missed a request or had a wrong answer.
At `SCALE=0.3` both commits filled that machine's disk while loading.
