// Package keyspace says how a shard lies in the store, and reads it from there.
//
// Keys builds the keys of each table that package schema declares. Row, Record, IdempotencyRecord and Run are the
// values that are encoded by hand; the others are messages of shardpb. A Source reads them from the store, a snapshot
// or a batch, and decompresses documents with their tenants' dictionaries.
//
// Nothing here writes to the store or knows of a running shard. So the state machine, its readers, a salvage and a
// repair all read the same bytes in the same way. Every encoding here is part of the disk format.
package keyspace
