# Where the starting design's right to write was wrong

2027-01-04

Its rules had been model-checked with a region as one process and no old disks. These are what showed once a region was several
processes that can each be stale. All are mended; `docs/ownership.md` has the rules as they now are.

| The hole | Found by | The mend |
|---|---|---|
| A node sleeps through a takeover and a reinstatement, gets a fresh lease, and acknowledges a stranded write. | Reasoning | Every message carries the reign. Nobody grants to one that is behind, and a node never holds a term from before it was deposed. |
| Two lives of the witness overlap, and each ends up registered in one region. One votes while the other grants. | Reasoning, for the model | A life reads both charters first, and replaces only what it read. |
| Only grantors made a quorum read. A replaced leader could take grants from a replaced witness. | Reasoning, for the model | Asking needs one too. |
| A ruler "grants its own lease", so a frozen ruler came back writing after a truthful `confirm_down` against it. | Reasoning, for the model | Only a ruler whose vote the witness holds does so. Any other extends only an unlapsed lease. |
| A ruler reinstates the other, then restarts from disks that say that it rules. It grants its own lease for ever, with no vote behind it. | spin | A confirmed restart drops the vote, until the witness shows that it holds it. |
| "Late messages never lower the attempt", but old disks do. The region could never get a vote again, and a late message from before the restart could release one. | Reasoning | The witness reports the attempt and the directory passes it. Messages from an earlier restart are not believed. |
| A witness that holds a region's vote confirms it, even if that region's disks are empty. | Reasoning | Only if the decision is on the region's own disks. |
| A region that is heard but hears nothing is fenced and never taken over. | Reasoning | Its asks say that it is deaf, and do not count as signs of life. |
| A witness that was itself away has "lost" both regions, and votes for whichever it hears first. | Reasoning | It must have heard the accuser for 3 s without a break. |
| Between two sites, a leader that has just restarted has no lease to extend, and would let the region's lapse during a cut. | Reasoning | Any node passes on what it has left, and such a leader asks the others. |

Our own mistakes, in the first code:

- The rule about an unbroken 3 s did nothing for an accuser that had been isolated, since its first ask is deaf and did not restart the
  count. The story written for that rule failed on its first run.
- After a decision failed to commit, the time of the witness's last grant stayed frozen, so a later decision would have waited too little.
  Found by reading. It is now the greatest over all answers.

The witness also became simpler than designed. It never calls anyone, so it needs no addresses: registration rides on its answers.

## What is still true, and unwelcome

- If a region dies and the witness restarts before the takeover, the survivor stops writing until an operator confirms. The new life
  cannot know that the old one did not vote for the dead region.
- Rival takeovers can have the same term number, and the floor is a number. So a node of the losing region that slept between commit and
  answer through the whole rejoin could acknowledge a write that is in the ledger. It takes a false `confirm_down` first.
- If a ruler's disks are lost, and the other region, the witness and every node of its own have missed or forgotten its reign, the reign
  is forgotten.
