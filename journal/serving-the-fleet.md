# Serving the fleet

2027-01-05

**The problem.** At full size, write p99 was 19 ms from 4 processes, 60 ms from 48 and 266 ms from 192, on the same servers. Their own CPU hardly rose.

**How it was measured.** On one cell a region, which is six two-core machines, with a quarter of the records and rates. Three eight-core machines sent the load. Each figure is 16 seconds.

| | Write p50 / p99, ms | Read p50 / p99, ms | Server cores | Gateways' cores |
|---|---|---|---|---|
| 4 processes, one on each of four machines | 4.8 / 9.1 | 2.6 / 5.5 | 2.8 | |
| 48 processes | 5.9 / 23.7 | 3.8 / 18.8 | 3.5 | |
| 192 processes, with the generator as it was | 17.0 / 112 | 5.9 / 56 | 3.6 | |
| 192 processes | 11.5 / 54 | 4.8 / 40 | 3.5 | |
| 48 processes, through 12 gateways a region | 5.5 / 13.1 | 4.3 / 10.8 | 3.3 | 4.7 |

**Half of the miss was the generator's.** Each of its parts asked both regions for their status five times a second, and each such question goes to every node. With 192 parts that was 960 a second in each region, which no
platform would send. Now all the parts together ask no more than four did.
