package shard

// test/upgrade adds this file to both releases, and compares what they print.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestReapply(t *testing.T) {
	paths, _ := filepath.Glob(os.Getenv("LOGS") + "/*")
	for _, path := range paths {
		reapply(t, path)
	}
}

func reapply(t *testing.T, path string) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	log, err := os.ReadFile(path)
	check(err)
	region, err := pb.ParseRegion(filepath.Ext(path)[1:])
	check(err)

	// Its peers never start, so the replica applies nothing of its own.
	var s *Shard
	var group *replica.Group
	world := sim.NewWorld(1)
	m := world.Start("a", machine.Peer{Site: machine.Site(region), Address: "a"}, 0)
	host, err := replica.Open(m, replica.Config{
		FS: memfs.New(), Dir: "data", Cluster: "test", MemoryBytes: 16 << 20,
		Resolve: func(string) (machine.Peer, bool) { return machine.Peer{}, false },
		NewStateMachine: func(g *replica.Group) replica.StateMachine {
			s, group = New(m, g, unobserved{}, &compression.Library{}, lastArgumentOf(New)), g
			return s
		},
	})
	check(err)
	defer host.Close()
	host.Place(0, []string{"a", "b", "c"})
	world.Run(time.Second)

	prefix := replica.GroupID(0).Prefix()
	afterState, end := slices.Concat(prefix, []byte{0, 0}), slices.Concat(prefix, []byte{0xff})
	entries := json.NewDecoder(bytes.NewReader(log))
	for n := 1; entries.More(); n++ {
		var e replica.Entry
		var line json.RawMessage
		check(entries.Decode(&line))
		check(json.Unmarshal(line, &e))
		if bytes.Contains(line, []byte(`"Presumed":true`)) && !bytes.Contains(line, []byte(`"Partial":true`)) {
			check(json.Unmarshal([]byte(`{"Unlisted": true}`), e.Restart)) // as restartIn reads those flags
		}
		if e.Reassembled != 0 || e.Superseded { // These are for a state with holes.
			return
		}
		if e.Restart != nil && os.Getenv("NARROW") == "true" {
			check(json.Unmarshal([]byte(`{"Narrow": true}`), e.Restart))
		}
		b := group.Store().Batch()
		var checksum uint64
		alone := func(yield func(replica.Entry) bool) {
			if yield(e) && os.Getenv("CHECKSUMS") == "true" { // The first releases lack this method.
				checksum = reflect.ValueOf(s).MethodByName("TakeEffects").Call(nil)[0].FieldByName("Checksum").Uint()
			}
		}
		if s.Apply(b, alone) != nil { // The recorded replica was sent a snapshot.
			fmt.Printf("LOG %s entry %d fails\n", path, n)
			return
		}
		s.Applied(b)
		sums := map[string]uint32{}
		check(group.Store().Scan(afterState, end, func(key, value []byte) bool {
			table := fmt.Sprintf("%q", key[len(prefix):min(len(key), len(prefix)+1)])
			sums[table] = crc32.Update(crc32.Update(sums[table], crc32.IEEETable, key), crc32.IEEETable, value)
			return true
		}))
		fmt.Printf("LOG %s entry %d, %.100x, adds %x, leaves %v%s\n", path, n, e.Data, checksum, sums, fieldsOf("", s.State().ProtoReflect()))
	}
}

// lastArgumentOf returns a zero of a type that the releases declare in different packages.
func lastArgumentOf[A, B, C, D, Last any](func(A, B, C, D, *Last) *Shard) *Last { return new(Last) }

// fieldsOf spells out the shard's state, so that a difference names its field.
func fieldsOf(path string, message protoreflect.Message) string {
	var fields []string
	for field, value := range message.Range {
		name := path + "." + string(field.Name())
		values := []protoreflect.Value{value}
		if field.IsList() {
			values = nil
			for i := range value.List().Len() {
				values = append(values, value.List().Get(i))
			}
		}
		for i, v := range values {
			if field.Message() != nil {
				fields = append(fields, fieldsOf(fmt.Sprint(name, i), v.Message()))
			} else {
				fields = append(fields, fmt.Sprintf(" %s=%v", name, v))
			}
		}
	}
	slices.Sort(fields)
	return strings.Join(fields, "")
}
