package rest

import (
	"cmp"
	"encoding/json"
	"net/http"

	"tidewell.dev/homeport/internal/node/api/plain"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var statuses = map[pb.Code]int{
	pb.Code_CODE_INVALID:              http.StatusBadRequest,
	pb.Code_CODE_UNAUTHENTICATED:      http.StatusUnauthorized,
	pb.Code_CODE_FORBIDDEN:            http.StatusForbidden,
	pb.Code_CODE_TENANT_NOT_FOUND:     http.StatusNotFound,
	pb.Code_CODE_NOT_FOUND:            http.StatusNotFound,
	pb.Code_CODE_STALE_EPOCH:          http.StatusConflict,
	pb.Code_CODE_IDEMPOTENCY_MISMATCH: http.StatusConflict,
	pb.Code_CODE_CONFLICT:             http.StatusConflict,
	pb.Code_CODE_STRANDED:             http.StatusGone,
	pb.Code_CODE_LOST:                 http.StatusGone,
	pb.Code_CODE_TRIMMED:              http.StatusGone,
	pb.Code_CODE_PRECONDITION_FAILED:  http.StatusPreconditionFailed,
	pb.Code_CODE_TOO_LARGE:            http.StatusRequestEntityTooLarge,
	pb.Code_CODE_OVERLOADED:           http.StatusTooManyRequests,
	pb.Code_CODE_OWNER_UNREACHABLE:    http.StatusServiceUnavailable,
	pb.Code_CODE_FENCED:               http.StatusServiceUnavailable,
	pb.Code_CODE_NOT_CAUGHT_UP:        http.StatusServiceUnavailable,
	pb.Code_CODE_UNAVAILABLE:          http.StatusServiceUnavailable,
	pb.Code_CODE_DISK_FULL:            http.StatusInsufficientStorage,
	pb.Code_CODE_QUOTA_EXCEEDED:       http.StatusInsufficientStorage,
}

const problemType = "application/problem+json"

// problem is an error as RFC 9457 has it.
type problem struct {
	_ struct{} `additionalProperties:"true"` // Later releases may add members.

	Title   string `json:"title"`
	Status  int    `json:"status"`
	Code    string `json:"code" doc:"Why the request was refused."`
	Detail  string `json:"detail" doc:"What happened, and what to do next."`
	Outcome string `json:"outcome,omitempty" enum:"not_applied,unknown" doc:"Of a write. not_applied: this attempt never will be. unknown: it may be; retry with the same Idempotency-Key."`
	Epoch   uint64 `json:"epoch,omitempty" doc:"The current epoch, with stale_epoch. With not_found, that of the prefix that lacks the record; with stranded or lost, of the prefix that survives."`
	Owner   string `json:"owner,omitempty" enum:"east,west" doc:"The current owner, with stale_epoch."`
	Token   string `json:"token,omitempty" doc:"What Homeport-Token has. With lost, of a log: the mark to go on with."`

	Failed []failedOp `json:"failed,omitempty" nullable:"false" doc:"With precondition_failed: each operation that its record does not allow."`

	Provisional bool `json:"provisional,omitempty" doc:"With stranded, until the deposed region has rejoined: a rival takeover, or the loss of the survivor's disks, could still put the write back in force."`
}

type failedOp struct {
	_ struct{} `additionalProperties:"true"`

	Op   uint32  `json:"op" doc:"Its index in the commit."`
	Key  string  `json:"key"`
	ETag *string `json:"etag" doc:"The record's, or null if there is no record."`

	Reason string `json:"reason,omitempty" enum:"etag,if,min,max,missing,type,overflow,unique" doc:"Absent only while a node of 0.3.0 runs."`
}

func describeFailed(refusal *pb.Error) (described []failedOp) {
	for i, f := range refusal.Failed {
		described = append(described, failedOp{Op: f.Op, Key: f.Key, Reason: f.Reason})
		if f.Etag != "" {
			described[i].ETag = new(quoteETag(f.Etag))
		}
	}
	return described
}

func refuse(w http.ResponseWriter, r *http.Request, refusal *pb.Error) {
	refuseWith(w, r, statusOf(refusal), refusal)
}

func statusOf(refusal *pb.Error) int {
	return cmp.Or(statuses[refusal.Code], http.StatusInternalServerError)
}

func refuseWith(w http.ResponseWriter, r *http.Request, status int, refusal *pb.Error) {
	answer := &plain.Answer{}
	addProblemWith(answer, r.Method, status, refusal)
	send(w, answer)
}

// addProblem makes a refusal the answer to a request that had some method.
func addProblem(w *plain.Answer, method string, refusal *pb.Error) {
	addProblemWith(w, method, statusOf(refusal), refusal)
}

func addProblemWith(w *plain.Answer, method string, status int, refusal *pb.Error) {
	p := problem{Title: http.StatusText(status), Status: status, Code: refusal.Code.Name(), Detail: refusal.Detail,
		Epoch: refusal.Epoch, Owner: refusal.Owner.Name(), Token: refusal.Token, Provisional: refusal.Provisional}
	p.Failed = describeFailed(refusal)
	switch {
	case isRead(method):
	case refusal.OutcomeUnknown:
		p.Outcome = "unknown"
	default:
		p.Outcome = "not_applied"
	}
	switch refusal.Code {
	case pb.Code_CODE_OVERLOADED:
		w.Add("Retry-After", "1")
	case pb.Code_CODE_UNAUTHENTICATED:
		w.Add("Www-Authenticate", "Bearer")
		w.Last = true
		w.Add("Connection", "close") // A stranger keeps none of the node's connections.
	}
	if refusal.Token != "" {
		showPrefix(w, refusal.Token, refusal.Epoch, refusal.Seq)
	}
	body, _ := json.Marshal(p) // Strings and integers always encode.
	w.Respond(status, problemType, append(body, '\n'))
}
