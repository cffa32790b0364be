package rest

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	keyParameter    = inPath("key", "The record's key, percent-encoded. So is a `/` in it.", keySchema("order-1"))
	ownerParameter  = inQuery("owner", "Only the tenants that this region owns.", enumSchema("east", "west"))
	prefixParameter = inQuery("prefix", "Only keys that start with this.", startOfKeySchema(0))

	idempotencyParameter = inHeader("Idempotency-Key", "A repeat returns the first answer and writes nothing.",
		&huma.Schema{Type: "string", MinLength: new(1), MaxLength: new(limits.IdempotencyKeyBytes)})
	// needlessKeyParameter is for a request that takes effect once by its nature. Any other would be made again, so it
	// refuses a key.
	needlessKeyParameter = inHeader("Idempotency-Key",
		"Not needed: a repeat of this request writes nothing, whatever its key.", &huma.Schema{Type: "string"})
	creationKeyParameter = inHeader("Idempotency-Key",
		"If a takeover undoes the creation, only a repeat with the same key gives the same tenant again.",
		idempotencyParameter.Schema)
	quotaKeyParameter = inHeader("Idempotency-Key",
		"A repeat with the same max_bytes changes nothing, and is answered with the tenant as it then is.",
		idempotencyParameter.Schema)
	epochParameter = inHeader("Homeport-Epoch", "Write only under this epoch.", &huma.Schema{
		Type: "integer", Format: "int64", Minimum: new(0.0),
	})
	durabilityParameter = inHeader("Homeport-Durability",
		"With `safe`, answer only once no automatic failover can strand the write. "+
			"With `both`, only once the other region has it too, even after a takeover.",
		enumSchema("safe", "both"))
	ifMatchParameter = inHeader("If-Match", "Only if the record has this ETag, or exists at all if it is `*`.",
		&huma.Schema{Type: "string", Pattern: "^[^,]+$"})
	ifSameParameter = inHeader("If-Match", "Answer 412 unless the record has one of these ETags.",
		&huma.Schema{Type: "string"})
	ifAbsentParameter  = inHeader("If-None-Match", "Only if the record does not exist.", enumSchema("*"))
	ifChangedParameter = inHeader("If-None-Match", "Answer 304 if the record has one of these ETags.",
		&huma.Schema{Type: "string"})

	commitParameters = []*parameter{tenantParameter, idempotencyParameter, epochParameter, durabilityParameter}
	recordParameters = slices.Concat(commitParameters, []*parameter{keyParameter, ifMatchParameter, ifAbsentParameter})
)

const recordPath = "/v1/tenants/{tenant}/records/{key}"

func dataRoutes() []*route {
	const tenant, record = "/v1/tenants/{tenant}", recordPath
	saved := ok(withHeaders(message(&pb.CommitResponse{}), "ETag", tokenHeader))
	made := withHeaders(message(&pb.Tenant{}), tokenHeader)
	return []*route{{
		method: "PUT", path: tenant, id: "createTenant", summary: "Create a tenant. Safe to repeat.",
		parameters: []*parameter{tenantParameter, creationKeyParameter}, takes: tenantToCreate{},
		gives:   map[int]shape{http.StatusOK: made, http.StatusCreated: made},
		request: createTenant, answer: answerCreation,
	}, orRemote(&route{
		method: "GET", path: tenant, id: "getTenant", summary: "Read a tenant, as this region knows it.",
		parameters: []*parameter{tenantParameter, afterParameter, waitParameter}, gives: ok(message(&pb.Tenant{})),
		request: getTenant,
	}), deleteTenantRoute(tenant), {
		method: "PUT", path: tenant + "/quota", id: "setQuota",
		summary:    "Limit the bytes that a tenant may hold, or lift its limit.",
		parameters: []*parameter{tenantParameter, quotaKeyParameter}, takes: newQuota{},
		gives: ok(message(&pb.Tenant{})), request: setQuota,
	}, {
		method: "GET", path: "/v1/tenants", id: "listTenants", summary: "List tenants.",
		parameters: []*parameter{ownerParameter, deletedParameter, limitParameter, cursorParameter},
		gives:      ok(message(&pb.ListTenantsResponse{})), request: listTenants,
	}, {
		method: "PUT", path: record, id: "putRecord", summary: "Save a JSON document of up to 1 MiB.",
		parameters: recordParameters, takes: json.RawMessage{}, gives: saved, request: putRecord, answer: answerCommit,
	}, {
		method: "PATCH", path: record, id: "mergeRecord",
		summary:    "Apply a JSON Merge Patch (RFC 7396) to a record that exists.",
		parameters: recordParameters, takes: json.RawMessage{}, gives: saved, request: mergeRecord, answer: answerCommit,
	}, {
		method: "DELETE", path: record, id: "deleteRecord", summary: "Delete a record, whether or not it exists.",
		parameters: recordParameters, gives: saved, request: deleteRecord, answer: answerCommit,
	}, {
		method: "POST", path: tenant + "/commits", id: "commit", summary: "Apply up to 1,000 operations, all or none.",
		parameters: commitParameters, takes: commit{}, gives: saved, request: postCommit, answer: answerCommit,
	}, {
		method: "GET", path: record, id: "getRecord", summary: "Read the bytes that were saved.",
		parameters: []*parameter{
			tenantParameter, keyParameter, afterParameter, waitParameter, latestParameter, ifSameParameter, ifChangedParameter,
		},
		gives: map[int]shape{
			http.StatusOK: withHeaders(anyDocument, "ETag", tokenHeader, epochHeader, seqHeader, unconfirmedHeader, answeredByHeader), http.StatusNotModified: nothing,
		},
		request: getRecord, answer: answerRecord,
	}, {
		method: "GET", path: tenant + "/records", id: "listRecords",
		summary:    "List records in key order. A page shows one prefix of the tenant's order.",
		parameters: listParameters,
		gives:      ok(withHeaders(message(&pb.ListResponse{}), tokenHeader, unconfirmedHeader, answeredByHeader)),
		request:    listRecords, answer: answerRecords,
	}, readsRoute()}
}

