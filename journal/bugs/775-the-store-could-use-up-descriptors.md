# 775. The store could use up the descriptors

**How it showed.** By reading: a store that outgrew a quarter of the limit on open files, beside full pools of connections, would stop its node.

**Cause.** Every segment stayed open.

**Fix.** At most an eighth of the limit stays open (`pagecache`). Other segments are opened for each read, and removed only once their last reader has left.

**Cost.** Two more system calls for each read of such a segment, and those reads are not batched.

**Test.** `TestFilesThatStayOpenTakeOnlyTheirShareOfTheLimit`, `TestAStoreThatMayKeepNoFileOpenServesEvenItsOldViews`.

**Found by** the project, which had admitted it.
