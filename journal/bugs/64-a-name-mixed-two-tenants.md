# 64. A name that was created again mixed two clients

Still open, if both creations have one home, or if the token is older than its tenant.

**How it showed.** In a cut, Alice signed up as `acme` in East. A takeover undid that, and Bob signed up under the same name in West. After the heal Alice's token read Bob's records, and Bob's listed Alice's stranded documents.

**The cause.** Tokens and items of the ledger went by the tenant's name alone.

**The fix.** The API already tells two tenants of one name apart by the home that each was created with. A tenant's secret now records that home when it is made, the node attaches it to each request, and the shard refuses it for a tenant with another
(`shard/scope.go`). Commits and decisions are judged in the order of the Raft log. No tenant's token sees or decides the items of a stranded creation with another home, open or closed, unless an operator has forced that creation.

We did not tie a secret to the creation itself. A client that repeats its creation after a takeover, as it should, would then lose its token.

**What is open.** Two different clients who create one name with the same home are one tenant to Homeport, which cannot tell the second from a retry. A secret that was made before its tenant existed in that region, or before this fix, is tied to nothing.
`TestTwoClientsWhoCreateOneNameWithOneHomeAreNotMixed` and `TestATokenThatIsOlderThanItsTenantIsNoGoodForAnotherOfThatName` show these, and are expected to fail.

**The test.** `TestANameThatIsCreatedAgainMixesNoTwoClients`.

**What it cost.** A tenant's secret can be made or rotated only while its shard can be read; revoking needs only the directory. A request of a tenant's token carries a few more bytes between nodes, and a read looks at the cached row once more.

**A bug that the fix caused.** A gateway set a request's scope as a node does, and sent it on. The node took that for a second body, and refused the request before it had read its id, so the gateway never
had an answer. Every read with a tenant's own token through a gateway was `unavailable` after 10 s. A gateway now sends no scope, and that refusal has the id.
The tests are `TestContractThroughGateways` and, in `client`, `TestARequestThatIsRefusedBeforeItsIDIsReadIsStillAnswered`.
