# 730. A refusal outgrew its trailers

**How it showed.** From about 100 failed conditions on, stock gRPC clients saw a reset stream in place of
`FAILED_PRECONDITION`, and retried.

**Cause.** The whole `Error` went in a trailer, with a key and an ETag for each operation. Clients may take only 8
KiB.

**Fix.** A status that would not fit gives up the end of its detail, then its operations' keys, which the caller has,
and only then the last ETags. It keeps the number of every operation. `etags_omitted` counts those ETags, since an
empty one otherwise means that there is no record.

**Cost.** A unary caller must read those records to learn their ETags. HTTP and `Exchange` are as before.

**Why some ETags stay out.** A unary call that fails carries no message, and 1,000 ETags alone are over twice what its
trailers hold. To answer OK with the refusal inside would have existing callers take a refused commit for a made one.

**Test.** `TestARefusalFitsInTheTrailersOfAStockClient`.

**Found by** an independent test of the clients, made by a model.
