# 151. A commit refused a deep document, and any role listed the logs

**How it showed.** A commit over HTTP refused a document nested 10,000 deep, which is within the limits. And a tenant's token could `GET /v1/logs`, though its role may not read logs. The names told it nothing that the routes do not.

**Cause.** The operations were decoded as one value, so their two levels counted towards the parser's limit. The list of logs is made from the routes, and was authorized as those.

**Fix.** The operations are decoded one by one. The list is authorized as a read of a log.

**Test.** `TestACommitTakesADocumentThatIsNestedAsDeepAsARecordMayBe` in `internal/node/api/rest`, and a row in the roles of `test/contract`.

**Cost.** None.

**Found by** an independent tester of the clients.
