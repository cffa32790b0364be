# 187. A move that found a home already right was dropped by a rival takeover

**How it showed.** West made itself a tenant's home in a cut, and died. East took over, never having heard of that, and an operator moved the tenant to East. That was `done`, and changed nothing.
East died, and West took over again. At rest the home was West, and nothing named the tenant.

**The cause.** Such a move's entry lists its decision, but has no handover. Only handovers were made again.

**The fix.** A stranded move sets every home that it decided on and did not hand over (`homesSetBy` in `shard/decisions.go`). Its decision is put in force even where the home is right, so that it outranks an older one that returns later.
The takeover names the tenant in `undone_settings_of`. It does not count it in `undone_moves`, since nothing had moved.

**The tests** are the two named `TestAStrandedMoveThat…` in `internal/core/shard`.

**The cost.** One more entry for each such move that is stranded.

**Found by** an independent tester of the core, on real processes.
