# 197. A stranded replay ignored the pieces of its write

**How it showed.** A lost write was listed whole and as `incomplete` pieces, and a takeover stranded the replay of the whole. An operator forced a piece, a client overwrote its record, and the operator forced the stranded replay. That wrote the record again, over the client's.
The stranded replay of a piece also stayed open once the whole was in force.

**The cause.** Only a rescued item looked for its pieces, and a stranded replay is none.

**The fix.** The replay leaves out what its original would (`leaveOutOfReplay` in `shard/pieces.go`). Whatever supersedes a piece supersedes its stranded replays too.

The test showed a third form. The stranded replay may itself have left out a piece, whose replay was stranded with it. To force it closed the whole and that piece, whose record was never written. It is now refused, and the operator replays the original.

**The tests** are in `internal/core/shard/stranded_pieces_test.go`.

**The cost.** That refusal, and a few more reads of the ledger.

**Found by** an independent tester of quotas and the ledger, on real processes.