type tenantToCreate struct {
	Home    string       `json:"home" enum:"east,west"`
	Indexes namedIndexes `json:"indexes,omitempty"`
}

func createTenant(in *input) *pb.Request {
	var body tenantToCreate
	in.decode(smallBody, &body)
	return &pb.Request{Body: &pb.Request_CreateTenant{CreateTenant: &pb.CreateTenantRequest{
		Tenant: in.text(tenantParameter), Home: in.region("home", body.Home), Indexes: body.Indexes,
		IdempotencyKey: pb.NilIfEmpty(in.text(creationKeyParameter))}}}
}

func answerCreation(w *plain.Answer, _ *input, response *pb.Response) {
	status := http.StatusOK
	if response.GetCreateTenant().GetCreated() {
		status = http.StatusCreated
	}
	if made := response.GetCreateTenant().GetMade(); made != nil {
		w.Add(tokenHeader, made.Token)
	}
	respondJSON(w, status, appendMessage(nil, response.GetCreateTenant().GetTenant().ProtoReflect()))
}

type newQuota struct {
	MaxBytes *int64 `json:"max_bytes" minimum:"0" nullable:"true"`
}

func setQuota(in *input) *pb.Request {
	// Only an explicit null lifts a quota. If the member is missing, this value stays and is refused.
	body := newQuota{MaxBytes: new(int64(-1))}
	in.decode(smallBody, &body)
	request := &pb.SetQuotaRequest{
		Tenant: in.text(tenantParameter), IdempotencyKey: pb.NilIfEmpty(in.text(quotaKeyParameter)),
	}
	if body.MaxBytes != nil {
		request.MaxBytes = new(uint64(*body.MaxBytes))
	}
	return &pb.Request{Body: &pb.Request_SetQuota{SetQuota: request}}
}

func getTenant(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{
		Tenant: in.text(tenantParameter), After: pb.NilIfEmpty(in.text(afterParameter)), WaitMs: in.waitMs()}}}
}

func listTenants(in *input) *pb.Request {
	request := &pb.ListTenantsRequest{Cursor: in.text(cursorParameter), Limit: in.limit()}
	request.Deleted = in.boolean(deletedParameter)
	if owner := in.text(ownerParameter); owner != "" {
		request.Owner = in.region("owner", owner)
	}
	return &pb.Request{Body: &pb.Request_ListTenants{ListTenants: request}}
}

func putRecord(in *input) *pb.Request {
	document := in.body(limits.RecordBytes)
	in.refuse(validate.That(len(document) > 0, "the body must be a JSON document; to remove a record, use DELETE"))
	return writeRecord(in, document)
}

func mergeRecord(in *input) *pb.Request {
	// A JSON Patch is an array, and as a merge patch an array would replace the whole document.
	isJSONPatch := strings.Contains(strings.ToLower(in.header.Get("Content-Type")), "json-patch")
	in.refuse(validate.That(!isJSONPatch, "PATCH takes a JSON Merge Patch (RFC 7396), and no JSON Patch"))
	request := writeRecord(in, in.body(limits.RecordBytes))
	request.GetCommit().Ops[0].Merge = true
	return request
}

func deleteRecord(in *input) *pb.Request { return writeRecord(in, nil) }

func writeRecord(in *input, document []byte) *pb.Request {
	etag := in.text(ifMatchParameter)
	in.refuse(validate.That(!strings.Contains(etag, ","), "If-Match on a write takes one ETag"))
	return commitOf(in, &pb.Op{
		Key: in.pathKey(), Value: document,
		IfMatch: pb.NilIfEmpty(unquoteETag(etag)), IfAbsent: in.choice(ifAbsentParameter) == "*",
	})
}

