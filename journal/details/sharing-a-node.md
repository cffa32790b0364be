# How callers share a node

2027-01-08. [security.md](../../docs/operations/security.md) has the outline. This is how it stood at `25bedfdd`.

## What a client can take

A request without a valid token is turned away on its headers, before any of its body is kept. gRPC reflection needs no token, so only 16 such calls are let in at once,
and a question may have 1 KiB. Clients with a token are bounded by `internal/limits`:

| | |
|---|---|
| Slowness | 10 s for the handshake and headers, 30 s to send an HTTP request or take an answer, 2 minutes idle |
| Sizes | 16 KiB of headers, 128 parameters in a query or names in gRPC metadata, and those of the interface. An HTTP/2 frame may have 16 settings. A message may have 64 fields besides its lists, and every list has a bound |
| Decoding | A request is measured first. One of over 16 KiB or 16 items is decoded only if the token allows it and its quota account has room for it |
| Compression | None is accepted, so there is nothing to inflate |

Within those, each **quota account** is charged for the memory and the time that it takes (`quota`). An account is one tenant under one credential, one connection, or all the tenants that a credential is creating. Accounts are told apart by a hash with a secret, so nobody can choose a name that is taken for a neighbour's.
So a tenant that floods is told from the others even if they all use one application's token, and an application gains nothing by naming many tenants.

### Time: the gate

A node has one slot fewer than it has processors, and two at least. Bytes that are read from a caller's socket are handed to TLS, HTTP or gRPC only in a **turn** that holds a slot
(`gate`). Each request takes a turn, and so does each frame of HTTP/2 other than DATA, and each millisecond of reading the store. A turn is timed, and a free slot goes to the credential that has lately used least,
and within it to the tenant or connection that has. No kind of request has a price, and nobody is held back while a slot is free.

- **Strangers,** whose connections have shown no valid token, share a quarter of the slots, and one on a machine of fewer than eight cores. That covers handshakes, probes and the console's files. A handshake that is under way goes before new ones, and clients may choose only between X25519, with or without ML-KEM, and P-256. The witness's HTTP port has a gate of its own, and so has every process's port for peers, where a connection is a stranger's until it has shown its certificate. That port offers one key exchange, and follows a chain of at most four certificates from the authority down, so a stranger cannot choose how long its handshake takes.
- **The slots follow the processors.** More are added while turns wait for the disk. A turn loses its slot after 20 ms if threads are idle, since it is then stuck, and after 0.5 s in any case. A read keeps its slot, but those that are stuck always leave one for other work.
- **Work does not outlive its connection.** Whatever waits for a turn is dropped as soon as its connection closes, and a connection is closed as soon as a write to it fails.
- **A read that has waited** for 2.5 s is `overloaded`. So is one that has waited for 0.1 s, once the queue has grown for 2 s and its own quota account has further reads in it.
- **The node's loop** starts requests in the same order and charges the same quota accounts, and likewise resumes those that have waited, and makes its reads for other nodes and for writes. At a shard's leader, writes then pass [admission](../decisions/admission.md), where credentials and tenants take turns, and a commit that turns out to have read or written much is paid for afterwards, by its tenant and by its credential.

### The network between nodes

What callers make a node send to another, in its region or over the link, waits at the sender (`call`). The credential that has lately sent least goes first, and within it the tenant that has.
Only as much is under way as the path has been seen to deliver in a round trip and 50 ms. So a flood waits behind itself, whether the link is narrow, or many nodes share it, or the receiver is short of processors.
Large forwarded writes go by another connection than small ones, and so do large answers to remote reads. A forwarded write is given up only when its owner falls silent or its time is over.
[The journal](../decisions/a-flood-queues-behind-itself.md) has the attacks and the numbers.

### Memory

