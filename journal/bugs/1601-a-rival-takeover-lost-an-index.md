# 1601. A rival takeover lost an index

**Seen.** In seed 507000041, two indexes that had been acknowledged were gone.

**Cause.** A stranded definition was only retracted, on the ground that none is acknowledged before it is safe. But a survivor's entries are safe at once,
and an operator can still strand them by letting the other region take over in turn.

**Fix.** Such an entry says that it was made alone. The region that receives it stranded defines the index again, unless its tenant has one of that name.
