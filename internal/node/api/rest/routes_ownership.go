package rest

import (
	"cmp"
	"encoding/json"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	idParameter           = inPath("id", "The id, as an earlier answer gave it.", idSchema())
	tenantFilterParameter = inQuery("tenant", "Only this tenant's writes.", nameSchema("acme"))
	stateParameter        = inQuery("state", "Only writes in this state.",
		enumSchema("open", "replayed", "discarded", "superseded"))
	kindParameter = inQuery("kind", "List writes, which is the default, or creations of tenants, or both.",
		enumSchema(pb.KindWrite, pb.KindCreation, pb.KindAny))
)

func ownershipRoutes() []*route {
	started := map[int]shape{http.StatusAccepted: message(&pb.Operation{})}
	return []*route{{
		method: "POST", path: "/v1/moves", id: "move", summary: "Move tenants to a new home. Send it to their owner.",
		takes: move{}, gives: started, request: postMove,
	}, {
		method: "POST", path: "/v1/failovers", id: "failover",
		summary: "Take over from a region that is down. Send it to the survivor.",
		takes:   failover{},
		gives:   map[int]shape{http.StatusOK: message(&pb.FailoverPlan{}), http.StatusAccepted: message(&pb.Operation{})},
		request: postFailover, answer: answerFailover,
	}, {
		method: "POST", path: "/v1/failbacks", id: "failback",
		summary: "Move a region's tenants home. Send it to their owner.",
		takes:   failback{}, gives: started, request: postFailback,
	}, {
		method: "POST", path: "/v1/init", id: "init", summary: "Found a new cluster. Once one exists this changes nothing.",
		gives: ok(message(&pb.InitResponse{})), request: postInit,
	}, {
		method: "POST", path: "/v1/vouch", id: "vouch",
		summary: "Let a waiting region or waiting disks go on, on the operator's word.",
		takes:   vouch{}, gives: ok(message(&pb.Done{})), request: postVouch,
	}, {
		method: "GET", path: "/v1/operations/{id}", id: "getOperation",
		summary:    "Follow a move, a failover, a failback or a replay.",
		parameters: []*parameter{idParameter}, gives: ok(message(&pb.Operation{})), request: getOperation,
	}, {
		method: "GET", path: "/v1/stranded", id: "listStranded", summary: "List the ledger of stranded writes.",
		parameters: []*parameter{tenantFilterParameter, stateParameter, kindParameter, limitParameter, cursorParameter},
		gives:      ok(message(&pb.ListStrandedResponse{})), request: listStranded,
	}, {
		method: "POST", path: "/v1/stranded/{id}/replay", id: "replay", summary: "Make a stranded write again, once.",
		parameters: []*parameter{idParameter, needlessKeyParameter}, takes: replay{},
		gives: ok(message(&pb.StrandedWrite{})), request: postReplay,
	}, {
		method: "POST", path: "/v1/stranded/{id}/discard", id: "discard",
		summary:    "Close a stranded write without making it.",
		parameters: []*parameter{idParameter, needlessKeyParameter}, gives: ok(message(&pb.StrandedWrite{})),
		request: postDiscard,
	}, {
		method: "POST", path: "/v1/losses/clear", id: "clearLosses",
		summary: "End the alarm for possible losses that have been looked into.",
		takes:   clearLosses{}, gives: ok(message(&pb.Done{})), request: postClearLosses,
	}, {
		method: "GET", path: "/v1/losses", id: "listLosses",
		summary:    "List the times at which acknowledged writes may have been lost.",
		parameters: []*parameter{limitParameter, placeParameter}, gives: ok(message(&pb.ListLossesResponse{})),
		request: listLosses,
	},
		shortList("/v1/operations", "listOperations", "List this region's recent operations.",
			&pb.Request{Body: &pb.Request_ListOperations{ListOperations: &pb.ListOperationsRequest{}}},
			&pb.ListOperationsResponse{}),
		shortList("/v1/takeovers", "listTakeovers", "List takeovers and what each left behind.",
			&pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}},
			&pb.ListTakeoversResponse{}),
	}
}

type move struct {
	To      string      `json:"to" enum:"east,west"`
	Tenants tenantNames `json:"tenants" nullable:"false" minItems:"1" maxItems:"100000"`
}

type tenantNames []string

func (tenantNames) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.Items = nameSchema("acme")
	return s
}

func (t *tenantNames) decode(decoder *json.Decoder) (err error) {
	*t, err = decodeArray[string](decoder, limits.MoveTenants, validate.TooManyTenants)
	return err
}

func postMove(in *input) *pb.Request {
	var body move
	in.decode(limits.RequestBytes, &body)
	return &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{To: in.region("to", body.To), Tenants: body.Tenants}}}
}

// flag is a boolean that cannot be null: a "dry_run" that was meant to be set must not pass for false.
type flag bool

func (f *flag) UnmarshalJSON(value []byte) error {
	*f = string(value) == "true"
	if !*f && string(value) != "false" {
		return validate.Invalid("expected true or false, not %.50s", value)
	}
	return nil
}

