# 64. A name that was created again mixed two clients

**How it showed.** In a cut, Alice signed up as `acme` in East. A takeover undid that, and Bob signed up under the same name in West. After the heal Alice's token read Bob's records, and Bob's listed Alice's stranded documents.

**The cause.** Tokens and items of the ledger went by the tenant's name alone.

**The fix.** A tenant is known by the request that created it: its home, and a hash of its idempotency key (`shard/scope.go`). The Go client, or else the first node, gives a creation that has no key one of its own.
So only a retry under the same key, or a replay, makes the same tenant again.

- A tenant's secret records that identity when it is made, the node attaches it to each request, and the shard refuses it for any other tenant. Commits and decisions are judged in the order of the Raft log.
- A secret for a name that has no tenant is refused, since nothing tells whose tenant will get the name.
- The stranded writes of one tenant are not replayed into another, and the other's tokens neither see nor decide them, open or closed, unless an operator has forced the stranded creation.

**An attempt that fell short.** At first the home alone told two tenants apart, so that a creation could be retried without a key. Two clients who chose the same home were then still one tenant.

**Five holes in the fix.**

| What went wrong | Now |
|---|---|
| A disk returned with Alice's write, and not with her creation, which a takeover had filed already or the log had trimmed. Bob's token listed that write, and could force it | A returning replica says which tenant each write was made in |
| A rotation tied Alice's new secret to the tenant that had the name by then, which was Bob's | It is refused |
| Alice's creation was rescued, and Bob's write was stranded in that term. It was taken for hers: he could not see it, and once her creation was discarded nobody could replay it | A rescued creation's term says nothing of a stranded write |
| Alice's write was rescued as a command of a Raft log, and her creation was destroyed. Bob's token listed the write, and could force it | The leader names the tenant in each commit that it proposes, which takes 14 bytes of the Raft log. A rescued write that names none, such as one from a batch of the other region's log, is shown to no tenant's own token |
| East had been taken over unheard, and still showed Alice's tenant. Bob asked it for his secret, and got one for hers. If their credentials had the same name, that passed for a rotation | A region that holds no lease neither makes nor rotates a tenant's secret. It still revokes |

**What no fix can reach.** A request for a new credential names only the tenant. If Alice's is made after Bob has the name, it is the same request as Bob's, and gets a secret for his tenant. The same holds for all that an `application` token asks.
A backup and an import also go by the name. A tenant that they create is a new one, to which no older secret or stranded write belongs; one that exists gets the records, whoever created it.

**The tests.** Those of `test/stories/requests/scope_test.go`, and `TestACommandThatIsRescuedFromTheRaftLogIsKeptFromAnotherTenantOfItsName`.

**What it cost.** A client that repeats an undone creation without its key gets another tenant: it needs a new secret, and its stranded writes wait for an operator to force the creation.
A tenant's secret can be made or rotated only once the region has the tenant, while its shard can be read, and while it holds its lease; revoking needs only the directory. A tenant's row, and each request of a tenant's token between nodes, is about ten bytes longer.
Tenants and secrets from before the fix have no such hash. Such a secret is good only for such a tenant.

**A bug that the fix caused.** A gateway set a request's scope as a node does, and sent it on. The node took that for a second body, and refused the request before it had read its id, so the gateway never
had an answer. Every read with a tenant's own token through a gateway was `unavailable` after 10 s. A gateway now sends no scope, and that refusal has the id.
The tests are `TestContractThroughGateways` and, in `client`, `TestARequestThatIsRefusedBeforeItsIDIsReadIsStillAnswered`.

**Found by** an independent review of `cd3f5b49`.
