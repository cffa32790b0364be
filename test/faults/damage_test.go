package faults

import (
	"bytes"
	"crypto/sha512"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// shelf is a cluster whose disks hold records that a test can find there and damage.
type shelf struct {
	*harness.Cluster
	t *testing.T
}

var (
	eastNodes, westNodes = []string{"east-0", "east-1", "east-2"}, []string{"west-0", "west-1", "west-2"}
	shelved              = []string{"a", "b", "c", "d"}
)

// scrambled returns a document that does not compress.
func scrambled(key string, size int) string {
	var text []byte
	for len(text) < size {
		sum := sha512.Sum512(fmt.Append(nil, key, len(text)))
		text = base64.RawURLEncoding.AppendEncode(text, sum[:])
	}
	return `"` + string(text) + `"`
}

func document(key string) string { return scrambled(key, 80) }

func recordPath(key string) string { return "/v1/tenants/acme/records/" + key }

// startShelf is for a test whose faults are outages, damage, and any others that it names.
func startShelf(t *testing.T, others cause.Faults) *shelf {
	t.Parallel()
	harness.Binary(t)
	harness.BookAhead(t, 6) // For a value that is lost, all six nodes search every byte of their logs at once.
	s := &shelf{harness.Start(t, local.Options{Shards: 1, Memory: "256MiB", ManualFailover: true}), t}
	s.WatchAlarms(cause.Outages | cause.Blackout | cause.Damage | others)
	s.Must(s.Do("east-0", http.MethodPut, "/v1/tenants/acme", `{"home":"east"}`).OK())
	return s
}

func (s *shelf) put(key, document string, headers ...string) {
	s.t.Helper()
	harness.Eventually(s.t, "a put of "+key, func() error { return s.Do("east-0", http.MethodPut, recordPath(key), document, headers...).OK() })
}

// stock writes the records, and then others until the nodes have them in their stores, and no longer in their Raft logs.
func (s *shelf) stock(nodes ...string) {
	for _, key := range shelved {
		s.put(key, document(key))
	}
	for i := 0; slices.ContainsFunc(nodes, func(node string) bool {
		return len(s.places(node, "*.seg", "d")) == 0 || len(s.places(node, "*.log", "d")) > 0
	}); i++ {
		for j := range 20 {
			s.put(fmt.Sprint("ballast", j), scrambled(fmt.Sprint(i, j), 200<<10))
		}
		if i > 100 {
			s.t.Fatal("the records never reached the stores")
		}
	}
}

type place struct {
	path   string
	offset int
}

// places returns where a node's files hold a record's document.
func (s *shelf) places(node, pattern, key string) (found []place) {
	text := []byte(document(key))[10:50]
	for _, path := range files(s.Node(node).Data, pattern) {
		content, _ := os.ReadFile(path) // a running node deletes files
		for from := 0; bytes.Contains(content[from:], text); from++ {
			from += bytes.Index(content[from:], text)
			found = append(found, place{path, from})
		}
	}
	return found
}

// flip damages a record wherever some files of a node hold it. The node must be dead or paused.
func (s *shelf) flip(node, pattern, key string) {
	s.t.Helper()
	places := s.places(node, pattern, key)
	if len(places) == 0 {
		s.t.Fatalf("%s has record %s in no %s", node, key, pattern)
	}
	for _, p := range places {
		file, err := os.OpenFile(p.path, os.O_WRONLY, 0)
		s.Must(err)
		_, err = file.WriteAt([]byte{document(key)[10] ^ 1}, int64(p.offset))
		s.Must(errors.Join(err, file.Close()))
	}
}

// pauseAtRest pauses nodes, so that none moves or repairs a record while it is being damaged. A compaction that was paused
// halfway could still have an intact copy in memory, so it picks a moment when the shard's segments have stopped changing.
func (s *shelf) pauseAtRest(nodes []string) (resume func()) {
	s.t.Helper()
	each := func(do func(node string) error) {
		for _, node := range nodes {
			s.Must(do(node))
		}
	}
	segments := func() (paths []string) {
		for _, node := range nodes {
			paths = append(paths, files(s.Node(node).Data, "0-*.seg*")...)
		}
		return paths
	}
	harness.Eventually(s.t, "the stores come to rest", func() error {
		before := segments()
		time.Sleep(restTime)
		each(s.Pause)
		if !slices.Equal(before, segments()) {
			each(s.Resume)
			return errors.New("their segments still change")
		}
		return nil
	})
	return func() { each(s.Resume) }
}

// restTime is longer than a node takes to notice that a compaction is due.
const restTime = 2 * time.Second

// holds waits until each node answers with these records, and fails at once if one says that a record is something else.
func (s *shelf) holds(nodes []string, keys ...string) {
	s.t.Helper()
	for _, node := range nodes {
		for _, key := range keys {
			harness.Eventually(s.t, node+" answers for "+key, func() error {
				answer := s.Do(node, http.MethodGet, recordPath(key), "")
				if answer.Status == http.StatusNotFound || answer.Status == http.StatusOK && strings.TrimSpace(answer.Body) != document(key) {
					s.t.Fatalf("%s answered a read of %s with %d %s", node, key, answer.Status, answer.Body)
				}
				return answer.OK()
			})
		}
	}
}

func (s *shelf) reports(node, metric string) {
	s.t.Helper()
	harness.Eventually(s.t, node+" reports "+metric, func() error {
		if answer := s.Do(node, http.MethodGet, "/metrics", ""); !strings.Contains(answer.Body, "\n"+metric+"\n") {
			return errors.New("it does not")
		}
		return nil
	})
}

func TestThreeReplicasWithThreeFlippedBitsLoseNothingInACut(t *testing.T) {
	s := startShelf(t, 0)
	s.Must(s.Cut())
	s.stock(eastNodes...)
	resume := s.pauseAtRest(eastNodes)
	for i, node := range eastNodes {
		s.flip(node, "*.seg*", shelved[i])
	}
	resume()
	s.holds(eastNodes, shelved...)
	s.Must(s.Heal())
	s.put("last", document("last"), "Homeport-Durability", "both")
	s.holds(westNodes, shelved...)
}

func TestThreeLogsWithThreeFlippedBitsLoseNothing(t *testing.T) {
	s := startShelf(t, 0)
	s.Must(s.Cut())
	for _, key := range shelved {
		s.put(key, document(key))
	}
	harness.Eventually(t, "every log has the last", func() error {
		if slices.ContainsFunc(eastNodes, func(node string) bool { return len(s.places(node, "*.log", "d")) == 0 }) {
			return errors.New("one does not")
		}
		return nil
	})
	s.Must(s.Kill("east"))
	for i, node := range eastNodes {
		s.flip(node, "*.log", shelved[i])
	}
	s.Must(errors.Join(s.Start("east"), s.Heal()))
	s.holds(eastNodes, shelved...)
}

// Every node loses a manifest and every file of its index, but not their mirrors. West has nothing to make up for it.
func TestAnIndexThatIsDamagedOnEveryNodeLosesNothing(t *testing.T) {
	s := startShelf(t, 0)
	s.Must(s.Kill("west")) // A cut would only delay what had been sent.
	s.stock(eastNodes...)
	s.Must(s.Kill("east"))
	for _, node := range eastNodes {
		for _, path := range slices.Concat(files(s.Node(node).Data, "MANIFEST-0"), files(s.Node(node).Data, "*.seg.mirror")) {
			s.Must(os.WriteFile(strings.TrimSuffix(path, ".mirror"), []byte("rubbish"), 0o600))
		}
	}
	s.Must(errors.Join(s.Start("east"), s.Start("west")))
	s.holds(eastNodes, shelved...)
}

// A folder in a segment's place opens, and then fails every read.
func TestSegmentsThatTheDiskWillNotReadAreFetchedFromTheOtherRegion(t *testing.T) {
	s := startShelf(t, 0)
	s.stock(eastNodes...)
	s.put("last", document("last"), "Homeport-Durability", "both")
	s.Must(s.Kill("east"))
	for _, node := range eastNodes {
		for _, p := range s.places(node, "*.seg", "a") {
			s.Must(errors.Join(os.RemoveAll(p.path), os.Mkdir(p.path, 0o700)))
		}
	}
	s.Must(s.Start("east"))
	s.put("a", document("a"), "If-Match", "*")
	s.holds(eastNodes, shelved...)
	for _, node := range eastNodes {
		s.reports(node, "homeport_values_damaged 0")
		if !s.Running(node) {
			t.Fatalf("%s has stopped", node)
		}
	}
}

func TestARecordThatIsDamagedEverywhereIsRefusedUntilItIsReplaced(t *testing.T) {
	s := startShelf(t, 0)
	everyNode := slices.Concat(eastNodes, westNodes)
	s.stock(everyNode...)
	resume := s.pauseAtRest(everyNode)
	for _, node := range everyNode {
		s.flip(node, "*.seg*", "a")
	}
	resume()
	for _, method := range []string{http.MethodPut, http.MethodGet} {
		harness.Eventually(t, "a clear refusal", func() error {
			answer := s.Do("east-1", method, recordPath("a"), map[string]string{http.MethodPut: "1"}[method], "If-Match", "*")
			if answer.Status != http.StatusServiceUnavailable {
				t.Fatalf("a %s was answered with %d %s", method, answer.Status, answer.Body)
			}
			if !strings.Contains(answer.Body, "is damaged") {
				return errors.New(answer.Body)
			}
			return nil
		})
	}
	s.holds(everyNode, "b", "c", "d")
	if said, _ := harness.Run(t, "status", "--cluster", s.LayoutPath()); !strings.Contains(said, "damaged-data.md") || !strings.Contains(said, `record "a" of tenant acme`) {
		t.Fatalf("the status does not name the record and the runbook:\n%s", said)
	}
	s.put("a", document("a"), "Homeport-Durability", "both")
	s.holds(everyNode, shelved...)
}

func (s *shelf) loseManifestsAndFooters() {
	for _, node := range eastNodes {
		for _, path := range slices.Concat(files(s.Node(node).Data, "MANIFEST-0"), files(s.Node(node).Data, "MANIFEST-0.mirror")) {
			s.Must(os.WriteFile(path, []byte("rubbish"), 0o600))
		}
		for _, mirror := range files(s.Node(node).Data, "0-*.seg.mirror") {
			for _, path := range []string{mirror, strings.TrimSuffix(mirror, ".mirror")} {
				info, err := os.Stat(path)
				s.Must(err)
				s.Must(os.Truncate(path, info.Size()-1))
			}
		}
	}
}

// This follows docs/runbooks/damaged-data.md. Every node of East loses both copies of the shard's manifest, and the footers that would do in their place.
func TestAShardThatDamageHasStoppedIsReseededOnceItsFilesAreMovedAside(t *testing.T) {
	s := startShelf(t, 0)
	s.stock(eastNodes...)
	s.put("last", document("last"), "Homeport-Durability", "both")
	s.Must(s.Kill("east"))
	s.loseManifestsAndFooters()
	s.Must(s.Start("east"))
	harness.Eventually(t, "the alarm", func() error {
		if answer := s.Do("east-0", http.MethodGet, "/v1/status", ""); !strings.Contains(answer.Body, "keeps its replica of shard 0 from applying writes") {
			return errors.New(answer.Body)
		}
		return nil
	})

	s.Must(s.Kill("east"))
	for _, node := range eastNodes {
		aside := t.TempDir()
		for _, pattern := range []string{"0-*", "MANIFEST-0", "MANIFEST-0.mirror"} {
			for _, path := range files(s.Node(node).Data, pattern) {
				s.Must(os.Rename(path, filepath.Join(aside, filepath.Base(path))))
			}
		}
	}
	s.Must(s.Start("east"))
	s.holds(eastNodes, append(shelved, "last")...)
	s.put("later", document("later"))
	if answer := s.Do("east-0", http.MethodGet, "/v1/losses", ""); !strings.Contains(answer.Body, "east.0") {
		t.Fatalf("the losses are %s", answer.Body)
	}
}

// No replica of East can read the shard's index, and West has lost its disks.
func TestAShardThatNeitherRegionCanMendGivesItsRecordsToTheLedgerAtAWord(t *testing.T) {
	s := startShelf(t, cause.LostDisks|cause.Word)
	s.stock(eastNodes...)
	s.Must(errors.Join(s.Kill("east"), s.Kill("west")))
	s.loseManifestsAndFooters()
	for _, node := range westNodes {
		s.Must(s.Wipe(node))
	}
	s.Must(errors.Join(s.Start("east"), s.Start("west")))
	attend(t, s.Cluster)
	harness.Eventually(t, "every node waits for the word", func() error {
		if answer := s.Do("east-0", http.MethodGet, "/v1/status", ""); !strings.Contains(answer.Body, "is damaged on all its replicas in east") {
			return errors.New(answer.Body)
		}
		return nil
	})
	harness.Eventually(t, "the records reach the ledger", func() error {
		if strings.Contains(s.Do("east-0", http.MethodGet, "/v1/status", "").Body, "is damaged on all its replicas in east") { // A node may not have been ready for it.
			if said, err := harness.Run(t, "vouch", "damage", "--region", "east", "--yes", "--cluster", s.LayoutPath()); err != nil {
				return fmt.Errorf("%w: %s", err, said)
			}
		}
		answer := s.Do("west-0", http.MethodGet, "/v1/stranded?tenant=acme", "")
		if slices.ContainsFunc(shelved, func(key string) bool { return !strings.Contains(answer.Body, document(key)) }) {
			return fmt.Errorf("it answers %d %.500s", answer.Status, answer.Body)
		}
		return nil
	})
	// East's replicas may still be taking snapshots. The first answer that is not `unavailable` is judged.
	var losses harness.Answer
	harness.Eventually(t, "East answers", func() error {
		if losses = s.Do("east-0", http.MethodGet, "/v1/losses", ""); strings.Contains(losses.Body, `"code":"unavailable"`) {
			return errors.New(losses.Body)
		}
		return nil
	})
	if !strings.Contains(losses.Body, `"window"`) {
		t.Fatalf("the losses are %s", losses.Body)
	}
}
