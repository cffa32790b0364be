# 04. Two containers on one machine shared one watermark

**How it showed.** Two nodes ran in containers with the same user, path and `/dev/shm`. A plain restart of one then stopped its shards, and an old disk could pass for current.

**Cause.** The memory was named after the folder's path alone. Each start also deleted the memory of any folder that it could not see.

**Fix.** The name includes the cluster's and the node's, and the process locks the file (`system/shm`). A second process with the same names and path gets no memory, and so no proof. A node deletes no other node's memory. Only `homeport local` does, for the clusters that it made.

**Tests.** `TestNodesWithOnePathKeepTheirMemoryApart` and `TestOnlyMemoryThatWasMarkedIsFreedWithItsFolder`, in `internal/system/shm`.

**Cost.** A node that is gone leaves one page of memory until the machine's next boot. The first start after an upgrade finds no proof, as after a reboot.

**Found by** an independent review of `cd3f5b49`.
