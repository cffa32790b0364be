# 2492. A session outgrew its cookie

**How it showed.** An exported session passed a browser's 4 kB at 45 tenants. A browser then keeps the older cookie, and the user misses the later writes.

**Cause.** It was JSON in base64, at 92 bytes a tenant, and most of those repeat from one tenant to the next.

**Fix.** A session of over 2,000 bytes is compressed. One of 100 tenants on a cluster of one shard a region went from 9,188 bytes to 2,656. On the default cluster, whose many shards share less, it is 3,939, and 45 tenants take 2,082. Both forms are read.

**What is left.** It still grows with each tenant. We would not drop the oldest tokens, since that hides a stranded write, nor raise an error, since a session may be kept anywhere. The guide gives the size.

**Cost.** Clients of 0.4.0 refuse the compressed form as damaged.

**Test.** `TestASessionOfAHundredTenantsFitsACookie` in `test/clients`, and `test_a_long_session_of_0_4_0_is_taken_up`.

**Found by** a model, testing on real processes.
