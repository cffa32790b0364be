# 970. A deletion beside a lost write stopped its shard

**How it showed.** A stranded write of over 4 KB was damaged on all six replicas, and another tenant of its name was deleted. The shard was held again and again, and the deletion never ended.

**Cause.** A large item's operations and undo have keys of their own. Only the item itself was ever set aside, so every command that read a lost part was made void, and the leader proposed its own steps again.

**Fix.** Parts are set aside as items are (`shard/lostitems.go`). A sweep that spares a write which it cannot read keeps all the name's dictionaries: it used to drop the one that the write needed once it was found.

**Cost.** The deletion does not say `purged` while those dictionaries are kept (`shard/purge_leftovers.go`). If the name has a new tenant by the time that the write is found, that lasts until this one is deleted too, since a dictionary does not say whose it is.

**Test.** `TestADeletionBesideANamesakesLostWriteStopsNobody`, `TestADeletionKeepsTheDictionaryOfANamesakesLostWrite`.

**Found by** an independent test of the core, made by a model.
