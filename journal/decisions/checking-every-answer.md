# Checking every answer, at 325,000 a second

2027-01-04

A run with one wrong answer is void, so the generator must judge them all, over 60 million records, from several
machines that cannot talk, and for much less than the servers spend on giving them.

## Options

| | Catches | Costs |
|---|---|---|
| Record the history and check it afterwards, as `homeport check` does | everything | 195 million calls for ten minutes of the peak |
| A checksum in each document | damage, a document under the wrong key | nothing, but any stale document passes |
| The latest version of each key | stale reads, only where the read is known to be fresh | a read in the far region rarely is |
| **Rebuild each tenant's order from the acknowledgements** | every read, against the one prefix that it names | memory for each write; every write's outcome must be learned |

Only the last was built. It needed one change to the interface: a get now says the epoch and sequence number of its
prefix, also when it finds nothing.

The hard part is time. A read may show a write whose acknowledgement has not arrived, and after a takeover two
writes have the same sequence number. One rule serves for both: an answer can reflect only writes that had begun when
it arrived, so it is judged once those have ended. That is why a write that the buyer gave up on is repeated in the
background, with its key, until its outcome is certain.

The machines split the tenants, and not the keys: with keys split, no machine could see a gap in a tenant's sequence.
The price is that a hot tenant's traffic comes from one machine.

## What it costs

On one busy 32-core machine, with TLS: 9.5 µs of CPU an operation at 108,000 a second, the client included. Looking up
the right answer was 10% of that, and decoding responses 21%. A document of 500 bytes takes 1.5 µs to make and verify.

## Wrong guesses

- The first documents compressed 3.6 to 1, and the second 3.1. Field names and item names repeat more than they seem
  to. With longer random codes they are at 2.9, and a test holds them between 2.5 and 3.
- The first rule for expected refusals excused `fenced` during any cut. Then a run on an overloaded machine lost a
  lease in a plain cut, and was taken over, and that rule would have called it expected. A cut alone now excuses only
  far writes and far token reads.
- Far token reads in a cut were reported as `unavailable`. The server holds each attempt for a second before it says
  `not_caught_up`; the client's deadline cut the last one short, and it reported that. The client now keeps the refusal that says why.

## A token's epoch

After a restart that raised every epoch, the generator called answers wrong: "a read after the token of epoch 1000001 seq 1 showed epoch 1 seq 1". To see that, stop a local cluster with a long round trip, move its folder,
and start it and the generator together. The system was right. A run's first token comes from a read, which gives the tenant's epoch and not that of the token's write. The other region had that write and had yet to hear of the raise,
so it showed the same records with the same token. A planned move can do the same. A token could have been made to wait for the epoch as well, but then one write would have several tokens, and a read would wait for something that changes no record.

We did not simply stop comparing epochs, since a stranded write has the same `seq` as the one that replaced it. An earlier epoch now passes only for the run's first token, and only if the answer has that very token and its `seq`.

The same reading found a second mistake. Once a tenant had been written and then taken over, the oracle took the first token's write for stranded. It would have complained of a read that honoured that token, and let a false `stranded` pass.

## Timing

A conditional update needs a read first. Timing the write from the read's answer would hide a stall, and timing it
from the read's start would charge a read to write p99. So the write is due 10 ms after the read was, whatever happens.

Lag is timed by 32 probes, each waiting for one write to show in the other region. In a cut all 32 wait, and would
report 32 slow samples among thousands of quick ones, so a probe that waited also records the samples that it missed.
