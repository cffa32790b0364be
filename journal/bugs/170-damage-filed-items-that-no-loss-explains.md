# 170. Damage filed items that no loss explains

**How it showed.** In seeds 1053000453 and 1053000732 of `24f85233`, both with damaged disks, the ledger had an item of unknown outcome though no listed loss could have taken its write. Seed 1061000180 of `ab67e848` showed the same.

**Cause.** One node's Raft log was damaged at the start of its oldest file, so the proposals that were salvaged there came before any head, and had no restart ID. The shard had listed a possible loss, so the leader could not take them for its own by their term
([bug 131](131-an-entry-with-no-restart-id-was-judged-by-its-term.md)). A checkpoint had replaced their entries, so [bug 165](165-a-torn-write-filed-refused-requests.md)'s comparison had nothing to work with.

**Fix.** Each command carries the restart ID of the history that it was proposed in (`RestartID` in `replica/rescue.go`). Whatever is intact enough to be filed therefore says where it belongs.
Three ways of working that out afterwards are gone: from the log's heads, from its applied entries, and from the shard's having never listed a loss.

**Test.** `TestDamageToTheStartOfARaftLogFilesNoRefusedWrite`, in `test/stories`.

**Cost.** Each command is 6 bytes longer. One that was logged before this change has no ID, and if it is given up, it is filed unless the outbox shows that the shard has it.

**Found by** the simulator's random runs.