| What is shared | How | Whoever takes too much |
|---|---|---|
| Requests and their answers: an eighth of the node's budget | Reserved before the work, and settled when the answer's size is known. One tenant can hold half, or three fifths with its writes of over 32 KiB, which are counted apart. One credential can hold three quarters, six sevenths with tenants that hold under 46 KiB each, or seven eighths with those under 16 KiB. A request that another node sheds keeps its part for a second | Waits for up to 2.5 s, or for 5 s and more beyond that if it is over 32 KiB, and then is `overloaded`. On a stream, a small request is refused at once, and so is a read whose answer turns out not to fit. Such an answer fills its quota account's share for a second. If it is that of a replay or a discard, the outcome is `unknown`, and a repeat gets the answer |
| Requests that other nodes pass on, from either region: another eighth | Likewise, at the node that serves them, until their answers have left | Is `overloaded`. A write of over 32 KiB first waits at its sender, and is sent again every 0.1 s until its time is over |
| Connections that have shown a token, with their headers, messages half sent and answers not taken: another eighth of a budget of up to 1 GiB, rising to 704 MiB at 4 GiB, and 800 MiB at most | A quiet connection is charged 50 KiB, each unary gRPC call 32 more and each stream 16, besides their headers, and each refusal that gRPC has yet to send 64. A node of 4 GiB holds 10,000 of any kind. A gRPC connection that takes no answers is not read from | Beyond a quarter of this in messages half sent, a credential's large messages are read one at a time, and one that stalls gives way after 0.1 s. If it is all taken, the credential that holds most has connections closed, the largest first |
| Strangers' connections: 64 MiB, or a quarter as much as the last row if that is more. A node with under 512 MiB has as much as the last row | Likewise, by address. They cannot displace any other connection | See new connections |
| The cache of tenants: a sixteenth of the budget, in equal shares for the node's shards | It holds about 140,000 tenants for each 512 MiB. The others are read from the store, in their quota account's turn | Makes others in the same shard read the store more often |
| Handing over tenants: a sixth of the budget. One shard may need 128 MiB at most | A takeover goes in steps, but a replay or a re-seed in the middle of one finishes it at once, so this bounds how many a shard may have: with short names, 120,000 on nodes of 512 MiB and 180,000 from 768 MiB up. In each shard a credential may create tenants until it has made as much as is still free | Its creations in that shard are `quota_exceeded` |

gRPC is handed one frame at a time. A call is charged from its headers, before the next frame is read, until its handler has returned and its last frame has been sent. The charge for its messages ends with it.

One answer is charged three eighths of its pool at most, so that the smallest node can serve the largest item of the ledger. Only one such answer fits at a time.

The kernel holds at most 128 KiB of answers that a caller has no room for. The rest stay in the node, and are charged as above.

Fields that a node does not know are dropped as a request is decoded, so padding goes no further. A scrape of `/metrics` needs no token, but one that has any valid token is not a stranger's, and survives a flood of them.

**Operators have capacity of their own.** An admin's requests about the cluster, such as a failover or the status, draw on 32 MiB that nothing else can use, and never wait behind reads.

`homeport_callers_memory_bytes`, `homeport_turns_running`, `homeport_turns_waiting` and `homeport_connections_evicted_total` show all this at work. [The journal](../decisions/one-gate.md) has the attacks and the numbers.

### New connections

An honest connection is a stranger's until its token has been read, and it may come from the same address as a flood. So **a stranger is judged only by the time that it keeps the node waiting,
and never by time that the node took** (`lobby`, [the journal](../decisions/strangers-and-the-nodes-own-time.md)).

- Once the strangers' pool is a quarter full, new connections wait in a lobby, where each takes a file descriptor and no buffer. It holds 16,384 at most.
  All callers together get three quarters of the limit of open files, or half of a small one; a pool that is out of files is treated as one that is out of memory.
  A connection leaves it only when it has sent something, and addresses take turns. One that stays silent is closed after 10 s, or within 2 s if the lobby is full.
  If the kernel's queue behind it is nearly full too, the addresses that have most in the lobby lose their latest. So they do if the kernel holds more of the newcomers' bytes than the pool may, not counting those that have sent 8 KiB or less.
- While anybody waits, the node asks the kernel every 20 ms which strangers it is waiting for. Those have stalled, and so have those whose request has been judged and had no valid token,
  and those who have taken 48 turns or sent 48 KiB without making one. One that has made the node write to it 96 times before that is closed.
- A stranger that has stalled for 2 s makes room for a newcomer. In a flood, the address that holds most loses connections sooner: as fast as empties the lobby in 2 s, and after 0.25 s of stalls at the least. Half of the pool may stall in peace.
- A stranger that makes the node hold 16 KiB more than a quiet connection is closed at once if the pool is full. It is never made to queue behind another stranger's large message.
- The 10 s for a handshake and headers likewise run only while the node waits for the caller.

## Not defended

