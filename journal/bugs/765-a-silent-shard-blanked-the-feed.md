# 765. A silent shard blanked the feed

**How it showed.** One shard's nodes were paused. Every poll without `wait` was refused, and no other shard's changes came.

**Cause.** The shard whose turn it is goes first and alone. It used up the page's time, and a refusal has no cursor that could pass the turn on.

**Fix.** An empty page is refused only if every shard was asked and no place moved. A node also remembers a shard that kept a page waiting in vain. Its pages do without that shard, and say `behind`, until one read in the background is answered.

**Cost.** The first page at each node still waits 2 s.

**Test.** `TestASilentShardCostsTheOthersNothing`.

**Found by** a review of the code, made by a model.
