# 704. A rehearsal wrote to the real cluster

**How it showed.** `homeport restore`, with a rehearsal's `cluster.json`, rewound the real cluster's records.

**Cause.** The copied directory has the real nodes' addresses, and gives them out as routes. It has the real
credentials too. No client asked which cluster a node was of.

**Fix.** The answer to a connection's first ping names the cluster, and the Go client sends no call before it has that
(`client/identity.go`). It keeps to the name in `Config.Cluster` or `cluster_name`, or else to that of the first
listed node to answer. Gateways and commands use that client. A command also refuses a file whose nodes are of two
clusters.

**Cost.** A command whose file has no `cluster_name` waits half a second for a listed node that is silent.

**What stands.** Clients tell clusters apart as nodes do, by name. A call reaches a namesake only if that also honours
the client's token and has a certificate that the client trusts. Such a cluster is what a client must see after its own
has moved to copies of its disks, or been founded again, so it cannot be refused. `homeport rehearse` refuses the
original's name. Nodes of 0.2.0 give no name, and clients of 0.2.0 check none.

**Test.** `TestNoCallReachesAnotherCluster`.

**Found by** an independent test of the tools, made by a model.
