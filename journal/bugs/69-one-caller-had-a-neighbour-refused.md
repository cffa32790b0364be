# 69. One caller could have a neighbour refused

**How it showed.** An application named a tenant so that what it held was counted against a chosen victim. And a tenant with two large commits under way had its small writes refused during somebody else's flood.

**The cause.** Quota accounts are counted in a table of cells, by a hash that had no secret. And a share is judged against what is free just now. So an account that holds much falls over its share when a flood
takes the rest, and everything that it then asks for is taken for a flood.

**The fix.** Each process seeds the hash with a random secret. A simulation leaves that zero, so that it takes the same course every time. Writes of over 32 KiB are charged to an account of their own
(`quota.Account.ForWrite`), both where they enter and at their leader.

**The tests.** `TestNobodyCanNameATenantThatIsTakenForANeighbour` and `TestASmallWriteIsServedBesideLargeOnesAndANeighboursFlood` in `internal/node/api`, and
`TestALeaderServesASmallWriteBesideLargeOnesAndANeighboursFlood` in `test/stories`.

**What it cost.** A tenant that floods with both kinds of request can hold three fifths of the memory for requests, where it could hold half.

**Found by** an independent review of `cd3f5b49`.
