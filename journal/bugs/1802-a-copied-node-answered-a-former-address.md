# 1802. A copied node answered its peers at a former address

**How it showed.** Seed 395. Two nodes had moved, on empty disks, and a copy of the third had run for a while. The region then never formed its directory. No answer was wrong.

**Cause.** The two told the third of its copy's disk. It takes a new ID only on their refusal, and asked for that with a heartbeat to where its cluster map had them. With no directory, no map would correct that.

**Fix.** It also sends that heartbeat to where the peer has called from.

**Test.** `TestAPeerThatTellsOfALaterDiskIsAnsweredWhereItCallsFrom`. The seed passes at `af4c072f` with this change alone.
