package commands

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// cue is an answer that a real cluster gives only in rare moments. With no status, the node hangs up.
type cue struct {
	status      int
	body        string
	unconfirmed bool
}

// onCue returns the file of a cluster of two nodes, which between them give these answers in order.
func onCue(t *testing.T, cues ...cue) (path string) {
	var asked atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		next := cues[min(int(asked.Add(1)), len(cues))-1]
		if next.status == 0 {
			panic(http.ErrAbortHandler)
		}
		if next.unconfirmed {
			w.Header().Set("Homeport-Unconfirmed", "true")
		}
		w.WriteHeader(next.status)
		_, _ = io.WriteString(w, next.body) // The example's output shows whether it arrived.
	}))
	t.Cleanup(node.Close)
	path = filepath.Join(t.TempDir(), "cluster.json")
	const layout = `{"token": "t", "regions": {"east": [{"http": %[1]q}], "west": [{"http": %[1]q}]}}`
	if err := os.WriteFile(path, fmt.Appendf(nil, layout, node.URL), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func runExample(t *testing.T, cluster, typed, program string, flags ...string) string {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("it needs python3")
	}
	command := exec.CommandContext(t.Context(), "python3", "-B", "../../examples/ordering/"+program,
		"--cluster", cluster, "--tenant", "cafe")
	command.Args = append(command.Args, flags...)
	command.Stdin = strings.NewReader(typed)
	said, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", program, err, said)
	}
	return string(said)
}

func TestTheShopPassesEveryDoubtOn(t *testing.T) {
	t.Parallel()
	opened := cue{status: 200, body: `{}`}
	tooFew := cue{status: 412, body: `{"code": "precondition_failed", "detail": "", "failed": [{"key": "stock:a"}]}`}
	unavailable := func(outcome string) cue {
		return cue{status: 503, body: `{"code": "unavailable", "detail": "", "outcome": "` + outcome + `"}`}
	}
	old := cue{status: 200, body: `{"items": [{"key": "old", "value": 1}], "next": null}`, unconfirmed: true}
	current := cue{status: 200, body: `{"items": [{"key": "current", "value": 1}], "next": null}`}
	for _, story := range []struct {
		typed, want string
		cues        []cue
	}{
		{"order a=1", "may have been done", []cue{opened, {}, tooFew}},
		{"order a=1", "may have been done", []cue{opened, unavailable("unknown"), unavailable("not_applied"), tooFew}},
		{"order a=1", "Too few a.", []cue{opened, unavailable("not_applied"), tooFew}},
		{"show", "current 1", []cue{opened, {status: 410, body: `{"code": "lost", "detail": ""}`}, current}},
		{"show", "current 1", []cue{opened, old, current}},
		{"show", "unconfirmed", []cue{opened, old, {}}},
	} {
		if said := runExample(t, onCue(t, story.cues...), story.typed, "order.py"); !strings.Contains(said, story.want) {
			t.Errorf("after %v the shop said %q, want %q", story.cues, said, story.want)
		}
	}
}

func TestTheConsumerCopiesEveryDocumentAsItIs(t *testing.T) {
	t.Parallel()
	documents := []string{
		`1234.567890123456789012`, strings.Repeat("9", 5000), strings.Repeat("[", 9000) + strings.Repeat("]", 9000),
		`{"value": {"value": "}\\"}, "a": ["\"value\":", ","]}`, `"value"`, `null`, `1e999`,
	}
	var ops []string
	for i, document := range documents {
		ops = append(ops, fmt.Sprintf(`{"put":"order:%d","value":%s}`, i, document))
	}
	page := `{"items":[{"kind":"records","tenant":"value","ops":[` + strings.Join(ops, ",") + `]}],` +
		`"next":"n","caught_up":true,"undone":false}`
	database := filepath.Join(t.TempDir(), "warehouse.db")
	said := runExample(t, onCue(t, cue{status: 200, body: page}), "", "consumer.py", "--once", "--database", database)
	for i, document := range documents {
		if !strings.Contains(said, fmt.Sprintf(`"value/order:%d": %s`, i, document)) {
			t.Errorf("the copy lacks %.60s", document)
		}
	}
}
