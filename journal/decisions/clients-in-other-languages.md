# Clients in other languages

2027-01-10

A newcomer who used the HTTP API from Python wrote 70 lines for tokens and retries, and got them wrong in four ways. An application's tests also needed a cluster of 1.6 GB on fixed ports.

## A cluster for tests

| Cluster | Until both regions serve | Memory (PSS) |
|---|---|---|
| The default: 3 nodes a region, 48 shards | 3.4 s, as measured earlier | 1.6 GB, as reported |
| 1 node a region, 1 shard, 256 MiB | 2.7 to 3.0 s (four runs) | 80 MB |
| `--tiny`, whose sole founder waits for nobody | 1.3 to 1.4 s (three runs) | 78 to 83 MB |

The last two ran on two cores of a busy machine. The logs showed that 1.5 s went on one wait: a node on an empty disk listens for nodes that were added after its disk was written.
Under a name that was drawn for this start there are none. We skip the wait only for a region's sole founder. Skipping it for three would be as sound, but would change the timing of every story and seed.
The rest is some ten steps of founding, each on a tick of 100 ms. We left those alone, and kept real processes, so that a kill in a test is a real one.

**Free ports.** A cluster spreads over 1,000 ports, and only 22 such ranges lie below the kernel's own, which is too few for parallel tests. Asking the kernel for each port and closing it leaves a gap
in which a second cluster can be given the same one. So each port is left with a connection in TIME_WAIT, which keeps it from everyone but a listener that names it.

## What HTTP lacked

The Go client's rules need two things that only gRPC had.

- **`span`** says when one token stands for another. Without it a client must keep every token or guess by `seq`. It has 64 bits, so it is a string in JSON.
- **The cluster's name.** gRPC gives it once for each connection, but HTTP libraries hide their connections. So each request names the cluster, and the answer repeats it. That also tells a node's answer from a proxy's. Nodes of 0.3.0 refuse the header, so these clients need 0.4.0.

The schema's files now import each other as `homeportv1/...`, since Python names a package after that path.
