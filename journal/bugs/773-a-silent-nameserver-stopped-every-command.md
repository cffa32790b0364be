# 773. A silent nameserver stopped every command

**How it showed.** While the first nameserver was silent, no command reached a node that was listed by name.

**Cause.** A resolver asks the next nameserver after 5 s. Both limits on a new connection were 5 s too, and included
the lookup.

**Fix.** There is one limit, and it starts again when the lookup ends. A lookup has 30 s of its own.

**Cost.** With every nameserver silent, a command takes up to 30 s to say so.

**Test.** `TestALookupMayOutlastASilentNameserver`.

**Found by** an independent test of situations from other systems' reports, made by a model.
