# The console

2027-01-04

## Showing the other region without needing it

A page is served by one node, and an operator wants both regions on it. Three ways were weighed; only the last was built.

| Way | Against it |
|---|---|
| The browser asks the other region's nodes | It needs CORS, a policy that allows other origins, and an operator's network that reaches both sites |
| The link's heartbeats carry a summary | It is paid for when nobody looks, and cannot give one tenant's position |
| The node asks over the link: `?far=true` | Nothing is known of the other region during a cut, which is at least the truth |

Only status, nodes and a tenant may be asked for, and the receiver checks that too. The page asks on a timer of its own, so nothing
waits for the answer. Orders do not travel this way: TCP would deliver one after a cut, and a failover that arrives late is worse than a
queued write. The page opens the other region's console instead, and passes the token by `postMessage`, so that no address holds it.

## No framework

Views are functions, and `lib/dom.js` changes only what differs; without that, each second's update would take the focus and any
half-typed confirmation with it. It has no way to turn a string into HTML, and the policy (`trusted-types 'none'`) has the browser refuse one too.
The whole console is 80 KB, sent as written.

`JSON.parse` rounds 9007199254740993, and the server judges a replay by comparing bytes. So the ledger's documents stay text, and a
small tokenizer lines them up by field. Three whole documents side by side hide the one field that differs; rows of fields show it.

## Measured

One machine at a load average near 50, 48 shards, 40,000 tenants and 1.2 million open stranded writes. From the change of address to the drawn page, three times each:

| Page | ms |
|---|---|
| Tenants | 21 to 43 |
| Tenants of a region that owns none, which scans them all | 63 to 99 |
| The ledger: its first page; one far into it | 26 to 74; 20 to 73 |
| Ownership | 16 to 24 |
| The ledger, filtered by a state that no item has | 2,500 to 4,000 |

The last is slow because the ledger has no index by state, and the server reads all of it. An index would add a key to each item filed in a rejoin, so it was left.

## What looking at it found

- Write p99 read 100 ms on a healthy cluster. A node's histogram includes far writes, a tenth of that traffic. The plots now say what they include.
- During a cut the link to the other console was hidden, just when following it would tell a cut from a death.
- "Not draining" left a hole in its plot, which looked like good news. It is shaded now.
- With more than eight differing fields, those that the stranded write changed could be the ones left out. They come first now.
- Found by reading: after a refused replay the page offered to overwrite a record while still showing its old value. It reads the record again first.
