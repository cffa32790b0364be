# The brief's day on the fourth release

2027-01-10

## Questions for separate machines

One machine of 32 cores cannot hold 60 million records six times over, and has neither packets nor a disk for each node. So these need 2 x 12 machines of two cores:

1. Does all of `brief-day.json` end with no wrong answer, no miss and a failback? The newer paces of drains and rejoins have met only short cuts.
2. Do a node's disk and memory level off in over an hour of the peak?
3. Is every acknowledged write there after a real loss of power, which drops what was not synced?
