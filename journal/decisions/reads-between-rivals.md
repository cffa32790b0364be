# Reads between rivals

2027-01-04

A region that is catching up passes its reads to the other, which answered if it owned the tenant and held a lease. In 6 of 16,000 seeds, a restarted node
then showed less than before. Every one had a false word or rival takeovers. They were of three kinds:

| The asker's shard | The answerer's | Seed |
|---|---|---|
| Had taken over, and shown its own writes | Had not heard, and still had a lease | 4000724, 4009636, 4009795 |
| Had not accepted a takeover, and later took over with the writes that it had shown | Had taken over | 4001467 |
| Had taken over while this node was down, so its replica did not know | Was a rival | 4015845 |

Our first response was to loosen the checker, on the argument that nobody can know of a later false word. That was wrong. Nobody can foresee the word, but the
asker can know whether a word could still bring its writes back: once its shard has accepted the takeover, it undoes them.

| Option | Why not |
|---|---|
| Never pass on while deposed | The rejoin is when reads most need it |
| Answer only once the asker's rejoin has arrived | Safe, but reads would wait for the whole undo, which adds nothing to the proof |
| Answer if the answerer's term is at least the asker's | It leaves the second row. It is now a planted bug |
| **Answer only under the asker's own term, asked from a replica that is ready** | Chosen |

A read that is declined only because the asker has yet to accept the takeover waits and asks again, since the link plainly works. So an ordinary return loses
the election and one exchange of greetings. We did not measure that. A region whose shards have no leader passes nothing on any more, which also
restored an older promise that we had broken unawares: a region that waits for an operator's word answers nothing.

Afterwards 1,500 seeds with little else than rivals, false words, vouches and kills (101,672 faults, 2,080 takeovers) had no such read, and no untrue conflict.
Three failed for other reasons.
