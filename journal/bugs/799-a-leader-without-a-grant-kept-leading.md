# 799. A leader without a grant kept leading

**How it showed.** A shard's leader was cut off from the directory's nodes alone. The shard took no write while that lasted, though two replicas reached everybody.

**Cause.** A replica's handicap counted its routes to the other region, and not that to its own directory.

**Fix.** It counts that too, and above the others. The usual handover follows. If the directory is down, all replicas have that handicap, and nothing moves.

**Cost.** None known. The shard still stops for a few seconds.

**Test.** `TestALeaderThatIsCutOffFromTheDirectoryGivesWay`.

**Found by** an independent test of ownership, made by a model.
