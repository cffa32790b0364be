# Where the time goes

2027-01-10

**The question.** What does `brief-day.json` miss on 2 x 12 machines of two cores, how far is each phase from the hardware's limit, and what do the machines do meanwhile?
One machine of 32 cores cannot hold six copies of 60 million orders and make the load too, and its packets are nearly free. The busiest of four cells decides, so this takes all 24 machines.
