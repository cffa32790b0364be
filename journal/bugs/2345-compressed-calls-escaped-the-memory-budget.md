# 2345. Compressed calls escaped the memory budget

**How it showed.** A stock gRPC client with gzip took a node of 256 MiB to as much as 895.

**Cause.** OpenTelemetry's exporters register gzip for the whole process. A message is charged for by its bytes on the wire, and gRPC inflated it first.

**Fix.** `beginCall`, the first step of every handler, refuses any encoding but identity as `Unimplemented`. The tap would be earlier, but gRPC leaves `grpc-encoding` out of the headers that it shows there.

**Cost.** A caller that turned compression on must turn it off, as with every release before 0.4.0.

**Test.** `TestNoCompressedCallIsTaken`.

**Found by** a model, testing on real processes.
