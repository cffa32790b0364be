# 62. Two outages paged nobody

**How it showed.** A large region lost the three machines that held its directory, took no writes, and raised only tickets. And a cluster whose certificates had been renewed stopped when their authority ended, with no alert before.

**Cause.** Only the directory's nodes export the series that the paging alerts read. The metric of a certificate's end looked at the process's own certificate alone.

**Fix.** `HomeportRegionUnreported` pages when some of a region's nodes answer and none reports on the region. The metric gives the earliest end in the chain, the authority's included (`ChainExpiry` in `certs/keys.go`), for gateways too.

**Tests.** `TestARegionThatLosesItsDirectoryPages`, in `test/local`, gives promtool the series of a real cluster. `TestTheExpiryIsTheAuthoritysIfThatComesFirst` is in `internal/certs`.

**Cost.** None. Operators must load the new `alerts.yml`.

**Found by** an independent review of `cd3f5b49`.
