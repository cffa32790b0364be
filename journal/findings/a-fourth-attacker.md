# What a fourth attacker found

2027-01-05

A reviewer who had read the code, and written none of it, attacked real processes for about 40 minutes. Nodes had 256 or 512 MiB, no TLS for clients, and four cores in all, on a machine whose load was 90 to 180.
Each attack ran once, for 6 to 25 s. Each series began and ended with no attack, and the nodes' counts of lapses were read after every step.

| Aim | Tried | Result |
|---|---|---|
| Read another tenant's data | 120,000 requests with one tenant's token, over HTTP and gRPC, at nodes and gateways of both regions: neighbours' names, ids of the ledger and cursors, names with odd bytes, and several requests merged into one message | Nothing was shown |
| Use a revoked secret | Requests, calls and streams that were opened before a revocation or rotation and finished after it, also at nodes that were frozen or cut off | Only [a gateway's counts of bytes](../bugs/99-a-gateway-showed-its-counters-to-a-revoked-token.md) |
| Lapse a lease | Pages that compress well, deep JSON, chunks of one byte, questions for the other region, `both` writes, large commits to 48 shards under one token and under 24, and several at once | None lapsed, but on nodes that the test itself had frozen |
| Lock out an operator | The same, and connections that are reset at once | At nodes no request failed, but beside seven attacks at once one took 17 s. At a gateway, new connections from the flood's own address failed in two attacks. One was repeated from another address, and none failed |
| Pass 1.25 times the budget | The same, with cuts, heals and frozen peers | Not by requests alone. [A follower that was kept from running](../bugs/59-recovery-passed-the-memory-budget.md) did |
| Fill the disks | 32 to 200 tenants of both regions, on disks of 512 MiB to 1 GiB | [Two nodes of three stopped](../bugs/49-requests-filled-the-disks.md) |

Not tried: TLS for clients, a narrow link, and a rejoin in which many nodes send large batches to one.
