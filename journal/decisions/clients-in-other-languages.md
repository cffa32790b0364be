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

## The clients

**HTTP, and no map of the shards.** The Go client spends most of its code on batching and on finding each shard's leader, which a process that makes a thousand calls a second cannot use. These clients
keep to one node of each region, which forwards. A fleet that needs more uses gateways, whose URLs they take as well. The price is in a freeze: a gateway left a frozen node in 0.5 to 0.8 s, and these clients in 3 s.

**One body of logic in Python.** Each call is a generator that yields requests and pauses. `Client` and `AsyncClient` only carry those out, and `ParamSpec` gives both the generator's signature. We did not generate one
from the other, or run a loop in a thread, which breaks at a fork.

**An unconfirmed answer is an error,** where Go sets a field. Nobody reads a field that is nearly always false, and an unconfirmed `not_found` would be caught as a true one.

**Which region next.** The first rule sent a call to the other region after each refusal for a cut, and kept it there for three attempts. With East frozen, a write from West then took 9.0 s, though West had taken over after 4.
A call now goes back after one silence if the other region has answered it, and stays out of a region that is avoided. The same run took 4.6 s, and 6.0 s from East. Each is one run of five clients that added to
counters through two frozen nodes, a frozen region and a killed one. No call failed, and every counter equalled its acknowledgements.

**Exact numbers.** Neither language's JSON keeps `0.10000000000000000001`, and JavaScript's loses large integers too, so a read, an edit and a write would change a document in silence.

| For 2,000 order lines, in Python | Read, µs | Write, µs |
|---|---|---|
| `json`, which rounds | 1,183 | 2,112 |
| simplejson, comparing each float's `repr` | 3,471 | 2,768 |
| `json`, comparing only numerals of over 15 digits: **chosen** | 1,495 | as `json` |
| msgspec, with the same hook | 835 | 244 |

These are the best of 15 runs on a busy machine. msgspec is quickest, but refuses a document with half a surrogate pair, which Homeport stores. TypeScript looks for a long numeral with one regular expression, and
only then parses with a reviver. Its first encoder had a replacer, and its `put` was a commit of one operation. Such a put of 2,000 lines took 1.52 times undici's time, and about the same as undici's once both were changed. We did not time the two apart.

We tried the same look-ahead in Python. It cut the 2,000 lines from 1,536 to 1,387 µs, but took a document of UUIDs from 1,211 to 1,434, and one of text from 459 to 712. So Python has none.

## What a call costs

The aim was at most 1.2 times the bare library's time. `make sdk-bench` makes each call and the same bare request in turn, and divides their medians. These are the ranges of three runs on two cores of a crowded machine,
which also carried the cluster. They need repeating on a quiet one, so the manual claims none.

| Call | `Client`, beside httpx | `AsyncClient` | TypeScript, beside undici |
|---|---|---|---|
| Put 5 order lines | 0.98 to 1.02 | 0.98 to 1.01 | 0.96 to 1.01 |
| Get them | 1.02 to 1.05 | 1.01 to 1.03 | 0.99 to 1.01 |
| Put 2,000 lines | 0.99 to 1.06 | 0.99 to 1.06 | 1.02 to 1.11 |
| Get them | 1.07 to **1.24** | 1.18 to **1.24** | 1.14 to 1.16 |
| A page of 100 orders | 1.19 to **1.22** | 1.13 to 1.16 | 1.11 to 1.14 |

Python misses on large answers that are full of fractions, where each costs a call of the hook. That get was 1.56 in the first version.
It now scans an answer's bytes once, and uses the hook only if some number is long or has an exponent. In two runs that get then took 1.07 to 1.10, and the page 1.12 to 1.16.

## Can the scenarios fail?

`test/mutants` plants bugs only in Go. So we planted seven in both clients once, by script, and each failed a scenario for `Client`, `AsyncClient` and TypeScript: ignore the span; let either region speak for an earlier write; forget
that an answer was lost; believe an answer in another cluster's name; ask for no second opinion; pass an unconfirmed answer; and ask about no earlier token.

The scenarios' first run found [bug 1740](../bugs/1740-a-refused-write-ended-as-unknown.md) in the Go client. The generated types found a fault of their own: mypy takes `{next, into, path}` for a kind of `{next}`, and refuses it, so `next` is one form in the schema.

## Left to do

- `examples/ordering` still has a client of its own, which the package could replace.
- Nobody who had read only the README and the tutorial has yet built a service on either client.
- A Python consumer of the feed could not pass a document that is nested 1,000 deep. [2337](../bugs/2337-one-document-stopped-a-consumer-of-the-feed.md) ended that.
