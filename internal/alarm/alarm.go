// Package alarm has the codes with which a status's alarms begin. The alarm of a wait begins with the wait's own code.
package alarm

import (
	"fmt"
	"slices"
	"strings"
)

// Code names a kind of alarm. Programs may match on it, so none is ever renamed.
type Code string

// Each has a row in docs/runbooks/README.md, which says what it means and what to do.
const (
	LinkDown              Code = "link_down"
	LinkStalled           Code = "link_stalled"
	TenantsInTransit      Code = "tenants_in_transit"
	WitnessDown           Code = "witness_down"
	WitnessRefuses        Code = "witness_refuses"
	AwaitingConfirmation  Code = "awaiting_confirmation"
	TakenOver             Code = "taken_over"
	OutageUndelivered     Code = "outage_undelivered"
	TakeoverUnrecorded    Code = "takeover_unrecorded"
	Reseeding             Code = "reseeding"
	ReseedBlocked         Code = "reseed_blocked"
	StrandedWrites        Code = "stranded_writes"
	KeysInDoubt           Code = "keys_in_doubt"
	PossibleLoss          Code = "possible_loss"
	EpochsUnproved        Code = "epochs_unproved"
	WordUnverified        Code = "word_unverified"
	WritersOverlapped     Code = "writers_overlapped"
	RivalMachines         Code = "rival_machines"
	DuplicateNode         Code = "duplicate_node"
	DirectoryIgnored      Code = "directory_ignored"
	NoLeader              Code = "no_leader"
	NoSecondReplica       Code = "no_second_replica"
	NoGrant               Code = "no_grant"
	NodesApart            Code = "nodes_apart"
	NodeSick              Code = "node_sick"
	MoveStuck             Code = "move_stuck"
	DirectoryHeld         Code = "directory_held"
	CredentialsUnrecorded Code = "credentials_unrecorded"
	ShardsEmpty           Code = "shards_empty"
	PeerShardSilent       Code = "peer_shard_silent"
	ShardHalted           Code = "shard_halted"
	DamageUnrepaired      Code = "damage_unrepaired"
	ReplicaAwaited        Code = "replica_awaited"
	ReplicaDiffers        Code = "replica_differs"
	OnlyCopy              Code = "only_copy"
	FilesKept             Code = "files_kept"
	DiskFull              Code = "disk_full"
	BacklogFilling        Code = "backlog_filling"
	RejoinBlocked         Code = "rejoin_blocked"
	LogOverBudget         Code = "log_over_budget"
	NoRoomToRebuild       Code = "no_room_to_rebuild"
	SettingsDiffer        Code = "settings_differ"
	ReleaseMismatch       Code = "release_mismatch"
)

// Sayf returns an alarm of this kind.
func (c Code) Sayf(format string, args ...any) string {
	return string(c) + ": " + fmt.Sprintf(format, args...)
}

// In reports whether one of the alarms is of this kind.
func (c Code) In(alarms []string) bool {
	return slices.ContainsFunc(alarms, func(alarm string) bool { return strings.HasPrefix(alarm, string(c)+": ") })
}
