# 1800. A dropped index came back

**How it showed.** West took over and dropped an index. East then took over in turn, and kept it. Or West defined one, East was told to drop it, and the rejoin defined it again.

**Cause.** Nothing ordered a stranded definition or drop against what the winner had been asked ([1601](1601-a-rival-takeover-lost-an-index.md)).

**Fix.** Failover terms order them. An index has the term in which it was last asked for, and a lone survivor renews that on a repeat. It also notes the term of each drop, even of an index that it lacks. A stranded change is made unless one of those is later.

**Left.** A loser's drop of an index that it had never heard of leaves no entry, so the winner keeps that index. [2306](2306-rival-takeovers-lost-an-index.md) ended that.

**Test.** `TestAfterRivalTakeoversTheLastWordOnEachIndexStands`.
