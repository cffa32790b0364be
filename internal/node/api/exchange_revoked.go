package api

import (
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A stream ends with its token. But an admin may have ended that token by a request on this very stream, and must learn
// the outcome. So an admin's stream lasts until the changes that it had taken are answered, as lone calls would be. All
// else is refused meanwhile.

// caller returns whose stream it is, or why that is nobody. Only then may the stream have to end.
func (e *exchange) caller() (_ *pb.Credential, _ *pb.Error, mustEnd bool) {
	caller, refusal := e.server.caller(e.ctx)
	if refusal.GetCode() != pb.Code_CODE_UNAUTHENTICATED {
		return caller, refusal, refusal != nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return nil, refusal, !e.ofAdmin || e.openChanges == 0
}

func (e *exchange) refuseAll(encoded [][]byte, refusal *pb.Error) {
	e.mu.Lock()
	e.open += len(encoded)
	e.mu.Unlock()
	for _, request := range encoded {
		id, _ := validate.Envelope(request)
		e.refuse(id, refusal)
	}
}
