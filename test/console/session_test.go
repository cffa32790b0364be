package console

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/node/console"
	"tidewell.dev/homeport/test/harness"
)

func TestSigningInAndGoingOnElsewhere(t *testing.T) {
	s := begin(t, local.Options{})
	s.open(s.cluster.Node("east-0").HTTP)
	s.see("form", "An admin’s token")
	s.press("not-a-token" + kb.Enter)
	s.see("form [role=alert]", "token")
	s.press(s.cluster.Token + kb.Enter)
	s.see(".masthead", "You are in East")

	s.click(".masthead", "Sign out")
	s.see("form", "An admin’s token")
	s.until("the token is forgotten", `() => Object.values(sessionStorage).join()`)

	s.lookAsAReader()

	s.signIn("east-1")
	s.see(".region.west", "3 of 3")

	s.cluster.Must(s.cluster.Kill("east"))
	s.see(".verdict", "This node does not answer")
	west := s.follow(".silence", "Go on at west")
	west.see(".masthead", "You are in West")

	west.click(".masthead", "Sign out")
	west.do(chromedp.Reload())
	west.see("form", "An admin’s token")
	west.until("it cannot ask for the token again", `() => window.opener ? 'it knows the tab that opened it' : ''`)
}

func (s *story) lookAsAReader() {
	const secret = "the-secret-of-a-reader"
	harness.Eventually(s, "a reader is made", func() error {
		return s.cluster.Do("east-2", "PUT", "/v1/credentials/audit", `{"role": "reader", "secret": "`+secret+`"}`).OK()
	})
	s.signInAt(s.cluster.Node("east-2").HTTP+"/#/ownership", secret)
	s.see("main", "West’s console", "None yet", "There has been none")
	s.click("main", "Take over from West")
	s.see("dialog", "This is a dry run", "Tenants that move 0")
	s.press("take over from west")
	s.see("dialog", "A reader’s token may change nothing")
	s.cannotSubmit()
	s.see(".masthead", "You are in East, as audit Reader")
}

// alone opens the console with no cluster behind it.
func alone(t *testing.T) *tab {
	t.Parallel()
	b := launch(t, findBrowser(t))
	server := httptest.NewServer(console.Handler(nil, nil))
	t.Cleanup(server.Close)
	b.open(server.URL)
	return b
}

func TestThePolicyHoldsEvenIfTheCodeSlips(t *testing.T) {
	b := alone(t)
	outside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the page reached another origin") }))
	defer outside.Close()
	b.expectBreaches.Store(true)
	for _, slip := range []string{`() => document.body.innerHTML = '<b>'`, `url => fetch(url, {mode: 'no-cors'})`, `url => import(url)`} {
		if _, err := call[any](b, slip, outside.URL); err == nil {
			t.Errorf("the page may run %s", slip)
		}
	}
}

func TestDocumentsAreComparedAsTheyWereSaved(t *testing.T) {
	b := alone(t)
	const op = `{"key": "value",
		"before": {"value": 1.50, "a": [1, {"b": "x\":}"}], "same": [], "a.b": {}},
		"value": {"value": 1.5, "a": [1, {"b": null}, [true]], "same": []},
		"current": null}`
	rows, err := call[[][]string](b, `async text => {
		const {parseLedger, compare, indent} = await import('/console/lib/documents.js');
		const op = parseLedger(text);
		return [[op.key, typeof op.current, indent('{"a" :[1.0,{}]}')], ...compare([op.before, op.value]).differing.map(({path, texts}) => [path, ...texts])];
	}`, op)
	want := [][]string{
		{"value", "object", "{\n  \"a\": [\n    1.0,\n    {}\n  ]\n}"},
		{"value", "1.50", "1.5"},
		{"a[1].b", `"x\":}"`, "null"},
		{`["a.b"]`, "{}", ""},
		{"a[2][0]", "", "true"},
	}
	if err != nil || !reflect.DeepEqual(rows, want) {
		t.Fatalf("got %q (%v), want %q", rows, err, want)
	}
}
