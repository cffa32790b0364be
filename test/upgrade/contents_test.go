package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

var tenants = []string{"of-east", "of-west", "moved", "imported", "imported-high"}

const imported = `{"tenant": "of-east", "home": "east"}
{"tenant": "of-west", "home": "west"}
{"tenant": "moved", "home": "east"}
{"tenant": "imported", "home": "west", "epoch": 50000000000007}
{"tenant": "imported-high", "home": "east", "epoch": 4611686018427387904}
`

// fill gives a new cluster something of every kind, and takes a backup.
func (s *site) fill() {
	s.Must(os.WriteFile(filepath.Join(s.Dir, "tenants.jsonl"), []byte(imported), 0o600))
	s.run("import", "tenants.jsonl")
	s.secrets = map[string]string{}
	for _, name := range []string{"kept", "revoked"} {
		var made struct{ Secret string }
		s.Must(s.insist("east-0", "PUT", "/v1/credentials/"+name, `{"role": "tenant", "tenant": "of-east"}`).JSON(&made))
		s.secrets[name] = "Bearer " + made.Secret
	}
	s.insist("east-0", "DELETE", "/v1/credentials/revoked", "")
	large := `"` + strings.Repeat("crates ", 10000) + `"`
	for _, name := range tenants {
		s.writes = append(s.writes, s.put("east-1", name, "small", `{ "crates": 12 }`), s.put("west-1", name, "large", large))
		s.insist("east-0", "DELETE", s.put("east-0", name, "deleted", "0").path(), "")
		s.insist("east-0", "PUT", "/v1/tenants/"+name+"/quota", `{"max_bytes": 500000}`)
	}
	s.useFeatures()
	s.run("move", "moved", "--to", "west")
	s.run("backup", "old.backup")
	s.run("verify")
}

// stored is what the previous release showed last.
type stored struct {
	tenants map[string]tenant
	records map[string][]map[string]any
	lists   map[string][]map[string]any
}

const (
	ledger = "/v1/stranded?kind=any"
	losses = "/v1/losses"
)

// lastingFields are those of each list's items that no restart changes.
var lastingFields = map[string][]string{
	ledger:            {"id", "kind", "tenant", "epoch", "seq", "token", "idempotency_key", "state", "term", "ops"},
	losses:            {"id", "region", "cause"},
	"/v1/takeovers":   {"term", "from", "reason"},
	"/v1/credentials": {"name", "role", "tenant"},
}

func (s *site) noteWhatIsStored() {
	s.stored = stored{map[string]tenant{}, map[string][]map[string]any{}, map[string][]map[string]any{}}
	for _, name := range tenants {
		owner := s.tenant("west-0", name).Owner + "-0"
		last := s.put(owner, name, "last", "6")
		s.writes = append(s.writes, last)
		s.insist(owner, "GET", last.path(), "", "Homeport-After", last.Token)
		s.stored.tenants[name] = s.tenant(owner, name)
		s.stored.records[name] = s.list(owner, "/v1/tenants/"+name+"/records")
	}
	for path := range lastingFields {
		s.stored.lists[path] = s.list("west-0", path)
	}
}

func (s *site) expectWhatWasStored() {
	for _, node := range nodes {
		for _, name := range tenants {
			harness.Eventually(s.t, node+" has "+name+" as it was", func() error { return s.compareTenant(node, name) })
		}
		s.expectCredentials(node)
	}
	if s.rebooted {
		s.vouchForKeys()
	}
	for _, node := range []string{"east-2", "west-2"} {
		s.expectLists(node)
		s.expectWrites(node)
		s.expectStranded(node)
		s.expectFeatures(node)
		harness.Eventually(s.t, "the level is in use, with no `upgrade finish`", func() error {
			status := s.Do(node, "GET", "/v1/status", "").Body
			if !strings.Contains(status, fmt.Sprintf(`"feature_level":%d`, max(release.Oldest, s.founder.Level))) {
				return errors.New(status)
			}
			return nil
		})
	}
	tooLarge := `"` + strings.Repeat("x", 600000) + `"`
	if answer := s.Do("east-0", "PUT", "/v1/tenants/of-west/records/k", tooLarge); answer.Code() != "quota_exceeded" {
		s.t.Errorf("a write past the quota: %+v", answer)
	}
	for _, w := range s.writes {
		if w.key == "small" {
			s.insist("west-0", "PUT", w.path(), "7", "If-Match", w.ETag, "Idempotency-Key", "conditional")
		}
	}
	if len(s.stranded) > 0 {
		s.run("stranded", "replay", "--tenant", "of-east", "--yes")
		s.insist("east-0", "GET", s.stranded[len(s.stranded)-1].path(), "")
	}
	s.run("verify")
	if rebuilt, _ := filepath.Glob(filepath.Join(s.Dir, "data/*/copies/unfiled/*diverged*")); len(rebuilt) > 0 {
		s.t.Errorf("replicas differed after the upgrade: %v", rebuilt)
	}
}

func (s *site) compareTenant(node, name string) error {
	got, want := s.tenant(node, name), s.stored.tenants[name]
	if s.epochsMayRise {
		want.Epoch = max(want.Epoch, got.Epoch)
	}
	if got != want {
		return fmt.Errorf("it is %+v, and was %+v", got, want)
	}
	if records := s.list(node, "/v1/tenants/"+name+"/records"); !reflect.DeepEqual(records, s.stored.records[name]) {
		return fmt.Errorf("it has %.40v, and had %.40v", records, s.stored.records[name])
	}
	return nil
}

