# 1760. Each credential cost all the others

**How it showed.** Creating credentials slowed from 200 a second to 23 by the 12,000th.

**Cause.** At each change, every node built its map of secrets again, on the loop that also serves writes. The controller went through the whole list several times more, and listed it on the loop too.

**Fix.** [The secrets](../../internal/core/region/directory/secrets.go) follow only the names that changed. A name's entries are found by a search, a merge looks only at what the other region has changed, and a worker makes the listing.

The processor time of one more credential on three simulated nodes, in ms. These are three runs in turn of `go test ./internal/core/region/directory -run - -bench PutCredential -benchtime 30x`, on a crowded machine:

| Credentials that exist | Before | After |
|--:|---|---|
| 100 | 1.1, 0.5, 0.7 | 0.3, 0.7, 0.7 |
| 12,000 | 21, 17, 22 | 1.6, 2.0, 2.2 |
| 90,000 | 256, 290, 302 | 13, 14, 15 |

**Left.** The limit is still 100,000 that were ever put, and a large platform needs 200,000. A node that is far behind gets both regions' whole lists in one message, which must stay under 64 MiB.
To raise the limit, that has to come in pieces. Each page of a listing, and each `homeport credential create`, also still fetches the whole list.

**Test.** `TestSecretsFollowRandomChangesOfTheirList`.

**Found by** a trial as a new user, made by a model.
