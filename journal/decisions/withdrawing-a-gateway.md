# Withdrawing a gateway

**The problem.** A planned stop failed 14 writes in 8 stops ([1316](../bugs/1316-a-gateways-stop-failed-writes.md)). In HTTP/1.1
only an answer can tell a caller to stop using a connection. To close it at any other time races with the next request.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| A longer pause before SIGTERM | The gateway does not know of it, and keeps its connections alive |
| An endpoint that begins the stop | Every supervisor would have to call it, and it would need a token |
| Close the listeners first, and then wait | A machine's only gateway would refuse connections for 5 s more at each restart |
| Send `Keep-Alive: timeout` always | Python's clients ignore it, and the others would reconnect all day |
| Serve on, unready, and close each connection with its next answer | Chosen: no write failed in the same 8 stops |

**The choice.** The wait ends when no connection of HTTP is left, or after 5 s, which with the longest write fits in the 50 s
that supervisors allow. gRPC is then sent GOAWAY, and has 1 s for the calls that cross it. Only then is anything refused.
A long poll is asked again without its wait, so it ends with a page.

**A wrong guess.** `GracefulStop` seemed to send GOAWAY at once. It first waits for every handshake, and the Go client's plain
frames were served inside one. They now have a goroutine of their own, and unfinished handshakes are closed.

**What is left.** A connection that is idle for all of that time is closed, and a request that crosses that close gets no answer,
as at any server's idle timeout. Nodes do not withdraw: their stop hands over leadership, and the Go client and gateways repeat
what they refuse.
