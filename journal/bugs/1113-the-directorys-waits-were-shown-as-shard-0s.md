# 1113. The directory's waits were shown as shard 0's

**How it showed.** `/v1/status` and `status --json` gave `"shard": 0` for `region_unconfirmed`, beside shard 0's own wait with another history.

**Cause.** JSON gave an unset number as zero, unless its field was listed by name.

**Fix.** Every field that protobuf marks `optional` is null or left out when it is unset.

**Cost.** A program that reads `shard` must take a null.

**Test.** `TestTheDirectorysWaitIsNotShardZeros`.

**Found by** an independent test of the clients, made by a model.
