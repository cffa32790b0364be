# Signing tokens

2027-01-04

**The problem.** A token ended in a checksum without a key. Any caller could raise the offset, mend the checksum, and have a read wait 30 s
for a write that nobody had made. `TestAForgedTokenNeverWaits` does that.

## Where the key lives

A genuine token must never be called invalid, and a write must have the same token in both regions, in a repeat and in the ledger.

| | |
|---|---|
| Derive it from the admin token | It changes when that does, node by node |
| A new secret in each node's configuration | More to set up, and one mismatched file makes genuine tokens invalid |
| In the directory, merged like credentials | Each region founds its directory alone, so there are two keys, and more after lost disks. A shard could have an entry before its node had that entry's key |
| **In the shard's log, with each span** | Chosen. Whoever has an entry has its key, so takeovers, cuts and re-seeds need no new rule |

Only the last was built. A shard's first command brings random bytes, which keeps the replicas deterministic. The key lasts as long as the
region's disks, so a token of an incarnation that has not arrived yet can still be verified, and may wait.

One case cannot be decided: an unknown incarnation with a MAC of no known key. It is forged, or its key was lost with the disks. It
is therefore never `invalid`, and it does not wait either. The leader in the token's own region calls it `lost`, once the peer shard agrees with its
log. The checksum stays, so that a damaged token, or another tenant's, is still `invalid`.

**A wrong guess.** We first let the other region answer such a token with `not_caught_up` and "read in east", so that a forger could cause no
traffic on the link. Seed 7100507, the one failure in 1,500, showed a client being told that for ever. It now asks the token's region once.

## What it costs

`go test ./internal/core/shard/ownership -bench Token`, on a quiet machine, 8833294 and c63a95b alternately. Nanoseconds, three runs each:

| | Before | With SipHash-2-4 |
|---|---|---|
| To make a token, which every read and write does | 103, 92, 81 | 176, 167, 160 |
| To check one | 43, 40, 39 | 273, 282, 287 |

At the peak, 327,000 made and 25,000 checked a second, that adds 0.03 of a core to about 16. We did not look for it in a whole cluster, whose
noise is far greater. A token grew from about 24 characters to about 35.

In the same runs, HMAC-SHA-256 alone took 172 to 189 ns with its state reused, and two blocks of AES 25 to 28 ns. AES would save a hundredth of a
core at most, and needs an expanded key for each span and a CMAC around it. SipHash takes its key as a value, so a position simply carries it.

## Other opaque values

A log's mark is a token, and is signed. Cursors, ETags and the ledger's ids are not. A cursor only moves the start of a scan within what the
request was authorized for; an id holds its tenant, which is authorized; an ETag is only compared. None makes anything wait.
