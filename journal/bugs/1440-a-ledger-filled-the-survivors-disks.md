# 1440. A ledger filled the survivor's disks

**How it showed.** A survivor with less room than the deposed region filed stranded writes until it refused its own clients. A discard was then refused too, and would have freed nothing for a day.

**Cause.** Stranded writes arrived as any backlog does, which goes before clients after 20 s. A salvage looked at no room at all, and gave each write a copy of what it overwrote.

**Fix.** They wait for room that clients do not need, with the alarm `rejoin_blocked`. A salvage between intact shards is as compact as a rejoin. A full disk takes discards, and closed items then keep their documents for only a minute.

**Tests.** `TestALedgerDoesNotTakeTheRoomOfTheSurvivorsWrites` and `TestDiscardingALedgerFreesFullDisks`.

**Found by** a story of the project's, made by a model.
