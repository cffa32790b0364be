# 766. A narrow line passed for a silent node

**How it showed.** At 16 Mbit/s no full page ever reached the Go client or a gateway, though plain HTTP read one in
two seconds.

**Cause.** Only a whole frame ended a node's silence. After 0.3 s the call was sent again, while the first answer
still filled the line. A large request fared no better, since the client's ping waited behind it.

**Fix.** Any byte that arrives ends the silence. While a frame is arriving at a node or a gateway, that sends an empty
batch every 100 ms.

**Cost.** Ten small frames a second during a slow upload.

**Test.** `TestBytesThatAreStillMovingAreNotSilence`.

**Found by** an independent test of the clients, made by a model.
