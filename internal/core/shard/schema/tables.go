package schema

// The tenants and their records.
var (
	// Tenants maps a tenant to its row.
	Tenants = declare('t', "tenants", Shared, ByTenant, Labelled, Essential)
	// Records maps a tenant, 0 and a key to a record.
	Records = declare('r', "records", Shared, ByTenant, Labelled, Dispensable)
	// Sequences maps a tenant to its Numbers, and a tenant, 0 and a sequence's name to its count.
	Sequences = declare('n', "sequences", Shared, ByTenant, Unlabelled, Essential)
	// History maps a tenant to its latest epochs.
	History = declare('h', "history", Shared, ByTenant, Unlabelled, Essential)
	// CreatedHere maps a tenant that this region created to the offset of that in the outbox.
	CreatedHere = declare('H', "created_here", Regional, ByTenant, Unlabelled, Essential)
	// Settings maps a tenant, 0 and a Kind to the Decision that is in force.
	Settings = declare('s', "settings", Shared, ByTenant, Labelled, Essential)
	// IdempotencyRecords maps a generation, and the hash of a tenant and an idempotency key, to the write's answer.
	IdempotencyRecords = declare('k', "idempotency_records", Derived, Mixed, Unlabelled, Essential)
	// Creators maps a credential to the HandoverBytes of the tenants that it has created in this region.
	Creators = declare('c', "creators", Derived, Mixed, Unlabelled, Essential)
	// TenantDictionaries maps a tenant, 0 and an ID to a dictionary that some of the tenant's documents may need.
	TenantDictionaries = declare('D', "tenant_dictionaries", Derived, ByTenant, Labelled, Dispensable)
	// SpareDictionaries has the same, on the other side of the records.
	SpareDictionaries = declare('{', "spare_dictionaries", Derived, ByTenant, Labelled, Dispensable)
)

// The tenants' indexes.
var (
	// Indexes maps a tenant to its Indexes.
	Indexes = declare('J', "indexes", Shared, ByTenant, Unlabelled, Essential)
	// IndexRows has, after a tenant, 0 and the ID of an index, that index's rows.
	IndexRows = declare('I', "index_rows", Shared, ByTenant, Unlabelled, Essential)
	// UnfinishedIndexes has a key for each tenant with an index that is being built or cleared.
	UnfinishedIndexes = declare('K', "unfinished_indexes", Shared, ByTenant, Unlabelled, Essential)
	// DroppedIndexes maps a tenant, 0 and an index's name to the last failover term in which this region dropped that alone.
	DroppedIndexes = declare('N', "dropped_indexes", Regional, ByTenant, Unlabelled, Essential)
	// IndexDecisions maps a tenant, 0, its identity, an index's name, 0 and a place in a log to an IndexDecision.
	IndexDecisions = declare('O', "index_decisions", Shared, ByTenant, Unlabelled, Essential)
)

// AfterThirdRelease are the shared tables that release 0.3.0 lacks. A digest leaves out those that are empty, so that both
// releases get the same.
var AfterThirdRelease = []Table{Sequences, Indexes, IndexRows, UnfinishedIndexes, IndexDecisions}

// What is kept for ever of the tenants that were deleted.
var (
	// Condemned has a key for each: its name, 0 and its identity. It also has a key for the name alone.
	Condemned = declare('C', "condemned", Shared, ByTenant, Labelled, Essential)
	// Deletions maps a name to its last Deletion.
	Deletions = declare('B', "deletions", Shared, ByTenant, Unlabelled, Essential)
)

// The series. Each maps an offset to the run of items that ends there.
var (
	// EastLog has runs of Entry.
	EastLog = declare('l', "east_log", Derived, Mixed, Labelled, Dispensable)
	// WestLog has the same.
	WestLog = declare(EastLog+1, "west_log", Derived, Mixed, Labelled, Dispensable)
	// Undo has runs of Undo, by their offsets in the outbox.
	Undo = declare('u', "undo", Regional, Mixed, Unlabelled, Dispensable)
)

// The ledger and its indexes. An item's name begins with its tenant and 0.
var (
	// Ledger maps an item's name to the Item.
	Ledger = declare('x', "ledger", Shared, ByTenant, Labelled, Dispensable)
	// ItemParts maps a large item's name and a letter to its operations, or to its undo, which needs no label.
	ItemParts = declare('y', "item_parts", Shared, ByTenant, Labelled, Dispensable)
	// SameKeyItems maps the hash of a tenant and an idempotency key to the names of the items that have that key.
	SameKeyItems = declare('w', "namesakes", Shared, Mixed, Unlabelled, Essential)
	// FiledDeletes has a key for each delete of each item: the hash of its tenant and record, and the item's name.
	FiledDeletes = declare('f', "filed_deletes", Shared, Mixed, Unlabelled, Essential)
	// RescuedOps has a key for each operation of a rescued item: that hash, its log, its offset and the item's name.
	RescuedOps = declare('g', "rescued_ops", Shared, Mixed, Unlabelled, Essential)
	// Watches maps a tenant to its Watch.
	Watches = declare('a', "watches", Derived, ByTenant, Unlabelled, Essential)
	// Watched has, after a tenant and 0, its tombstones, its remakes and the idempotency records of its retries.
	Watched = declare('b', "watched", Derived, ByTenant, Unlabelled, Essential)
)

// What is kept of decisions that were stranded or lost.
var (
	// StrandedQuotaKeys maps a tenant, 0, its identity and a request to that change's term, serial and ExactQuota.
	StrandedQuotaKeys = declare('i', "stranded_quota_keys", Shared, ByTenant, Unlabelled, Essential)
	// Deferred maps a tenant, 0, a Kind and an identity to an Item with a setting that was undone here or awaits the
	// tenant's creation. Under the empty name, it maps a hash to an Item with a kept list.
	Deferred = declare('q', "deferred", Derived, ByTenant, Labelled, Essential)
	// UndoneEpochs maps a tenant to the highest of its epochs that was undone here, and the highest base.
	UndoneEpochs = declare('e', "undone_epochs", Derived, ByTenant, Unlabelled, Essential)
	// UndoneQuotaKeys maps an offset in the outbox to a Setting with the key of the quota that was undone there.
	UndoneQuotaKeys = declare('j', "undone_quota_keys", Regional, Mixed, Unlabelled, Essential)
)

// What tells of damage.
var (
	// Lacking maps the portable key of a value that the shard goes without to a note of it.
	Lacking = declare('z', "lacking", Derived, Mixed, Unlabelled, Essential)
	// Reassembled has one key, if its bank was reassembled.
	Reassembled = declare('p', "reassembled", Regional, Mixed, Unlabelled, Essential)
	// ReassembledSpare has the same, on the other side of the records.
	ReassembledSpare = declare('v', "reassembled_spare", Regional, Mixed, Unlabelled, Essential)
)
