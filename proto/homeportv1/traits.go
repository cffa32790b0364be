package homeportv1

import (
	"slices"

	"tidewell.dev/homeport/internal/release"
)

// Traits says what a request is like: who may send it, where it goes, and what may be done with it. Clients, gateways
// and nodes all go by the one table in Request.Traits. A request has exactly one role and one route.
type Traits uint32

// The roles. Admins may send anything but what is ForNodes, and readers anything ForApplications that does not write.
const (
	// ForAnyone needs only a valid token.
	ForAnyone Traits = 1 << iota
	// ForTenant may be sent with the token of the tenant that it is about, and with an application's.
	ForTenant
	// ForApplications may be sent with an application's token.
	ForApplications
	// ForReaders may be sent with a reader's token, though not with an application's.
	ForReaders
	// ForAdmins needs an admin's token.
	ForAdmins
	// ForNodes is sent only by one node to another.
	ForNodes

	// The routes.

	// ToShard goes to its tenant's shard in the region that was asked.
	ToShard
	// ToOwner goes to a shard's leader in the region that owns the tenant, over the link if need be.
	ToOwner
	// ToRegion is answered by the node that was asked, which may ask any shards.
	ToRegion
	// ToDirectory goes to the leader of the region's directory.
	ToDirectory
	// ToDriver goes there too, and is carried out by the driver of operations.
	ToDriver

	// What it does.

	// Writing may change something, so its refusal has an outcome.
	Writing
	// AppliedOnce changes nothing after one attempt has succeeded, whatever was done in between.
	AppliedOnce
	// Unrepeatable may do more if it is sent twice than if it is sent once.
	Unrepeatable
	// Defining defines or drops an index. It is answered only once that is safe.
	Defining
	// OfRecords reads records. A region that cannot answer it may pass it on to the other.
	OfRecords
	// AtOwner reflects every write that was acknowledged before it began, so only the tenant's owner may answer it.
	AtOwner
	// AtMoment is a page of a snapshot, whose moment one node holds.
	AtMoment
	// Paged has an answer that may be megabytes of documents.
	Paged
	// WithDocuments has an answer with documents, even if the request names no tenant.
	WithDocuments
	// Scanning may read much of a shard, and so take minutes.
	Scanning
	// AfterQuorumRead is answered only with all that its shard had committed when it was asked.
	AfterQuorumRead

	// What a client does about faults.

	// Roaming means the same in either region.
	Roaming
	// StayingOnceSent goes only around a region that it cannot be sent to.
	StayingOnceSent
	// Patient waits out a fence or a cut. An operator's order is refused at once instead.
	Patient
	// Diagnostic asks how things look from a region, so one that is in trouble answers it best.
	Diagnostic
)

// Has reports whether any of some traits is among these.
func (t Traits) Has(some Traits) bool { return t&some != 0 }

// when returns the traits if a condition holds, and otherwise none.
func (t Traits) when(holds bool) Traits {
	if holds {
		return t
	}
	return 0
}

// Traits returns what a request is like. It is zero only for one that is empty, or of a kind that is not known.
func (r *Request) Traits() Traits {
	traits, _ := r.row()
	return traits
}

// Roles says who may send a request. That is its kind's role, unless it sets a field that only an operator's tool needs.
func (r *Request) Roles() Traits {
	restoresNumbers := func(op *Op) bool { return op.GetNext().GetRestoresAbove() != 0 }
	switch {
	case r.GetCreateTenant().GetRestores(), slices.ContainsFunc(r.GetCommit().GetOps(), restoresNumbers):
		return ForAdmins // Nothing brings an epoch or a number down again.
	case r.GetChanges().GetForArchive(), slices.ContainsFunc(r.GetCommit().GetOps(), namesUndoneWrites):
		return ForApplications
	}
	return r.Traits() & (ForAnyone | ForTenant | ForApplications | ForReaders | ForAdmins | ForNodes)
}

func namesUndoneWrites(op *Op) bool { return op.GetNext().GetRestoreUndoes() != nil }

func qualifiesRestore(op *Op) bool {
	return op.GetNext().GetRestoresEpochAbove() != 0 || op.GetNext().GetRestoreOnlyDeletes()
}

// Tenant returns the tenant that a request names, or "" if it names none.
func (r *Request) Tenant() string {
	_, tenant := r.row()
	return tenant
}

