# 730. A refusal outgrew its trailers

**How it showed.** From about 100 failed conditions on, stock gRPC clients saw a reset stream in place of
`FAILED_PRECONDITION`, and retried.

**Cause.** The whole `Error` went in a trailer, with a key and an ETag for each operation. Clients may take only 8
KiB.

**Fix.** A status that would not fit gives up the end of its detail, and then the keys and ETags of its last
operations. It keeps the number of every one.

**Cost.** A unary caller must read those records to learn their ETags. HTTP and `Exchange` are as before.

**Test.** `TestARefusalFitsInTheTrailersOfAStockClient`.

**Found by** an independent test of the clients, made by a model.
