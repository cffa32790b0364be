package rest

import (
	"encoding/json"
	"net/http"

	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/verdict"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// statusesBody has room for both regions' statuses, with an alarm for every shard.
const statusesBody = 1 << 20

// verdictRoute judges statuses that the caller has gathered. In a cut no node can reach both regions, but a browser
// often can. The cluster is asked only whether the token still holds.
func verdictRoute() *route {
	return &route{
		method: "POST", path: "/v1/verdict", id: "judge",
		summary: "Say what the regions' statuses come to, as `homeport status` does. It changes nothing.",
		takes:   statusesToJudge{}, gives: ok(goType(verdict.Verdict{})),
		request: postVerdict, answer: answerVerdict,
	}
}

type statusesToJudge struct {
	East json.RawMessage `json:"east" doc:"East's answer to GET /v1/status, or a string that says why it gave none."`
	West json.RawMessage `json:"west" doc:"West's, likewise."`
}

func postVerdict(in *input) *pb.Request {
	if in.refusal == nil { // Only those who may see a status have its large body read.
		in.refuse(auth.Authorize(in.caller, &pb.Request{Body: &pb.Request_Status{}}))
	}
	var body statusesToJudge
	in.decode(statusesBody, &body)
	in.reports = []verdict.Report{in.report(pb.East, body.East), in.report(pb.West, body.West)}
	return whoAmI(in)
}

// report reads what a region answered.
func (in *input) report(region pb.Region, answer json.RawMessage) verdict.Report {
	report := verdict.Report{Region: region}
	if json.Unmarshal(answer, &report.Failure) == nil && report.Failure != "" {
		return report
	}
	status, err := parseStatus(answer)
	if err != nil || status.Region != region {
		in.refuse(validate.Invalid("%q must be that region's status, or a string that says why it gave none", region.Name()))
	}
	report.Status = status
	return report
}

// parseStatus reads what [JSON] wrote. It passes over fields that it does not know, which a later release may add.
func parseStatus(text []byte) (*pb.StatusResponse, error) {
	status := &pb.StatusResponse{}
	// The tags of a generated struct fit, except that regions are written by name.
	shown := struct {
		*pb.StatusResponse
		Region  string `json:"region"`
		Deposed string `json:"deposed"`
		Shards  any    `json:"shards"` // No finding looks at single shards.
	}{StatusResponse: status}
	err := json.Unmarshal(text, &shown)
	regions := map[string]pb.Region{pb.East.Name(): pb.East, pb.West.Name(): pb.West}
	status.Region = regions[shown.Region]
	status.Deposed = regions[shown.Deposed]
	return status, err
}

func answerVerdict(w *plain.Answer, in *input, _ *pb.Response) {
	body, _ := json.Marshal(verdict.Of(in.reports...)) // It has only strings and booleans.
	respondJSON(w, http.StatusOK, body)
}