func (s *site) expectCredentials(node string) {
	s.insist(node, "GET", "/v1/tenants/of-east/records/small", "", "Authorization", s.secrets["kept"])
	for name, want := range map[string]string{"kept": "forbidden", "revoked": "unauthenticated"} {
		answer := s.Do(node, "GET", "/v1/tenants/of-west/records/small", "", "Authorization", s.secrets[name])
		if answer.Code() != want {
			s.t.Errorf("%s answers the credential %q with %+v", node, name, answer)
		}
	}
}

func (s *site) expectLists(node string) {
	for path, fields := range lastingFields {
		now := s.list(node, path)
		for _, was := range s.stored.lists[path] {
			unchanged := func(item map[string]any) bool {
				return !slices.ContainsFunc(fields, func(f string) bool { return !reflect.DeepEqual(item[f], was[f]) })
			}
			if !slices.ContainsFunc(now, unchanged) {
				s.t.Errorf("%s at %s had %v, and has %v", path, node, was, now)
			}
		}
	}
	for _, loss := range s.list(node, losses) {
		isOld := slices.ContainsFunc(s.stored.lists[losses], func(was map[string]any) bool { return was["id"] == loss["id"] })
		ofTheStop := s.doubtsItsStop() && loss["cause"] == "restart"
		if !s.rebooted && !isOld && !ofTheStop {
			s.t.Errorf("no machine went down, but %s lists the loss %v", node, loss)
		}
	}
}

// vouchForKeys says that the disks were current. Once both regions have rebooted, old keys are refused until then.
func (s *site) vouchForKeys() {
	w := s.writes[0]
	if repeat := s.Do("east-0", "PUT", w.path(), w.document, "Idempotency-Key", w.key); repeat.Code() != "unavailable" {
		s.t.Errorf("before any word for the disks, the repeat of %v is answered %+v", w, repeat)
	}
	for _, region := range []string{"east", "west"} {
		s.run("vouch", "region", "--region", region, "--yes")
	}
}

// expectWrites reads after each old token, and repeats each old idempotency key.
func (s *site) expectWrites(node string) {
	for _, w := range s.writes {
		s.insist(node, "GET", "/v1/tenants/"+w.tenant+"/records/small", "", "Homeport-After", w.Token)
		if repeat := s.put(node, w.tenant, w.key, w.document); repeat != w {
			s.t.Errorf("%s answers the repeat of %.80v with %.80v", node, w, repeat)
		}
	}
}

func (s *site) expectStranded(node string) {
	items := s.list(node, ledger)
	if len(items) != len(s.stranded) {
		s.t.Fatalf("%d writes were stranded, and %s lists %v", len(s.stranded), node, items)
	}
	for i, w := range s.stranded {
		answer := s.Do(node, "GET", w.path(), "", "Homeport-After", w.Token)
		if answer.Code() != "stranded" || items[i]["token"] != w.Token {
			s.t.Errorf("%s answers the token of %v with %+v, and lists %v", node, w, answer, items[i])
		}
	}
}

// expectEpochsToRise checks that a fault raises the epochs of the tenants that it returns, and lowers none.
func (s *site) expectEpochsToRise(fault func() (raised []string)) {
	before := map[string]uint64{}
	for _, name := range tenants {
		before[name] = s.tenant("east-0", name).Epoch
	}
	raised := fault()
	for name, was := range before {
		var w write
		s.Must(s.insist("east-0", "PUT", "/v1/tenants/"+name+"/records/probe", "8", "Homeport-Durability", "both").JSON(&w))
		if w.Epoch < was || w.Epoch == was && slices.Contains(raised, name) || was < 1<<53 && w.Epoch >= 1<<53 {
			s.t.Errorf("the epoch of %s went from %d to %d", name, was, w.Epoch)
		}
		harness.Eventually(s.t, "every replica has one epoch of "+name+", which is its owner's", func() error {
			first := s.tenant(nodes[0], name)
			for _, node := range nodes {
				got := s.tenant(node, name)
				if got != first || got.Epoch < w.Epoch || (got.Epoch%2 == 1) != (got.Owner == "east") {
					return fmt.Errorf("%s has %+v, and %s has %+v", nodes[0], first, node, got)
				}
			}
			return nil
		})
	}
}

func (s *site) expectTheBackupToRestore() {
	restore := []string{"restore", "old.backup", "--yes"}
	if s.founder == releases.First || s.founder == releases.Second { // Their backups cannot show whose they are.
		for _, name := range tenants {
			restore = append(restore, "--tenant", name)
		}
	}
	s.run(restore...)
	s.run("verify")
	s.expectFeatures("west-0")
	for _, w := range s.writes {
		harness.Eventually(s.t, w.path()+" is as in the backup", func() error {
			saved, answer := w.key == "small" || w.key == "large", s.Do("west-1", "GET", w.path(), "")
			if saved && answer.Body != w.document || !saved && answer.Code() != "not_found" {
				return fmt.Errorf("%.200v", answer)
			}
			return nil
		})
	}
}
