# 2532. Two things that the new clients changed needlessly

**How it showed.** A session of about 30 to 45 tenants fitted a cookie, but was compressed, so a worker that still had the client of 0.4.0 refused it. And Python's `Host` header named port 80 or 443, which a proxy that matches the bare name does not expect.

**Cause.** Sessions were compressed from 2,000 bytes. The new transport always wrote the port.

**Fix.** Only a session that would pass 4,000 characters is compressed, in Python and in TypeScript. The Go client exports none. The header leaves out the scheme's usual port.

**Cost.** Such sessions are longer.

**Test.** `TestASessionThatFitsACookieIsNotCompressed` in `test/clients`, and Python's `test_the_host_header_leaves_out_the_usual_port`.

**Found by** a model, by reading.
