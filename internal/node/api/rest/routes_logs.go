package rest

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	logParameter    = inPath("name", "The log's name.", &huma.Schema{Type: "string", Pattern: `^(east|west)\.(0|[1-9][0-9]*)$`, Examples: []any{"east.0"}})
	offsetParameter = inQuery("after", "Read the entries after this offset, and not from the start.", &huma.Schema{Type: "integer", Format: "int64", Minimum: new(0.0)})
	// A log's cursor is an offset and its mark, since an offset alone is refused once the log may have lost entries.
	logCursorParameter = inQuery("cursor", cursorParameter.Description, &huma.Schema{Type: "string", Pattern: `^([0-9]{1,18}(\.[A-Za-z0-9_-]+)?)?$`})
)

type logName struct {
	Name string `json:"name"`
}

type logNames struct {
	Items []logName `json:"items"`
}

func logRoutes() []*route {
	return []*route{{
		method: "GET", path: "/v1/logs", id: "listLogs", summary: "List both regions' logs.",
		parameters: []*parameter{limitParameter, placeParameter}, gives: ok(withNext(goType(logNames{}))),
		request: listLogs, answer: answerLogs,
	}, {
		method: "GET", path: "/v1/logs/{name}", id: "readLog", summary: "Read a log, waiting for an entry if asked to.",
		parameters: []*parameter{logParameter, offsetParameter, markParameter, waitParameter, limitParameter, logCursorParameter},
		gives:      ok(withNext(message(&pb.ReadLogResponse{}))), request: readLog, answer: answerLog,
	}, changesRoute()}
}

func listLogs(in *input) *pb.Request {
	in.window()
	if in.refusal == nil { // The names are made from the routes, which more roles may read.
		in.refuse(auth.Authorize(in.caller, &pb.Request{Body: &pb.Request_ReadLog{}}))
	}
	return getRoutes(in)
}

func answerLogs(w *plain.Answer, in *input, response *pb.Response) {
	shards := len(response.GetRoutes().GetShards())
	in.window().respond(w, 2*shards, func(b []byte, i int) []byte {
		return extend(append(b, "{}"...), "name", pb.LogName(pb.East+pb.Region(i/shards), uint32(i%shards)))
	})
}

func readLog(in *input) *pb.Request {
	origin, shard, ok := pb.ParseLogName(in.text(logParameter))
	if !ok {
		in.refuse(pb.Errorf(pb.Code_CODE_NOT_FOUND, "there is no such log; /v1/logs lists them"))
	}
	request := &pb.ReadLogRequest{
		Origin: origin, Shard: shard,
		After: in.number(offsetParameter, 63), Limit: in.limit(), WaitMs: in.waitMs(), Mark: in.text(markParameter),
	}
	if offset, mark, marked := strings.Cut(in.text(logCursorParameter), "."); offset != "" || marked {
		after, err := strconv.ParseUint(offset, 10, 63)
		in.refuse(validate.That(err == nil, "the cursor is damaged or of another list; send the last page's next exactly as it was given"))
		request.After = &after
		if given, _ := ownership.ParseToken(pb.LogName(origin, shard), request.Mark); marked && (request.Mark == "" || given.Offset > 0 && given.Offset < after) {
			request.Mark = mark
		}
	}
	return &pb.Request{Body: &pb.Request_ReadLog{ReadLog: request}}
}

func answerLog(w *plain.Answer, _ *input, response *pb.Response) {
	page, next := response.GetReadLog(), ""
	if n := len(page.Items); n > 0 && page.Items[n-1].Offset < page.End {
		next = strconv.FormatUint(page.Items[n-1].Offset, 10) + "." + page.Mark
	}
	respondJSON(w, http.StatusOK, extend(appendMessage(nil, page.ProtoReflect()), "next", next))
}
