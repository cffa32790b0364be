# A fair PostgreSQL

2027-01-04

`make compare` is worth something only if PostgreSQL is set up by someone who wants it to win. Three choices mattered.

- **No write waits for a lock.** The client keeps each tenant to one pipelined connection.
- **Grouping.** A transaction a write is what a team with many application servers would have. But one client can put
  all its waiting writes into one transaction, which is the very trick that Homeport plays. One tenant went from 735 to
  7,850 writes a second that way, so the table shows both columns.
- **Subscriptions.** One apply worker uses one core, but every further subscription decodes the whole log again. So it
  has one while its CPU is measured, and one for every two cores while it drains.

The first figures, from single runs on 8 cores of a machine that was busy with other work (a load average of 50 to
130 on 32 cores), around the time of `baseline`. They show the size of the gap and no more.

| | Homeport | PostgreSQL | grouped |
|---|---|---|---|
| Server CPU at a tenth of the peak, µs an operation | 171 | 123 | 112 |
| One tenant's writes a second | 12,900 | 735 | 7,850 |
| Backlog drained a second | 54,600 | 29,900 | 43,600 |

Only the second row met its target, and only against the first column.
