# 1142. A later term completed a takeover

**How it showed.** An unconfirmed answer called a takeover `complete` with 115 of its 190 stranded writes. A second takeover had interrupted the rejoin.

**Cause.** A shard that has yet to hear of a takeover lists nothing. The router allowed for that only in the newest term, though a shard may be several terms behind.

**Fix.** While a region is deposed or an answer is unconfirmed, no takeover is complete unless every shard lists it. The router looks before it asks the shards, as well as after.

**Cost.** At such times an old takeover of only some shards, such as a `reseed`, is listed as incomplete too.

**Test.** `TestALaterTermDoesNotCompleteATakeoverThatAShardHasYetToHearOf`.

**Found by** an independent audit of recorded requests, made by a model.
