# Zeros that were not true

2027-01-04

While East was dead, West said "0 stranded" and "No such stranded writes". In a cut, a failover's dry run said "0 events known to be
missing" while East was alive with a backlog of 310,000. Each was the right count of what West knew, and read as the opposite of the truth.

## Lower bounds

A takeover is complete in a shard once the deposed region's log has reached its term, since the rejoin entry follows all that was stranded. That needs
no new state. A shard that has not yet heard of a takeover lists nothing, so until the reinstatement it is also incomplete unless every shard lists it.

The ledger and the status are more cautious. They are incomplete until the reinstatement, and whenever the region lacks its lease, since it may be the
deposed one. People see "unknown" or "at least 5". The metric is NaN in place of an untrue zero, as an unknown lag is infinite.

We first had the command line ask whether the ledger was complete after listing it. Then the last writes could arrive in between, and it would say
"no such stranded writes" after all. It now asks first.

## Asking a region that is cut off

| Who asks | Works when | Needed |
|---|---|---|
| The survivor, over the link | The link is up | Nothing new |
| The survivor, through the witness | Both reach the witness | Each region's count of its backlog rides on its requests for a lease. It is at most a few seconds old |
| The command line | The operator's machine reaches both | Two seconds' wait, if the region is dead |
| The browser | Likewise | A hole in the console's policy, and CORS |

We built all four, since with two sites only the last two exist, and a script that calls the API has only the first two. The console's policy had allowed no
other origin. Allowing any would have let a slip send the token anywhere, so it names `/v1/status` on the other region's few directory nodes.

In a real browser, the dialog said that the last 150 ms were at risk, two seconds into a cut. The plan had measured the lag, and then waited for the
other region. It now asks first and measures afterwards.

Silence still proves nothing, so a region that nobody hears has an unknown backlog, never a zero.
