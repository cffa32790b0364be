# 730. A refusal outgrew its trailers

**How it showed.** From about 100 failed conditions on, stock gRPC clients saw a reset stream in place of
`FAILED_PRECONDITION`, and retried.

**Cause.** The whole `Error` went in a trailer, with a key and an ETag for each operation. Clients may take only 8
KiB.

**Fix.** A status that would not fit gives up the end of its detail, then its operations' keys, which the caller has,
and only then the last ETags. It keeps the number of every operation. `etags_omitted` counts those ETags, since an
empty one otherwise means that there is no record.

**Cost.** A unary caller must read those records to learn their ETags. HTTP and `Exchange` are as before.

**Why no fix can give every ETag.** Promise B19 asks for them, and a unary call falls short of that from a few hundred
failed operations on. A failed call gives a stock caller only its metadata. 8 KiB of trailers hold 6,144 bytes of
status, which travels in base64. An ETag has a random incarnation of 8 bytes, and 1,000 records may each have another,
so no encoding fits them. The other ways are worse:

| Way | Why not |
|---|---|
| Answer OK, with the refusal inside | Existing callers would take a refused commit for a made one |
| Send a message before the status | A stock client drops it |
| Keep the ETags for a second call | The caller has one already: it reads the records |
| Refuse unary commits that could fail so widely | Commits that succeed today would fail, and nobody would learn more |

No answer is wrong meanwhile. Every failed operation is listed, and the refusal says which ETags it lacks.

**Test.** `TestARefusalFitsInTheTrailersOfAStockClient`.

**Found by** an independent test of the clients, made by a model.
