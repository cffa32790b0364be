# 1764. A restore past a lost file can miss a setting

**Open,** with no marked test. It falls short of promise U8.

**How it shows,** by reading. If a missing or damaged file of an archive held the only change of a tenant's quota or indexes, `restore --at` a later time warns that settings may be missed, and goes on.

**The likely fix.** Refuse those times for every tenant, as for a gap.

**Found by** a model, while it mended bug 1721.
