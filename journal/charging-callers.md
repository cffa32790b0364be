# Charging callers

2027-01-04

**The problem.** [The gates](shedding-load.md) counted requests, and a request can cost a microsecond or 24 MiB. `test/hostile` has the attacks that showed it.
