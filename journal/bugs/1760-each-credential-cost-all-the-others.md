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

**The limit** was 100,000, since a node that was far behind got both regions' whole lists in one message, on the lane of the heartbeats. A long list is now
[fetched in pieces](../../internal/core/region/directory/pieces.go), merged in pieces and listed in pages, and `homeport credential create` asks for one name.

**Left.** A directory that has lost its disks recalls the whole list in one entry of its log, which sets the present limit of 44 MiB. In several entries, the first would make its version
pass for recalled, and a change of leader would then lose the rest. Each change still copies the list's pointers, and each node rewrites its file of maps once a second while they change.

**Tests.** `TestSecretsFollowRandomChangesOfTheirList`, `TestALongListOfCredentialsTravelsInPieces`.

**Found by** a trial as a new user, made by a model.
