# 157. `verify` cleared tenants that differed

**How it showed.** A tenant whose digests differ is looked at again, since writes may have been in flight. That look could call it alike though it was not, in two ways.

**Cause.** A region that is behind or damaged passes its reads on to the other, so East could be compared with itself. And the second look did not compare quotas.

**Fix.** `verify` takes no answer that was passed on (`snapshot.Reader.Only`), and names a tenant of which it gets no other. It compares the quotas in force.

**Test.** `TestASecondLookClearsOnlyATenantThatIsAlike` in `internal/operate/verify`, on scripted regions. It was not shown on a real cluster.

**Cost.** Regions whose `default-quota` differs are now said to differ.

**Found by** an independent tester of the operator's tools, by reading.