An attacker who had not seen the design caused a lapse of the lease, passed the memory budget and failed a neighbour's requests within a quarter of an hour. [Those attacks are mended](../findings/what-got-past-the-gate.md).
A second then did all three again, with compressed gRPC headers. [That is mended too](../findings/what-grpc-held-unseen.md).
[So did a third](../findings/a-third-attacker.md), with pings whose answers could not leave, and those attacks are mended as well, but for one on memory for forwarded writes below.
[A fourth](../findings/a-fourth-attacker.md), who had read the code, did none of the three by requests alone in 40 minutes, but stopped nodes by filling their disks, and passed the budget of a node that was also kept from running. Both are mended.
Later attackers, of an hour each, read no other tenant's data and used no revoked secret. But they passed the budget, locked out an operator and made a lease lapse ([bugs 193, 199, 200, 202, 203, 207, 209 and 210](../README.md#bugs)). Those are mended.
Nobody has yet tried for an hour after the last mend and failed, so expect that there are more. These limits are known. [The journal](../findings/loose-ends-door.md) says why each stays.

**What is trusted**

- **Disks.** Data is not encrypted on them; use an encrypted volume. After a vouch for old disks in a cut, or for those of a survivor, a secret whose revocation they lack works again until the link heals.
  If both regions return on disks from before a revocation, no record of it is left, and the secret works again. A possible loss is listed: revoke again whatever was revoked in its window.
- **Nodes.** One with a valid certificate that lies can do anything, and the only way to revoke a certificate is to replace the authority.
- **An admin's choice of secret.** Guesses at tokens are not slowed, which is safe only for random ones. A node checks only a secret's length, and over gRPC it sees only the hash.

**Callers that cannot be told apart share one fate**

- **An address.** Nothing tells connections apart before their handshakes, so a flood from your own address, as behind a balancer, delays your new ones. With 6,000 to 9,000 the slowest took 3 to 6 s.
  At a gateway, 1,200 to 1,600 that read no answers delayed new connections by 2 to 7 s, and open ones by 0.8 s. Yours can also be closed: if it takes over 0.25 s to answer in its handshake, if the flood fills the lobby and the kernel's queue, or if it
  sends over 8 KiB before it is let in. An attacker with very many addresses does the same to everybody, and on the peers' port can keep a node that restarts from rejoining. On macOS one address is enough for that.
  Put a firewall in front of the client ports, and let only the cluster's own machines reach the peers' port.
- **No token.** A flood of strangers takes their whole share of the slots, and slows or closes probes and scrapes that have none.
- **A credential.** An application that floods thousands of tenants at once gets one turn among the credentials, and its own quiet tenants can be refused. Its clients that stall in the middle of large messages can delay its other large messages by 2.5 s.
- **A connection.** Whoever shares one with a flood loses it too, if it is closed for answers left unread.

**Shares are for each credential or tenant, so whoever has several has more**

- Several tokens have several shares of time and memory, and one more for each pair of them by posing as a gateway.
- A tenant with no quota may fill most of a disk. It leaves the last of it to the others, but several tenants together can take that too.
- Each credential can create tenants in half of the room that is left in a shard, and half again after a takeover or a re-seed, so some twenty together can fill one. Only deleting its tenants frees that room,
  and they make every takeover seconds longer.

**A flood slows the others, until its token is revoked**

- **Processors.** It has all the slots that nobody else wants. With eight nodes and the attackers on six busy cores, a neighbour's writes took 20 to 60 ms at the median, against 2 ms, and up to 0.2 s. Beside a flood of thousands of tenants they took up to 1.6 s,
  and beside reads of tenants that do not exist, 50 ms at the median and up to 0.6 s. A forwarded write fails if its owner answers nothing for about 0.8 s, as when something else starves its machine, since that cannot be told from a cut.
- **The link.** Nothing overtakes a message once it is sent, and a connection may always have 128 KiB under way. A remote read is given 0.5 s, so a flood of large ones on a narrow link can fail a neighbour's whose answers are over 32 KiB. Nothing was tried on a link narrower than 40 Mbit/s.
- **The other region.** A flood is slowed to what the link delivers, but its first 3 to 6 MB on each node are not. On a link of a few Mbit/s those alone are seconds of lag. One that runs through a cut or a change of leader gets 15 s before it is slowed.
- **Large commits.** While a flood holds its half of a leader's memory for requests that are passed on, a neighbour on a node of 512 MiB has room there for one commit of 4 MB at a time. Others wait in no order, and can be `overloaded` after 3 s.