type commit struct {
	Ops      ops     `json:"ops" nullable:"false" minItems:"1" maxItems:"1000"`
	Resolves itemIDs `json:"resolves,omitempty" nullable:"false" minItems:"1" maxItems:"1000" doc:"Items it closes."`
}

// ParseCommit reads the body of a commit, for the command line.
func ParseCommit(text []byte) (*pb.CommitRequest, *pb.Error) {
	if len(text) > limits.RequestBytes {
		return nil, validate.TooLarge("a commit may take %d bytes", limits.RequestBytes)
	}
	var in input
	var body commit
	in.decodeObject(text, &body)
	request := &pb.CommitRequest{Ops: in.operations(body.Ops), Resolves: body.Resolves}
	return request, in.refusal
}

func postCommit(in *input) *pb.Request {
	var body commit
	in.decode(limits.RequestBytes, &body)
	translated := in.operations(body.Ops)
	request := commitOf(in, translated...)
	request.GetCommit().Resolves = body.Resolves
	return request
}

func commitOf(in *input, ops ...*pb.Op) *pb.Request {
	in.ops = len(ops)
	request := &pb.CommitRequest{
		Tenant: in.text(tenantParameter), Ops: ops, IdempotencyKey: pb.NilIfEmpty(in.text(idempotencyParameter)),
	}
	durability := in.choice(durabilityParameter)
	request.Safe = durability == "safe"
	request.Both = durability == "both"
	if epoch := in.number(epochParameter, 63); epoch != nil {
		// Zero would mean any epoch. Here it is one that no tenant has, like the largest.
		request.Epoch = cmp.Or(*epoch, math.MaxUint64)
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: request}}
}

func answerCommit(w *plain.Answer, in *input, response *pb.Response) {
	saved := response.GetCommit()
	if in.method == http.MethodDelete {
		saved = &pb.CommitResponse{Token: saved.Token, Epoch: saved.Epoch, Seq: saved.Seq, Span: saved.Span}
	}
	if in.method == http.MethodPost && len(saved.Results) == 0 {
		saved = saved.CloneVT()
		saved.Results = slices.Repeat([]*pb.OpResult{{}}, in.ops)
	}
	if in.method == http.MethodPut || in.method == http.MethodPatch {
		addETag(w, saved.Etag)
	}
	w.Add(tokenHeader, saved.Token)
	respondJSON(w, http.StatusOK, appendMessage(w.Room(256), saved.ProtoReflect()))
}

func getRecord(in *input) *pb.Request {
	in.etags(ifSameParameter)
	in.etags(ifChangedParameter)
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: in.text(tenantParameter), Key: in.pathKey(), After: pb.NilIfEmpty(in.text(afterParameter)),
		WaitMs: in.waitMs(), Latest: in.boolean(latestParameter)}}}
}

func answerRecord(w *plain.Answer, in *input, response *pb.Response) {
	record := response.GetGet()
	addETag(w, record.Etag)
	showPrefix(w, record.Token, record.Epoch, record.Seq)
	unmet := etagList(in.header.All(ifSameParameter.Name)).require(record.Etag)
	switch {
	case unmet != nil:
		addProblem(w, in.method, unmet)
	case etagList(in.header.All(ifChangedParameter.Name)).matchesWeakly(record.Etag):
		w.Status = http.StatusNotModified
	default:
		w.Respond(http.StatusOK, jsonType, record.Value)
	}
}

// showPrefix names the prefix of the tenant's order that a get has read.
func showPrefix(w *plain.Answer, token string, epoch, seq uint64) {
	w.Add(tokenHeader, token)
	w.AddNumber(epochHeader, epoch)
	w.AddNumber(seqHeader, seq)
}

func addETag(w *plain.Answer, etag string) { w.Add("ETag", `"`, etag, `"`) }

func listRecords(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{
		Tenant: in.text(tenantParameter), Prefix: in.text(prefixParameter), Cursor: in.text(cursorParameter),
		Limit: in.limit(), Latest: in.boolean(latestParameter), Snapshot: in.boolean(snapshotParameter),
		Start: pb.NilIfEmpty(in.text(startParameter)),
		End:   pb.NilIfEmpty(in.text(endParameter)), Reverse: in.boolean(reverseParameter),
		After: pb.NilIfEmpty(in.text(afterParameter)), WaitMs: in.waitMs()}}}
}

func answerRecords(w *plain.Answer, _ *input, response *pb.Response) {
	page := response.GetList()
	w.Add(tokenHeader, page.Token)
	respondJSON(w, http.StatusOK, appendMessage(w.Room(page.SizeVT()+40*len(page.Items)+100), page.ProtoReflect()))
}
