# 99. A gateway showed its counts of bytes to a revoked token

**How it showed.** An admin's token was revoked in both regions. A gateway that had seen it before still showed it `process_network_*` on `/metrics`. Those tell how large a tenant's write was. No other route honoured the token.

**The cause.** A gateway remembers a token for five minutes, and leaves it to the nodes to judge each request. No node sees a scrape.

**The fix.** A gateway shows those counts to nobody. To ask a node, as is done for a profile, would hold up the scrape just when no node answers.

**The test.** `TestAGatewayShowsNobodyHowManyBytesItSent`, in `internal/node/api`.

**What it cost.** Take a gateway's traffic from its machine's own metrics.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