**The accounts are estimates**

- **Messages for a peer that has stopped reading** are outside the budget, up to 32 MiB a connection.
- **The kernel's buffers for receiving** are outside the budget. A caller that has been let in can fill 128 KiB of them on each connection, and megabytes on one that the node has been reading quickly. Bound them with `net.ipv4.tcp_rmem`.
- **What gRPC holds.** A stream that has carried a batch takes about 23 KiB and is charged 16. The 64 KiB buffer of a write that waits for its caller is not charged. A closed connection's charge ends a moment before its goroutines do.
- **Some work is not timed:** the loop's on the answer to a write or on a request that expires, each once for a request whose other steps are; that of gRPC's writer, but for its system calls; and a gateway's in receiving answers from the nodes.

## The console

The console's content security policy allows no inline code, and makes the browser refuse to treat any string as HTML. It allows no other origin, except that a failover's dialog
may ask a few nodes of the other region for `/v1/status`, with the operator's token. That is the only route that a page of another origin may read.

## Credentials in a fault

- **During a cut** either region can make, rotate and revoke credentials (for a tenant's secret, only revoking works without the lease), and the other learns of it when the link heals. A revocation always prevails. So to stop a stolen
  token during a cut, revoke it in both regions, even if one was taken over, and if it was an admin's, look for credentials that it made. If a name was rotated on both sides, only the later secret, by the nodes' calendars, is valid once the link heals.
  The answer has `"provisional": true` if the other region has not recorded the revocation or `PUT` within a second, even of a name that is new here, since the other region may have made it. That region may still honour the old secret, and so may this one if it
  loses its disks before the link heals. `homeport credential` says so too. Repeat the request until the answer no longer says so, and after a possible loss.
- **A directory that may not be its region's only one** acknowledges no change: a `PUT` is refused, and a revocation is recorded but answered `unavailable`. That is so until a new or restarted directory has been confirmed or vouched for, and it judges no token until then.
  If a region was started again on other machines while its former ones may still run, it is so in both regions until you stop those and run `homeport vouch replaced` in each region that the refusal names. In a cut, a region that has not heard of that answers `provisional`.
- **A node that cannot be sure of its list** answers every token but the bootstrap one with `unavailable`, so clients go elsewhere. That is so from its start until it hears from
  its directory, and from 6 s after it last did (longer in a region of over 100 nodes). A region that was down, or frozen for a second, first asks the other what was revoked meanwhile.
  If the link is cut it goes on after 2 s, provided that it has its lease. Without one it may have been taken over, and if it lost power as a whole its disks may be old. It then waits for the link or, unless it was
  taken over, for a vouch. If it has itself taken over, `vouch disks` is that word, and gives up the revocations that only the other region has. A region whose directory cannot record a revocation that it has heard of stops judging too. The status says when a region waits.

## Gateways

A gateway has no secret, and the nodes trust it no more than any other client. Each request that it passes on has its caller's own token, and the node judges and charges
that token. So anybody may open a gateway's kind of connection, and gains nothing by it. The connection counts as a stranger's until it has carried a valid token, and then as that of the first two credentials that it has carried.
One that is revoked stops counting within a second, and a connection that has had none for 10 s is closed.

A gateway shares memory between its callers as a node does, but its gate has eight slots for each processor, since it has no lease to protect. Strangers may have half of them. So one caller's flood can slow the others there by hundreds of milliseconds.

The gateway does see its callers' tokens, and keeps them in memory, so whoever controls it can act as any of them. It asks a node whose each new token is, 64 at a time at most, and turns
strangers away itself. It asks again every five minutes. A revocation holds at once, since it is the node that judges. What it remembers of a role cannot grow old, because a credential
that is given another role must be given another secret. A gateway does not accept a gateway's kind of connection itself, so a stranger's connection has one token asked about at a time.

## Tokens, cursors and ids

A read-your-writes token carries a MAC, so a caller cannot make a read wait for a write that was never made. The key needs no set-up: each shard draws its own
and keeps it in its log, where both regions have it and no client sees it. A forged token is `invalid`. One that names a key which the shard lacks may be genuine,
from before a region lost its disks; it is `lost` (in a cut, `not_caught_up`) after at most one question to the other region. A log's `mark` is signed in the same way.

Cursors, ETags and the ledger's ids are not signed, and need not be. They only name a place among what the caller may read anyway, and nothing waits for them.
