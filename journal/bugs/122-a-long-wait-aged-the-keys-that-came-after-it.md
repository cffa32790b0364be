# 122. A long wait aged the idempotency keys that came after it

**How it showed.** East waited an hour for a re-seed. West made a write, East got the snapshot, and West died. Half a minute after the write, its repeat was made again in East.

**The cause.** A shard ticks only while it can be read, and a tick added all the time since the last one to its age. So the first tick after a wait made the keys that had just arrived an hour old, and a takeover let them expire.

**The fix.** A tick adds at most 20 s (`mirror/upkeep.go`). A shard's age may be too little, but never too much.

**The test.** `TestALongWaitForAReseedDoesNotAgeTheKeysThatItBrings`, in `test/stories`.

**What it cost.** The time that a shard waits no longer counts toward the retention of its logs and keys.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
