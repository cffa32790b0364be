# What stays undefended, and why

The list under [Not defended](../../docs/operations/security.md#not-defended) was gone through for anything by which one cheap caller can stop the others, or read their data. Nothing on it reads data.
Four things could stop others, and are mended: [a tenant with no quota](../bugs/68-a-quota-did-not-bound-a-cut.md), [stuck reads](../bugs/81-stuck-reads-took-every-slot.md),
[the kernel's queue of connections](../bugs/82-a-flood-overflowed-the-kernels-queue.md) and [its buffers for strangers](../bugs/83-strangers-filled-the-receive-buffers.md). What follows is argued, and was not measured again.

## An honest connection that is slow, at a flood's own address

Until its token has been read, it has the same address as the flood and has sent the same bytes as a stranger that stalls. Any rule that keeps it keeps the stranger too, and memory is finite, so one of them must be closed or
wait. The node closes first whoever has kept it waiting longest. Connections that have shown a token are in another pool, and are not touched.

To hold back the redials of a credential whose connections were evicted would need its address, and so would hold back the honest caller there too. The PROXY protocol would tell callers behind a balancer apart. It is a feature, and was not added.

## Secrets that an admin chooses

Only an admin can choose one. The HTTP interface demands 20 characters, the bootstrap token 16, and the Go client now demands 20, where it took any. No check can tell whether a string is random, and over gRPC the node is sent only a hash.
To slow guesses would mean to slow an address, and so would let a stranger slow the honest callers there. A secret that the system makes has 130 random bits.

## A revoked secret after a vouch for old disks

The region's disks lack the revocation, and the only other record is across a cut. Nothing that the region can read differs from a history in which there was none. So it refuses every token until the link heals or an operator vouches,
and after that rests on the operator's word. `TestARegionThatRestartsInACutJudgesNoSecretUntilItIsVouchedFor` shows the wait.

## Receive buffers of callers that have been let in

Their connections are bounded in number, and each buffer by `net.ipv4.tcp_rmem`. A fixed smaller buffer would turn off the kernel's tuning, and slow every large write from far away. The node's own memory does not depend on them.

## Many tokens, many tenants

A share can only be given to something that the node can name. Whoever an admin has given twenty credentials has twenty shares, and an application's token may act for every tenant. A limit on one application's tenants would also be one on the honest application that has them all.
The deletion of tenants, a list of revoked certificates and encryption on the disk are features, and were not added.

## Delays beside a flood

These are bounded, end when the flood's token is revoked, and an operator has capacity of their own with which to do that. Three can fail a neighbour's request, with an error that passes: a large remote read on a narrow link, the first write
that waits for a region which a flood has put behind, and one of several large commits on a small node. They were not mended.
