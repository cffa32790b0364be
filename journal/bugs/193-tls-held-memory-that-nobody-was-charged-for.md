# 193. TLS held memory that nobody was charged for

**How it showed.** Strangers with no token took a node of 512 MiB to 690 MiB, and with one tenant's token to 1,370 MiB. Each connection made one request, and then sent all but the last byte of a handshake message of 256 KiB.

**Cause.** After its first request a connection was charged only for bytes that came out of TLS, and these never did. The charge for a large hello was also given back, though TLS keeps that buffer.

**Fix.** TLS may read one record's worth before something has to come out, or the connection is closed (`node/api/connection_tls.go`). A large hello stays charged.

**A hole in the first fix,** found by another tester. TLS keeps the parsed hello until the handshake ends, and one of 12,000 tiny items takes 12 times its bytes. Strangers took a node of 256 MiB to 330 MiB, or to 390 MiB beside frames that were announced and never sent.
A hello is now charged at that rate beyond its first 2 KiB, and an announced frame is given 4 KiB where it had 64. The same flood peaks at 200 MiB. A third tester avoided that charge by sending a warning before the hello, which now counts too.

**Test.** Those of `internal/node/api/conn/tls_test.go`.

**Cost.** A read beneath TLS takes 20 KiB at most. Some tens of kilobytes for each connection can still go uncharged. The promise allows a quarter above the budget, and a node of 512 MiB holds about 2,600 connections, so that leaves 50 KiB for each.

**Found by** an independent tester of the front door, on real processes.
