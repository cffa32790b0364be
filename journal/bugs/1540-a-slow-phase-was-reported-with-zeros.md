# 1540. A slow phase of `bench` was reported with zeros

**How it showed.** `TestBuyersGoThroughGatewaysAndATakeover/plain_HTTP` failed in two full runs of CI. With five copies on eight busy cores it failed 26 times in 50, always because a figure of its first phase was zero. No answer was wrong.

**Cause.** Plain HTTP opens a TLS connection for each request that waits. So a cluster that is short of processor time gets hundreds of handshakes on top, and answers a second or two late. Two figures were then false:

- The gateways' cores. Each gateway is read once a phase, on a new connection, and was given 0.7 s. A reading that missed counted as no use, and the next phase got the difference.
- The shares of reads that found nothing and of conditions that failed. They were counted in the phase of the answer, though waits and refusals are counted in that of the request.

**Fix.** A gateway has 30 s to be read, and the reading is timed by its answer. Both shares are of the phase's own operations. The cluster also has [cores of its own](../decisions/cores-for-each-cluster.md) now.

**Test.** `TestAPhasesSharesCountItsOperationsThatWereAnsweredLate` failed before.
