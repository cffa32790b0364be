# 108. While an item was missing, two uses of an idempotency key passed for one write

**How it showed.** A key had expired and was used again, and an item of the ledger under that key was [set aside](60-damage-to-one-thing-stopped-a-shard.md), or [a re-seed had gone without it](17-a-reseed-deleted-what-its-snapshot-lacked.md).

| What happened | The cause | Now |
|---|---|---|
| The retry of the missing write got the answer of the older use, and wrote nothing | Only the item shows that the key was used again | The retry is `unavailable`, with its outcome unknown (`mayHaveOutlived` in `shard/lostitems.go`) |
| The discard or the replay of one write closed the other | The missing item was the stranded replay that lay between the two | A decision closes a namesake only if no missing item has a say (`surelySame`) |
| After a takeover, the second use was closed as superseded by the replay of the first | A region that lacked the first item did not record which write had replayed it | It does, so the matching meets the missing item and leaves the second open |

**The tests** are in `internal/core/shard/missing_namesakes_test.go`.

**What it cost.** A repeat under such a key is refused until the item is back or the key has expired. That spares the usual case, a retry that was made after the takeover and has one item.
An item that is missing when its namesake is discarded comes back open, and needs a discard of its own. To refuse the first discard instead would leave that item open for ever if the other never came back.
If the namesake was its own replay, it cannot be replayed again (`TestAnItemThatWasMissingWhenItsReplayWasDiscardedIsNotMade`). A client's retry can: it looks the same as one that reached the ledger after the discard, which nobody has seen.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
