# 782. Merges outran the link

**How it showed.** One client that patched a record of 500 KB built over 20 s of lag on a healthy link.

**Cause.** A write counted as undelivered by the size of its request, though its entry has the whole document. Room on the disks was counted in the same way.

**Fix.** On the link it counts by its entry. On the disks it counts by the documents that it may make, at the leader and, through the entry's notice, at followers.

**Cost.** Near a full disk, an add or a merge is weighed as if it were to its tenant's largest document.

**Tests.** `TestAddsToALargeRecordDoNotOutrunTheLink` and `TestAddsTakeRoomByTheDocumentsThatTheyMake`.

**Found by** an independent test of the store, made by a model.
