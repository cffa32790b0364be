# Trusting credentials for a few seconds

2027-01-04

**The problem.** A node judged callers by the last list of credentials that it had, even one read from its disk. So a restarted region
honoured a token that was revoked while it was down, for about 2 s, and acknowledged its writes. On old disks it served a token that both
regions had revoked. A frozen or cut-off node had the same hole, for as long as the fault lasted.

## Options

| | |
|---|---|
| Wait for one update after a restart | It mends the restart of one node only. The directory may itself be behind the other region, and a frozen node never restarts |
| Judge only while the region holds its lease | A lease says nothing of the list's age: the witness grants it, and any neighbour passes it on. And a fenced region must still serve reads |
| Ask the directory at each request | It puts the directory on the path of 325,000 requests a second |
| **The steward grants trust, 6 s at a time** | Chosen. It rides on the reports and updates that nodes exchange anyway, and costs the steward two barriers a second and a caller one reading of the clock for each batch |

These were weighed by argument; only the last was built. `directory/credential_lease.go` has its three rules.

Bounded trust alone would let a frozen node honour a secret for up to 6 s after the operator was told that it was revoked. So the answer
waits until every node has reported the change or has run out of trust. Nodes report such a change at once, and the wait is long only in the
first seconds after a node falls silent.

A region whose trust has lapsed asks the other for its list, with a nonce, before it grants again. In a cut nobody answers, and P4 says to
go on, which it does after 2 s. A directory that restarted as a whole may be on old disks, and waits for the link or a vouch, as its shards
do. The bootstrap token needs none of this, so an operator can always vouch.

**The price.** A region whose directory has had no leader for 6 s used to serve unconfirmed reads to every caller. It now answers
`unavailable` to all but the bootstrap admin, and clients go to the other region. It could not have heard of a revocation.

## On real processes

On `homeport local` under `homeport record --rate 800`, every node was asked 50 times a second with a good token and with each revoked one.
No revoked token was honoured, and the good one was never `unauthenticated`.

| Fault | The revocation took | `unavailable` for the good token |
|---|---|---|
| None | under 0.01 s | Never |
| In a cut, each node of East frozen in turn | 7.2, 15.0 and 6.2 s | Only at the frozen node, 0 to 12 times as it woke |
| East frozen for 9 s | 0.01 s, in West | 2 or 3 times a node |
| East killed and restarted | 0.01 s, in West | About 75 times a node, or under 2 s |

The 15 s is the time limit of an order, so that request most likely went to the directory's leader just as it froze; the retry was answered at
once. Any order that is passed to a frozen leader waits so long, and that is not mended.

## Two rotations in one cut

Each side revoked the old secret and added its own, and the union had both. Now only the latest secret of a name is valid. A new one is dated
after every one that its region knows, so a wrong calendar can choose between two concurrent rotations, and can never revive a loser.
Revoking both would have locked the application out at the moment of healing.

## What went wrong

- We first kept the steward's contact with a departed node until its trust ran out. That stopped the steward from hailing removed
  founders, and `TestRemovedFoundersDoNotFoundTheRegionAgain` saw them found a second region. Now only the time is kept.
- Streams were already checked at each batch, but a unary or HTTP read that waited 30 s was not, and could show what was written after its
  caller was revoked. It is checked again before it is answered.
- A region that was frozen for 2 to 5.4 s still had trust, and honoured a token that the other had revoked meanwhile, even for writes. Our story had frozen it for 10 s.
  A node now drops its trust when it has not run for a second, and ignores the grants that it asked for before. A shorter freeze still passes for delay on the link.

## What no design can close

During a cut, a region cannot know what the other revoked; `homeport credential revoke` therefore tells both. After a vouch for old
disks in a cut, a forgotten revocation is forgotten until the link heals.
