# HTTP as a translation, without re-encoding

2027-01-04

**The problem.** A document must come back byte for byte, also inside a page, a log entry or the ledger. And HTTP and gRPC must not drift apart in what they accept.

**The plan was huma's handlers.** Reading them showed three things in the way. They write with `encoding/json`, which compacts a `json.RawMessage`. They take an empty header for an absent one, so
that `If-Match: ` from a client with a bug would be an unconditional write. And they refuse a body whose `Content-Type` is curl's default. Each has a way around it, and together those left
nothing of the handler.

So a route is a row in a table, with a function from the HTTP request to a `pb.Request`, and from there on HTTP and gRPC are one path. Answers are written from the protobuf descriptors, with documents
spliced in; the same descriptors give the schemas, so there is no second set of types to keep in step. huma builds the OpenAPI document and the schemas of request bodies. A GET of 1,000 bytes takes
4.3 µs in this layer (`BenchmarkHTTPGet`), test recorder included.

**Traps.**

- `ServeMux` redirects a path with `..` in it, and a client may follow with its PUT. Such paths are refused.
- Two bytes of protobuf, or three of JSON, make an empty operation of about a hundred in memory. Operations are counted before they are decoded.
- `Homeport-Epoch: 0` would have meant any epoch, as zero does in protobuf. It is stale instead.
- `"dry_run": null` and `"dryrun": true` would both have started a real failover. Both are refused.

**What the tests found.** The contract test, on its first run, saw a restarted node show less than it had before. Its own copy was rightly silent while it caught up, but it passed the read to a
follower that had not yet heard of the last commit. Such a read now goes to a leader, after a quorum read.

schemathesis found no crash and no answer outside its schema. Its first run reported 26 mismatches, all in requests. Six were too lenient, such as a cursor of a thousand zeros. Four were rules that the
document left out: the two forms of an operation, the names in a move, `accept_risk`, and which role takes a tenant. Nearly all the rest were made-up tokens and cursors, and conditions that did not
hold, which are rightly refused; its configuration now says so.
