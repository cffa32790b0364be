# Loose ends of the ledger

Some suspicions that came from reading the code, and what became of them.

## A retry after a discard

Say a key expires and is used again, that write is stranded and discarded, and its client retries it. The survivor might still have the first use of the key, and answer from that.
It does not: the key has expired there before the item can be filed ([bug 8](../bugs/08-an-older-use-of-a-key-superseded-a-write.md)), so the retry is a new write.
`TestTheRetryOfADiscardedWriteIsNotAnsweredFromAnOlderUseOfItsKey` tells that story, and the model below has it at random.
The model did find a narrower form, in which the first use was stranded too and was replayed. That is fixed.

## Quotas, moves and discards that a takeover undoes are not only counted

They once were. The survivor now makes each again as it files it, unless somebody has decided otherwise since, and the takeover names the tenants ([bug 23](../bugs/23-a-takeover-undid-decisions.md)).
A discard, and a move that changes the owner, is not acknowledged until both regions have it. The tests are those of `test/stories/ledger/decisions_test.go`. What lost disks take with them is [bug 13](../bugs/13-a-returning-replica-was-erased-with-its-unsent-writes.md).

## The model of the ledger

`internal/core/shard/model_test.go` compares random stories of several takeovers with a small model. Its stories had retries, replays, discards, rivals and re-seeds, but no time passed in them.
`key_model_test.go` adds hours with the link up or down, keys that are used again with the same documents or with others, and retries of discarded writes. Other stories there have rivals, and regions that are down.
The page of bug 8 lists what they found. To run fresh stories:

    go test ./internal/core/shard -run 'Stories|AllStranded' -stories 2000 -first-story 10000

## Two rules of the checker

- It had come to allow the conflict `written` when a record held only replays from earlier epochs, if they were forced out of order. It no longer does, and the ledger no longer says so.
  It still allows that conflict when such a replay replaced a client's later write, to any of its records. Without it, a replay could undo a write that nobody has looked at ([bug 47](../bugs/47-the-ledger-misjudged-replays.md)).
- It had come to accept an `incomplete` item as any part of a request. It cannot demand the whole, since a disk whose logs are trimmed has only records, and files each as an item.
  It now demands that the ledger has every other put of that request too, unless another write may have replaced it or the write may be in force.

## Large epochs in a backup or an import

On real processes, an import above epoch 2⁶³ − 1 or 2⁶³ was obeyed, and that tenant was fenced, taken over and replayed exactly. Larger numbers, negative ones, fractions and strings were refused.
Such a tenant's own backup has an epoch above 2⁶³. A restore into an empty cluster names it and fails for it, until the tenant is created first, under a lower epoch. `restore --dry-run` does not warn of that.
