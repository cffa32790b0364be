# On overloaded hosts

2027-01-05

**What we meant to do.** We started six full-size clusters at once, to measure every target three times on `c797469`. The first run took 19 server cores where we expected 12, and its write p99 was 52 ms.

**Our first guess was wrong.** We thought that our own clusters were crowding each other, but one of them alone was just as slow. The hosts were busy with other guests: a fixed loop took from 0.24 to 0.70 s on different
machines, and fresh machines were no better. `ddda5ad` took 18 cores on them. So we gave up the targets, and used the machines to see how both commits behave when processors are scarce.
A control belongs in the first minute of a measurement, before most of the machines are started.

**The newer commit behaved worse, above all with cold caches.** [performance.md](figures-before-the-dictionaries-returned.md#at-full-size-on-overloaded-hosts) has the figures. It took a tenth more cores, its write p99 was twice as high, and after
some idle minutes it refused up to a tenth of the reads. Our measurements on one cell had shown none of this, since they had warm caches, small stores and cores to spare.

- **It is not the larger checkpoints.** Without them write p99 was 95, 85 and 85 ms, on other machines.
- **Our second guess was the gate,** which lets a busy two-core node make only one read at a time. With five slots in place of two, a restarted cluster missed nothing and had a write p99 of 46 ms. But so did the unchanged
  code on the same machines two minutes later, with 39 to 45 ms at one of the four generators. Both runs followed minutes of traffic, with the other clusters stopped. So the slots stay as they are. They have not been tried with cold caches.
- **The comparison is not clean.** `ddda5ad` had its own machines throughout, and its records had been loaded twenty minutes later, so its caches may have been warmer.
- **A leader does more work than it did.** In profiles of four leaders it took 0.78 of a core, against 0.61. Reading the record that a write replaces took 0.05 of a core, and so did the check of the store that follows a start.
  Entries are now applied by workers, for which a write waited 3 ms on average.

**A mistake of ours.** One run reported that the regions had not converged. Its digests took a minute on those machines, and our script had started the next run's writers meanwhile.
`homeport verify` found the same cluster identical once it was at rest.
