# The peak on small machines, with dictionaries back

**The question.** One machine of 32 cores has memory for every record, and its packets cost little. So it cannot show whether 15 million orders again fit a node of 8 GiB,
nor where the cycles and the tail go on two cores with a real network. One cell a region, at a quarter of the peak, is the smallest cluster that can.
Whether the busiest of four cells holds the whole peak then takes all 24 machines.
