# The worst day at full size

**The question.** Do 30 million events drain, and ten million stranded writes reach both ledgers and replay, while the peak goes on?
One machine of 32 cores cannot hold six copies of 60 million orders and make that load too. It also hides what a real network and a full page cache cost a node of two cores.
The busiest of four cells decides, so this takes all 24 machines.
