package rest

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestACommitTakesADocumentThatIsNestedAsDeepAsARecordMayBe(t *testing.T) {
	for depth, taken := range map[int]bool{10_000: true, 10_001: false} {
		document := strings.Repeat("[", depth) + strings.Repeat("]", depth)
		in := newInput(httptest.NewRequest(http.MethodPost, "/", strings.NewReader(`{"ops": [{"put": "k", "value": `+document+`}]}`)), nil)
		var body commit
		if in.decode(1<<20, &body); (in.refusal == nil) != taken || taken && string(body.Ops[0].Value) != document {
			t.Errorf("a document nested %d deep gave %v", depth, in.refusal)
		}
	}
}
