# A cluster on one machine

2027-01-04

`homeport local` must delay and silently cut the link, without root, and leave no process behind.

## The link

Namespaces and netem need root or a kernel that allows them, and macOS has neither. Faults built into the transport would be test
code in the product. A port forwarder for each node cannot tell who is calling, and needs a port for each pair. So nodes dial the other
sites through an HTTP CONNECT proxy, an ordinary setting, and the link is that proxy. The delay is constant, so one queue and one alarm
serve all connections. Asked for 70 ms, a round trip took 70.7 (`go test -bench . ./internal/local/link`).

It is harsher than a real cut in one way and kinder in another. The proxy acknowledges what it holds, so connections survive, and minutes-old
messages arrive at the heal, which is what tests the expiry of far writes. But redialling is hardly exercised; that was measured between
namespaces instead ([transport](transport.md)).

## No process left behind

A pid file lies once the pid is reused, and a zombie still answers signal 0. Each process inherits a lock on its pid file instead, and
only a locked file is believed. Linux's parent-death signal follows a thread, and misses nodes that a later `local start` launched. So the
link holds a pipe from whoever ran `up`, and takes the cluster down if it closes unannounced. That covers SIGKILL, and a test that times out.

`cluster.json` keeps a dead process's last pid and not 0, since a script that signals 0 hits itself.

## At 300 nodes

`up --nodes 150` served after 31 s on a busy machine. Idle, a node took 0.018 cores and 50 MB at the median, and the link 0.9 cores. The median
node also had 167 connections, which was our own doing: `up` asked every node for the region's status, and each then called all the others. It now
asks twelve a region, and only the directory's nodes report the region to Prometheus, for the same reason.
