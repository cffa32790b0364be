# 1011. A plain kill raised `writers_overlapped`

**How it showed.** A region was killed with unreplicated writes, and returned. It raised `writers_overlapped`, though there had been one writer throughout. A program could not tell that from a real overlap.

**Cause.** One code served an overlap that was found, and one that [no design can rule out](80-nobody-was-told-of-stopped-clocks.md) after any takeover.

**Fix.** The second keeps its text, under `stranded_writes`, which is raised for just as long. `writers_overlapped` now means that an overlap was found.

**Cost.** An overlap whose trace a restart has erased is told only under `stranded_writes`.

**Test.** `TestARegionThatWasKilledDoesNotSayThatWritersOverlapped`.

**Found by** the project, which had admitted it.