type failover struct {
	From           string `json:"from" enum:"east,west"`
	ConfirmDown    flag   `json:"confirm_down,omitempty" doc:"The operator's word that the region is down. Needed without the witness's vote."`
	WitnessStopped flag   `json:"witness_stopped,omitempty" doc:"With confirm_down, the operator's word that the witness is dead, or was restarted after the region went down. Needed if the witness cannot record the order."`
	DryRun         flag   `json:"dry_run,omitempty" doc:"Say what is at risk, and change nothing."`
	UnixMs         *int64 `json:"unix_ms,omitempty" doc:"When the order was given. A region that was down counts its epochs from this. It refuses confirm_down with none."`
}

func postFailover(in *input) *pb.Request {
	var body failover
	in.decode(smallBody, &body)
	dryRun := bool(body.DryRun) || in.refusal == errNotRead // One that is yet to be read may be a reader's dry run.
	return &pb.Request{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{
		From: in.region("from", body.From), ConfirmDown: bool(body.ConfirmDown),
		WitnessStopped: bool(body.WitnessStopped), DryRun: dryRun,
		UnixMs: *cmp.Or(body.UnixMs, new(int64))}}}
}

func answerFailover(w *plain.Answer, _ *input, response *pb.Response) {
	status := http.StatusAccepted
	if response.GetFailoverPlan() != nil {
		status = http.StatusOK
	}
	respondJSON(w, status, JSON(response.Message()))
}

type failback struct {
	To string `json:"to" enum:"east,west"`
}

func postFailback(in *input) *pb.Request {
	var body failback
	in.decode(smallBody, &body)
	return &pb.Request{Body: &pb.Request_Failback{Failback: &pb.FailbackRequest{To: in.region("to", body.To)}}}
}

func postInit(*input) *pb.Request {
	return &pb.Request{Body: &pb.Request_Init{Init: &pb.InitRequest{}}}
}

// vouchBody has room for a history of every group in both regions.
const vouchBody = 4 * smallBody

type vouch struct {
	For        string `json:"for" enum:"region,disks,replaced,damage,recovery,fork,credentials"`
	AcceptRisk flag   `json:"accept_risk" enum:"true" doc:"A false word can strand or lose acknowledged writes."`

	Histories         []string `json:"histories,omitempty" doc:"The word holds only for these, which the status's waits name."`
	FormerMachinesOff flag     `json:"former_machines_off,omitempty" doc:"Every machine that the region has left is powered off."`
	UnixMs            *int64   `json:"unix_ms,omitempty" doc:"When the word was given. A recovery needs it, to count epochs from."`
}

func postVouch(in *input) *pb.Request {
	var body vouch
	in.decode(vouchBody, &body)
	return &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{
		For: body.For, AcceptRisk: bool(body.AcceptRisk),
		Histories: body.Histories, FormerMachinesOff: bool(body.FormerMachinesOff), UnixMs: *cmp.Or(body.UnixMs, new(int64)),
	}}}
}

func getOperation(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetOperation{GetOperation: &pb.GetOperationRequest{Id: in.text(idParameter)}}}
}

func listStranded(in *input) *pb.Request {
	request := &pb.ListStrandedRequest{
		Tenant: pb.NilIfEmpty(in.text(tenantFilterParameter)), Kind: in.text(kindParameter), Cursor: in.text(cursorParameter),
		Limit: in.limit(),
	}
	if name := in.text(stateParameter); name != "" {
		var err error
		request.State, err = pb.ParseStrandedState(name)
		if err != nil {
			in.refuse(validate.Invalid("%v", err))
		}
	}
	return &pb.Request{Body: &pb.Request_ListStranded{ListStranded: request}}
}

type replay struct {
	Force     flag   `json:"force,omitempty" doc:"Replay even over records that have changed since. It passes no guard."`
	IfCurrent digest `json:"if_current,omitempty" doc:"The item's current_digest. Replay only if its records still hold the documents that came with that, even by force."`
}

// digest is never empty or null, which would make a guarded replay an unguarded one.
type digest string

func (d *digest) UnmarshalJSON(value []byte) error {
	if json.Unmarshal(value, (*string)(d)) != nil || *d == "" {
		return validate.Invalid("if_current must be an item's current_digest, not %.50s", value)
	}
	return nil
}

func postReplay(in *input) *pb.Request {
	var body replay
	in.decode(smallBody, &body)
	return &pb.Request{
		Body: &pb.Request_Resolve{
			Resolve: &pb.ResolveRequest{
				Id: in.text(idParameter), Force: bool(body.Force), IfCurrent: pb.NilIfEmpty(string(body.IfCurrent)),
			},
		},
	}
}

func postDiscard(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_Resolve{Resolve: &pb.ResolveRequest{Id: in.text(idParameter), Discard: true}}}
}

func listLosses(in *input) *pb.Request {
	return &pb.Request{
		Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{Cursor: in.text(placeParameter), Limit: in.limit()}},
	}
}

type clearLosses struct {
	IDs lossIDs `json:"ids" nullable:"false" minItems:"1" maxItems:"1000"`
}

type lossIDs []string

func (lossIDs) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.Items = idSchema()
	return s
}

func (l *lossIDs) decode(decoder *json.Decoder) (err error) {
	*l, err = decodeArray[string](decoder, limits.PageItems, validate.TooManyLosses)
	return err
}

func postClearLosses(in *input) *pb.Request {
	var body clearLosses
	in.decode(smallBody, &body)
	return &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: &pb.ClearLossesRequest{Ids: body.IDs}}}
}
