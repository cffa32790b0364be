package clients

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/test/harness"
)

// language is one of the clients. Its name is also that of its tenant.
type language struct {
	name, folder string
	driver       []string
}

var (
	overHTTP = []language{
		{"python", "python", []string{"venv/bin/python", "tests/driver.py", "sync"}},
		{"python-async", "python", []string{"venv/bin/python", "tests/driver.py", "async"}},
		{"typescript", "typescript", []string{"node", "driver.js"}},
	}
	languages = append([]language{{"go", "go", []string{"./driver"}}}, overHTTP...)
)

type order struct {
	Do             string `json:"do"`
	Tenant         string `json:"tenant"`
	Key            string `json:"key"`
	Value          any    `json:"value"`
	IdempotencyKey string `json:"idempotency_key"`
	Durability     string `json:"durability"`
	Latest         bool   `json:"latest"`
	TimeoutMs      int64  `json:"timeout_ms"`
}

func create(home string) order { return order{Do: "create", Value: home} }
func get(key string) order     { return order{Do: "get", Key: key} }
func add(key string) order     { return order{Do: "add", Key: key} }
func follow(key string) order  { return order{Do: "follow", Key: key} }

func put(key, document string) order {
	return order{Do: "put", Key: key, Value: json.RawMessage(document)}
}

type outcome struct {
	Value          any
	Code, Detail   string
	OutcomeUnknown bool `json:"outcome_unknown"`
}

// app is a process with one client.
type app struct {
	t *testing.T
	language
	command  *exec.Cmd
	orders   *json.Encoder
	outcomes *json.Decoder
}

// apps do the same thing at the same time, each with its own tenant.
type apps []*app

// launch starts an app in each language, on the test's cores.
func launch(t *testing.T, of []language, file string) (launched apps) {
	for _, l := range of {
		command := installed(t, l.folder, l.driver...)
		command.Args, command.Stderr = append(command.Args, file), t.Output()
		input, _ := command.StdinPipe()
		output, _ := command.StdoutPipe()
		if err := harness.OnCores(t, command.Start); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
		launched = append(launched, &app{t, l, command, json.NewEncoder(input), json.NewDecoder(output)})
	}
	return launched
}

// saved writes a cluster's file.
func saved(t *testing.T, layout *clusterfile.Layout) string {
	path := filepath.Join(t.TempDir(), "cluster.json")
	text, _ := json.Marshal(layout)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// confined launches apps that know of only one region.
func confined(t *testing.T, c *harness.Cluster, region string) apps {
	layout, err := c.Layout()
	c.Must(err)
	layout.Regions = map[string][]clusterfile.Node{region: layout.Regions[region]}
	return launch(t, languages, saved(t, layout))
}

func (a *app) do(o order) outcome {
	o.Tenant, o.TimeoutMs = a.name, cmp.Or(o.TimeoutMs, harness.Timeout.Milliseconds())
	hung := time.AfterFunc(2*harness.Timeout, func() { _ = a.command.Process.Kill() })
	defer hung.Stop()
	var got outcome
	if err := cmp.Or(a.orders.Encode(o), a.outcomes.Decode(&got)); err != nil {
		return outcome{Code: "no_outcome", Detail: err.Error()}
	}
	return got
}

// all has each app obey, and returns what judge finds wrong with any outcome.
func (as apps) all(o order, judge func(outcome) bool, want string) error {
	wrong := make([]error, len(as))
	var each sync.WaitGroup
	for i, a := range as {
		each.Go(func() {
			if got := a.do(o); !judge(got) {
				wrong[i] = fmt.Errorf("%s: %s %s gives %+v, want %s", a.name, o.Do, o.Key, got, want)
			}
		})
	}
	each.Wait()
	return errors.Join(wrong...)
}

// tryFor returns an error unless the order gives every app the value, which is in JSON.
func (as apps) tryFor(o order, value string) error {
	var want any
	if err := json.Unmarshal([]byte(value), &want); err != nil {
		return err
	}
	return as.all(o, func(got outcome) bool { return got.Code == "" && reflect.DeepEqual(got.Value, want) }, value)
}

func (as apps) tryForError(o order, code string, unknown bool) error {
	judge := func(got outcome) bool { return got.Code == code && got.OutcomeUnknown == unknown }
	return as.all(o, judge, fmt.Sprintf("%s, with an unknown outcome: %v", code, unknown))
}

func (as apps) must(err error) {
	as[0].t.Helper()
	if err != nil {
		as[0].t.Fatal(err)
	}
}

// succeed is for orders that give no value.
func (as apps) succeed(orders ...order) {
	as[0].t.Helper()
	for _, o := range orders {
		as.must(as.tryFor(o, "null"))
	}
}

func (as apps) receive(o order, value string) {
	as[0].t.Helper()
	as.must(as.tryFor(o, value))
}

// fail demands an error that says that nothing was applied.
func (as apps) fail(o order, code string) {
	as[0].t.Helper()
	as.must(as.tryForError(o, code, false))
}

// failUnsure demands an error that says that the outcome is unknown.
func (as apps) failUnsure(o order, code string) {
	as[0].t.Helper()
	as.must(as.tryForError(o, code, true))
}

// giveUp demands that a call which is refused at each attempt ends with that refusal. A node may hold an attempt
// for half a second before it refuses it. If the deadline passes meanwhile, `unavailable` or an unknown outcome is
// right. So only that is tried again, with a deadline that falls at another point between two attempts.
func (as apps) giveUp(o order, code string, unknown bool) {
	as[0].t.Helper()
	var each sync.WaitGroup
	for _, a := range as {
		each.Go(func() {
			call := o
			began := time.Now()
			for call.TimeoutMs = 1000; ; call.TimeoutMs += 70 {
				got := a.do(call)
				if got.Code == code && got.OutcomeUnknown == unknown {
					return
				}
				cutShort := got.Code == "unavailable" || got.Code == code && got.OutcomeUnknown
				if !cutShort || time.Since(began) > harness.Timeout {
					a.t.Errorf("%s: %s gives %+v, want %s, with an unknown outcome: %v", a.name, o.Do, got, code, unknown)
					return
				}
			}
		})
	}
	each.Wait()
}
