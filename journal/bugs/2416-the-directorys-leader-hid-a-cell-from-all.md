# 2416. The directory's leader hid a cell from every node

**How it showed.** In a region of six nodes, the directory's leader lost its paths to the other cell. Two sound nodes that reached everybody then refused every read and write of that cell's tenants, until the leader was stopped.

**Cause.** The directory marks as down whoever its leader does not hear, and no request was ever passed to such a member.

**Fix.** A node whose request has been round the other replicas in vain asks those members itself, and passes requests to any that has answered in the last 1.5 s. It sends no write to one that may be dead, since that would turn a refusal into an unknown outcome.

**Cost.** The first request after a quiet spell waits about 30 ms more. The status still calls those nodes silent, which is [bug 2417](2417-a-node-that-cannot-hear-another-cells-leader.md).

**Test.** `TestANodeServesACellThatOnlyTheDirectorysLeaderCannotHear`.

**Found by** a model, testing on real processes.
