# How to check each promise

2027-01-08. The ids are those of [the checklist](../../test/promises/README.md). Record every request and answer, and the faults, with
their times on one clock. Give every write a value that no other has.

| Id | How a record checks it |
|---|---|
| A1 | Kill, wipe or roll back one node, leaders above all; every acknowledged write is in the final order. |
| A2 | Look up every acknowledgement in both. |
| A3 | As A2, with no allowance for a reported loss unless the faults destroyed every copy. |
| A4 | The final records equal what the final order leaves; each entry of that order matches a request or a requested replay. |
| A5 | Each acknowledged write outside the final order is in the ledger; no ledger item's write is in force unless it was replayed or retried. |
| A6 | Once any answer shows epoch E, no write sent later is newly acknowledged under a lower one; an epoch's writes are all in one region's log. |
| A7 | Send writes with old epochs to both regions; none is applied. |
| A8 | Keep sending writes to a killed, frozen or isolated region as it returns; apply A6 to its answers. |
| A9 | In each region's logs a tenant's surviving `seq`s are 1, 2, 3, ... with epochs that never fall, and the two regions agree. |
| A10 | Each read or page equals the state after the write that it names, for every key that it covers. |
| A11 | A read with a token shows a prefix that includes the token's write, or is refused. |
| A12 | In a cut with no other fault, reads at each region succeed. |
| A13 | In such a cut every tenant is written at its owner. |
| A14 | Each such write is answered with an error, and none sent inside the cut is ever applied. |
| A15 | In a cut the status gives a lag that grows with the cut. |
| A16 | At rest, every node gives the same records, ETags, tenants, ledger and digest. |
| A17 | A9 and A10 across a long cut; writes and reads keep succeeding during the drain. |
| A18 | After each takeover and failback compare owner and epoch of every tenant in both regions; every tenant is writable. |
| A19 | All the checks of this list, under those faults. |
| A20 | After each of the listed faults is undone, every node is ready and every tenant is read and written through both regions, with no operator's command. After any other, that holds by itself or after the command that the status names. No process exits unasked. |
| A21 | Its first answers show no less than it or its shard had shown; stopping a second node just then loses nothing. |
| A22 | Each write is in exactly one log. |
| B1 | Every such acknowledgement is in the final order. |
| B2 | No read shows part of one; its log entry has all its operations. |
| B3 | Evaluate each applied write's conditions at `seq` - 1. |
| B4 | Some state that was current during the call fails the condition. |
| B5 | It is in no order, no read and no ledger item. |
| B6 | Count its entries. |
| B7 | The final order is dense, and matches the acknowledgements. |
| B8 | Compare `seq`s with the times. |
| B9 | Compare the epoch asked for with that of the entry and of the error. |
| B10 | With no fault, such writes succeed and pass every other check. |
| B11 | Compare bytes in reads, pages, logs and the ledger. |
| B12 | The map between writes and ETags is one to one. |
| B13 | Repeats get the same token; no key is in the final order twice. |
| B14 | Send such writes; the first kind is never applied, the others are. |
| B15 | After a takeover no repeat returns the stranded answer; the key is in the final order once. |
| B16 | Create names from both regions; at most one home wins, and an acknowledged creation exists or is in the ledger. |
| B17 | Recompute them from the order. |
| B18 | Work each out on the state at `seq` - 1, and compare with the log's puts. |
| B19 | Evaluate them as for B3; evaluate each listed operation on the version that its ETag names. |
| B20 | Compare with the sums worked out, and between the answers for one write. |
| C1 | Chain reads by their tokens across nodes; each shows a prefix that includes the one before. |
| C2 | Compare each page with the state at its `seq`, from its cursor to its last key or the end. |
| C3 | At rest, present old tokens at every node. |
| C4 | Present such tokens during the run and at rest. |
| C5 | Look up each such token's write in the final order. |
| C6 | Alter tokens and swap tenants; no genuine token gets `invalid`. |
| C7 | In the owner's region, a read includes every surviving write that the region acknowledged over 3 s before it was sent. |
| C8 | Compare each node's own answers before and after each restart. |
| C9 | A read sent after a takeover was seen that shows the old history has the mark. |
| C10 | Apply A10, A11 and C7 to it as a read of that region. |
| C11 | Look for that code on tenants that both regions had. |
| C12 | Compare each item with the order at that `seq`. |
| C13 | Compare each page with the order at its `seq`. |
| D1 | Check each tenant's answers and history. |
| D2 | No write sent to it later than a lease after its isolation is acknowledged; all tenants become writable at the survivor. |
| D3 | After those faults no takeover is listed and nothing is stranded. |
| D4 | No acknowledgement for a write sent after that; service returns. |
| D5 | Kill a region and watch the owners; send the orders. |
| D6 | A6 across failovers and vouches whose words were true. |
| D7 | A2 and A16 after rival takeovers. |
| D8 | With no takeover, every acknowledgement around a move is in the final order. |
| D9 | Read the tenants after each operation. |
| D10 | Kill that node; follow the operation; read the tenants' histories. |
| D11 | Cut just after ordering a move; compare unwritable tenants with `tenants_in_transit`. |
| D12 | A6 across a survivor's loss of its disks. |
| D13 | Restart it in a cut; it acknowledges and shows nothing. |
| D14 | Do that in a cut; its tenants become writable and `losses` does not grow. |
| D15 | A20 after outages past `--log-budget` and on old or empty disks. |
| D16 | Kill either side in the middle of one; A2 and A3 hold. |
| D17 | Make each state; read the alarms; give the command. |
| D18 | With over 128 tenants a shard, follow the logs and list the tenants; kill nodes and regions in the middle of the steps. |
| E1 | Time those answers from when the cut was in place. |
| E2 | A write acknowledged earlier than that is visible there afterwards; in a cut lag is at least the cut's age. |
| E3 | Compare statuses with the acknowledgements around them. |
| E4 | Restart nodes in turn on that signal alone. |
| E5 | Compare the digests with a full read of both regions. |
| E6 | Compare it with what the failover then strands. |
| E7 | Flood a narrow link from one tenant and from many; watch lag and a quiet tenant. |
| E8 | Time a busy tenant's writes through a cut and its drain; flood through both. |
| F1 | Match items with acknowledgements. |
| F2 | Match each item with a request, and look for it in the final order. |
| F3 | Compare with the state before it in its own history, and with the final state. |
| F4 | Compare the listings; look again for every id that was ever shown. |
| F5 | No write that was undone earlier first appears after such a listing. |
| F6 | Compare each state with the requests and the final order. |
| F7 | Count the write's entries in the final order. |
| F8 | At each unforced replay, no record of the item was written since by a client; compare `conflict` with the outcome. |
| F9 | Replay such runs; the last value stands. |
| F10 | Create tenants in a region that is then taken over. |
| F11 | Compare them with the ledger. |
| F12 | Compare `asked` with the request; stock plus the orders in force is constant, and no stock is below its `min`. |
| F13 | Strand each kind, make each kind at the survivor, and compare `conflict`. |
| F14 | Judge each replay by F7 and F8; count the items that it closed. |
| F15 | Summarize, replay and count, at rest. |
| F16 | Strand, retry and replay both; look for both in the final order. |
| G1 | Each acknowledgement that is neither in force nor in the ledger lies in a listed window. |
| G2 | Every write that the surviving region showed itself is in the final order. |
| G3 | A2 with no allowance. |
| G4 | List them over time; clear some. |
| G5 | Stop one node, roll back or wipe a second; nothing is lost once the first returns. |
| H1 | Read each log at nodes of both regions. |
| H2 | Compare what a follower has with the final order. |
| H3 | A follower that obeys both ends with only surviving writes. |
| H4 | No `trimmed` for a younger entry; A9 with a short retention. |
| H5 | Consumers that change region, compared with the final records. |
| H6 | Each item against the final order. |
| H7 | No delivered token is in the ledger, or else a later reset. |
| H8 | A consumer that sleeps past a short retention. |
| J1 | A10 and B11 after files are damaged. |
| J2 | Damage different things on several replicas, also in a cut; A3 and A20 hold. |
| J3 | A2 and G1 after the same damage on all three replicas. |
| J4 | Fill a small file system. |
| J5 | Fill small disks in a cut, by overwriting and by adding; a quiet tenant writes throughout. |
| J6 | Overwrite several times what its disks hold; bring the other region back under load. |
| K1 | Mix all three in one record. |
| K2 | Send requests at and past each limit. |
| K3 | Send each. |
| K4 | Check every error. |
| K5 | Time the calls at running nodes; freeze a node with requests in its sockets. |
| K6 | Grow records past each with small requests. |
| L1 | Recompute `bytes` at each write. |
| L2 | Set, fail over, read. |
| X1 | Mark each tenant's documents; search every later answer. |
| X2 | Follow each operation; account for every write of the other tenants. |
| X3 | Put old disks back; list the ledger and the audit trail. |
| X4 | Search the files. |
| X5 | Present each. |
| X6 | Restore an earlier backup. |
| M1 | Count entries. |
| M2 | B5 for the client's errors. |
| M3 | Put, then get, across faults. |
| M4 | Keep one client through the faults. |
| M5 | Walk while writing. |
| M6 | Send each. |
| N1 | Run sections A to C through gateways. |
| N2 | Count entries; hang up during a takeover. |
| N3 | Send each request once across those faults. |
| N4 | Mix callers of different roles; kill it. |
| U1 | Back up under load; compare with the order. |
| U2 | Restore into the same and a new cluster. |
| U3 | Damage the file. |
| U4 | Import twice; plant a bad line. |
| U5 | Run it under load and in a cut. |
| U6 | Set a short `log-retention`; kill nodes; watch the command's memory. |
| U7 | Restore into a new cluster; lose a record on every replica. |
| Q1 | Sections A to C across them. |
| Q2 | Kill, wait, return. |
| Q3 | Read the routes. |
| Q4 | Try it. |
| Q5 | Send SIGTERM to a leader under load; read the errors. |
| Q20 | Run uneven traffic on several cells; watch `shard list`. |
| Q21 | Kill a zone of a cluster whose disks are two thirds full. |
| R1 | Try each role on each route. |
| R2 | Try it, also with foreign cursors, ids and tokens. |
| R3 | Use the old secret at every node under faults. |
| R4 | Connect with other certificates. |
| R5 | Search disks and logs; read the trail. |
| R6 | Flood; watch neighbours. |
| R7 | Search the files. |
| S1 | Upgrade under load. |
| S2 | Try each. |
| S3 | Compare. |
| S4 | Keep one record across the upgrade; restore an old backup; start the old binary. |
| V1 | Run both on empty disks, and on a cluster with data. |
| V2 | Run it at rest, in a cut and in each wait. |
| V3 | Write every tenant after it; kill it, or cut the power, part of the way through. |
| V4 | Make each row, starting the nodes seconds apart; compare the plan with the faults. |
| V5 | Recover on old disks, put one region's later disks back, and keep each side in turn; apply A2 and A16. |
| V6 | Keep the load on while they wait. |
| V7 | A6 across two recoveries from the same snapshots. |
| V8 | Start nodes of both clusters on them. |
| V9 | A6 with that folder emptied or put back. |
| V10 | Keep the load on both sets of machines; apply A2, A6, C5 and G1. |
| V11 | Compare `losses` before and after each fault. |
