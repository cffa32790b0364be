# 1250. A planned stop left unread writes `unknown`

**How it showed.** In a rolling restart on busy cores, a few conditional writes through the Go client or a gateway ended
`precondition_failed` with the outcome `unknown`, after 3 s. That breaks Q5. Nothing was lost.

**Cause.** A stopping node ends a stream once it has answered all that it has read. A batch that was still in the socket
got no answer, and the last frame did not say that it was never taken. So the client had to count it as perhaps applied.
A retry that succeeded hid this, and one that was refused did not.

**Fix.** Such a stream has a last frame of its own, `frames.AllAnswered`, and the client then takes what is unanswered as refused.
The node sends it only if no request is open after it has begun to drain. A request is open from before its admission until
its answer has been written, and a draining node admits nothing. So every write that it took has its answer ahead of that
frame. Any other end of a stream leaves what was sent `unknown`. A stopping gateway does the same. Over gRPC the status OK
already meant this, and the manual now says so.

**Cost.** The words of that frame are part of the protocol. A client of 0.2.0 takes it for any other end, and still says `unknown`.

**What is left.** A client that does not read the last frame within a second may lose it, and says `unknown`. So does one that gives an
attempt up because the node is silent for half a second. HTTP has no such frame: a request that crosses the closing of an idle connection gets no answer.

**Tests.** `TestAWriteThatAStoppingNodeNeverTookIsNotUnknown`, and for the other side of the rule,
`TestAWriteThatAStoppingNodeTookAndNeverAnsweredIsUnknown`.

**Found by** an independent test of rolling restarts on real processes, made by a model.
