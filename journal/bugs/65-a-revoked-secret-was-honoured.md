# 65. A revoked secret was honoured

It showed in five ways, which `test/stories/credentials/revocation_test.go` has. The rules are in `directory/credential_lease.go`.

| How it showed | Cause | Fix |
|---|---|---|
| A region whose directory's disks hung honoured a secret that the other had revoked | The credential lease was renewed on a quorum read, which needs no disk | Nothing is renewed while a known revocation is uncommitted |
| A deposed region returned in a cut, and honoured a secret that was revoked while it was down | Two seconds of silence counted as having caught up | Silence counts only for a region that has its lease, or a vouch and is not deposed |
| A region on old disks honoured a secret after a moment of link | Its lease record was confirmed, and that passed for its credentials too | The directory records, in a document, the restart after which it last caught up on credentials, and grants nothing before |
| A removed node honoured a secret after its revocation was acknowledged | A new leader did not know that its predecessor had granted to that node | A revocation waits out every credential lease that an earlier leader can have granted |
| A revocation in a cut was lost with its region's disks, and nothing said so | No design can keep it, but the answer and the alarm were silent | The answer says `provisional` until the other region has it, and the alarm of a loss names revocations |

The first fix had two holes. A vouch stands until the regions meet, and so covered a region that went down again and was taken over. It now counts only until the region is next absent.
And the command line and the Go client dropped `provisional`. They now show it, the client through `EndCredential` and `RotateCredential`.

**Cost.** A region that was down or frozen and has no lease now answers every token but the bootstrap one with `unavailable` during a cut, until the link heals or it is vouched for.
Between two sites that includes reads after a stall of over 5 s. A revocation takes a round trip to the other region, a second at the start of a cut, and up to 7 s after a change of the directory's leader.
A data folder from before this change lacks the document, so if its first start is in a cut, its region waits in the same way.

**Found by** an independent review of `cd3f5b49`.