// row is the table of requests: the traits of each, and the tenant that it names. A test demands a row for every kind.
// It is a switch because that compiles to one jump, and every request asks several times.
func (r *Request) row() (Traits, string) {
	const (
		read    = ForTenant | ToShard | OfRecords | Roaming | Patient
		write   = ToOwner | Writing | Roaming
		listing = ToRegion | Roaming
		order   = ForAdmins | Writing
	)
	switch b := r.GetBody().(type) {
	// Of one tenant.
	case *Request_Get:
		return read | AtOwner.when(b.Get.GetLatest()), b.Get.GetTenant()
	case *Request_GetMany:
		return read | Paged | AtOwner.when(b.GetMany.GetLatest()), b.GetMany.GetTenant()
	case *Request_List:
		return read | Paged | listTraits(b.List.GetLatest(), b.List.GetSnapshot(), b.List.GetCursor()), b.List.GetTenant()
	case *Request_Snapshot:
		return read&^OfRecords | Paged, b.Snapshot.GetTenant()
	case *Request_GetTenant: // The other region's latest is not this one's.
		latest := b.GetTenant.GetLatest()
		return ForTenant | ToShard | Patient | AfterQuorumRead.when(latest) | Roaming.when(!latest), b.GetTenant.GetTenant()
	case *Request_Commit:
		return ForTenant | write | AppliedOnce | Patient, b.Commit.GetTenant()
	case *Request_CreateTenant:
		return ForApplications | write | AppliedOnce | Patient, b.CreateTenant.GetTenant()
	case *Request_PutIndex:
		return ForApplications | write | Patient | Defining, b.PutIndex.GetTenant()
	case *Request_DeleteIndex:
		return ForApplications | write | Patient | Defining, b.DeleteIndex.GetTenant()
	case *Request_SetQuota:
		return ForAdmins | write | Patient, b.SetQuota.GetTenant()
	case *Request_Resolve: // Its tenant is part of the item's id.
		return ForTenant | write | AppliedOnce | WithDocuments, ""

	// Of the region's shards.
	case *Request_Routes:
		return ForAnyone | ToRegion, ""
	case *Request_ReadLog:
		return ForApplications | listing | Paged | WithDocuments, ""
	case *Request_Changes:
		return ForTenant | listing | Paged | WithDocuments, b.Changes.GetTenant()
	case *Request_ShardChanges:
		return ForNodes | ToRegion | WithDocuments | AfterQuorumRead.when(b.ShardChanges.IsProbe()), b.ShardChanges.GetTenant()
	case *Request_ListTenants:
		return ForApplications | ToRegion | AfterQuorumRead.when(b.ListTenants.GetLatest()) | Roaming.when(!b.ListTenants.GetLatest()), ""
	case *Request_ListStranded:
		return ForTenant | listing | Paged | WithDocuments, b.ListStranded.GetTenant()
	case *Request_SummarizeStranded:
		return ForTenant | listing | Scanning | AfterQuorumRead, b.SummarizeStranded.GetTenant()
	case *Request_ListTakeovers, *Request_ListLosses:
		return ForApplications | listing, ""
	case *Request_ClearLosses:
		return order | listing | StayingOnceSent, ""
	case *Request_Status:
		return ForApplications | listing | Diagnostic, ""
	case *Request_Digest:
		return ForReaders | ToRegion | Scanning, ""
	case *Request_ReplayStep:
		return ForNodes | ToOwner | Writing, b.ReplayStep.GetOwnerOf()
	case *Request_DeletionStep:
		return ForNodes | ToShard | Writing, b.DeletionStep.GetTenant()
	case *Request_DeletionQuery:
		return ForNodes | ToRegion | AfterQuorumRead, b.DeletionQuery.GetStep().GetTenant()

	// Of the right to write.
	case *Request_Move, *Request_Failback:
		return order | ToDriver | Unrepeatable, ""
	case *Request_Failover:
		dryRun := b.Failover.GetDryRun()
		return order.when(!dryRun) | ForReaders.when(dryRun) | ToDriver | Unrepeatable, ""
	case *Request_Vouch:
		return order | ToRegion | Unrepeatable, ""
	case *Request_Init:
		return order | ToDriver, ""
	case *Request_ReplayStranded:
		return order | ToDriver | Roaming, ""
	case *Request_DeleteTenant:
		return order | ToDriver | Roaming | StayingOnceSent, ""
	case *Request_GetOperation, *Request_ListOperations:
		return ForReaders | ToDriver, ""

	// Of the directory.
	case *Request_ListNodes, *Request_ListCredentials, *Request_ListAudit:
		return ForReaders | ToDirectory, ""
	case *Request_ChangeNode, *Request_RevokeCredential, *Request_FinishUpgrade:
		return order | ToDirectory, ""
	case *Request_PutCredential:
		return order | ToRegion, ""
	case *Request_WhoAmI:
		return ForAnyone | ToDirectory | Roaming | Diagnostic, ""
	}
	return 0, ""
}

// listTraits are those that a list has by its options. A snapshot's later pages are as new as its first.
func listTraits(latest, snapshot bool, cursor string) Traits {
	return AtMoment.when(snapshot) | AtOwner.when(latest && (!snapshot || cursor == ""))
}

// NewFeature returns the feature level that a request needs, and names what in it needs that. A node refuses the request
// until the cluster is at that level. The level is zero for a request that every level allows.
func (r *Request) NewFeature() (release.Level, string) {
	if slices.ContainsFunc(r.GetCommit().GetOps(), namesUndoneWrites) {
		return release.UndoneByRestore, "restore_undoes"
	}
	if slices.ContainsFunc(r.GetCommit().GetOps(), qualifiesRestore) {
		return release.RestoresRaiseEpochs, "restores_epoch_above or restore_only_deletes"
	}
	if feature := r.rollingFeature(); feature != "" {
		return release.Rolling, feature
	}
	return 0, ""
}

// rollingFeature names something in a request that needs the level release.Rolling, or returns "".
func (r *Request) rollingFeature() string {
	commit := r.GetCommit()
	switch traits := r.Traits(); {
	case r.GetChanges() != nil:
		return r.GetChanges().rollingFeature()
	case commit.GetSafe():
		return "the durability safe"
	case traits.Has(Defining) || r.GetList().GetIndex() != "" || len(r.GetCreateTenant().GetIndexes()) > 0:
		return "an index"
	case traits.Has(AtOwner):
		return "a read with latest"
	case traits.Has(AtMoment):
		return "a list with snapshot"
	}
	for _, op := range commit.GetOps() {
		if op.GetNext() != nil {
			return "the operation next"
		}
		if !PlainName(op.Key) {
			return "a key with characters other than A-Za-z0-9._:-"
		}
	}
	return ""
}
