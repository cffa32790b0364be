# 1051. One large commit stalled a narrow link

**How it showed.** On a healthy link of 3 Mbit/s a commit of 4 MB crossed after 85 to 107 s, with `link_stalled` and ten
offers of the lead. The same bytes as four commits took 12 s.

**Cause.** The receiver saw no progress inside one message. The sender allowed a large batch the time that it needs at
4 Mbit/s. After that the lead moved, and the new leader sent the entry from its start.

**Fix.** The transport tells the mirror of each 128 KiB of a large message as it arrives (`machine.TopicArriving`). That
counts as progress, and replaces the allowance. The commit now crosses in 12 s.

**Not chosen.** Cutting the envelope into messages. The largest entry is larger than a route's queue, which would drop
its last pieces every time.

**Cost.** None on the wire. A path that carries less than 256 KiB in 7 s can still count as stalled.

**Test.** `TestOneLargeEntryIsNoStallHoweverLongItKeepsArriving` and `TestALargeMirrorMessageIsAnnouncedAsItArrives`.

**Found by** an independent test on real processes, made by a model.
