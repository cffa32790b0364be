package failover

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/failover/failoverpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An operation's kinds and states, as the API spells them.
const (
	kindMove     = "move"
	kindFailback = "failback"
	kindFailover = "failover"
	kindReplay   = "replay"
	kindDelete   = "delete"

	stateRunning = "running"
	stateDone    = "done"
	stateFailed  = "failed"
	stateUnknown = "unknown"
)

const (
	// recordPrefix and tenantsPrefix start the names of documents. A serial of fixed width follows,
	// so that they sort by age.
	recordPrefix  = "operation/"
	tenantsPrefix = "operation-tenants/"

	// namesPerDocument keeps a document of the longest names near a quarter of a megabyte.
	namesPerDocument = 1000
)

// job is an operation in the hands of one leader.
type job struct {
	serial uint64
	record *failoverpb.Record

	// unsaved has the documents of tenants that must be saved before the record is.
	unsaved []*failoverpb.Tenants
	// stored says that the directory has the record; dirty, that it has an older one or none.
	stored, dirty, saving bool
	// callers wait for it to be stored.
	callers []func(*pb.Response)

	progress
	replaying replaying
	deleting  deleting
}

func recordName(serial uint64) string { return fmt.Sprintf("%s%020d", recordPrefix, serial) }

func tenantsOf(serial uint64) string { return fmt.Sprintf("%s%020d/", tenantsPrefix, serial) }

func (j *job) running() bool { return j.record.GetOperation().GetState() == stateRunning }

func (j *job) end(state, detail string) {
	j.record.Operation.State, j.record.Operation.Detail, j.dirty = state, detail, true
}

func (j *job) answer(response func() *pb.Response) {
	callers := j.callers
	j.callers = nil
	for _, reply := range callers {
		reply(response())
	}
}

func operationResponse(o *pb.Operation) *pb.Response {
	return &pb.Response{Body: &pb.Response_Operation{Operation: o.CloneVT()}}
}

// begin makes a job of a record, whose operation needs only its kind and total.
func (l *leadership) begin(record *failoverpb.Record, tenants []string) *job {
	l.serial++
	o := record.GetOperation()
	o.Id = l.latestID()
	o.State, o.StartedUnixMs = stateRunning, l.m.Wall().UnixMilli()
	j := &job{serial: l.serial, record: record, dirty: true}
	for names := range slices.Chunk(tenants, namesPerDocument) {
		j.unsaved = append(j.unsaved, &failoverpb.Tenants{Names: names})
	}
	j.tenants = l.byShard(tenants)
	l.jobs = append(l.jobs, j)
	return j
}

// latestID ends with a tag of the leadership, since a directory that is back on old disks gives out its serials again.
func (l *leadership) latestID() string {
	return fmt.Sprintf("%s-%d-%08x", l.region.Name(), l.serial, uint32(l.m.Self().BootID+l.raftTerm))
}

// resume takes up what earlier leaders left running.
func (l *leadership) resume() {
	for _, name := range l.directory.Documents(recordPrefix) {
		l.serial, _ = strconv.ParseUint(strings.TrimPrefix(name, recordPrefix), 10, 64) // recordName wrote it
		j := &job{serial: l.serial, record: l.load(name), stored: true}
		if o := j.record.GetOperation(); o.GetKind() == kindFailover {
			l.takeover = j
		}
		if !j.running() && !l.awaitsPurge(j) && !j.hasUntoldKeys() {
			continue
		}
		var tenants failoverpb.Tenants
		for _, part := range l.directory.Documents(tenantsOf(j.serial)) {
			l.decode(part, &tenants) // decoding appends
		}
		j.tenants = l.byShard(tenants.GetNames())
		l.jobs = append(l.jobs, j)
	}
	// A move whose leader died while it stored its tenants has no record. A later move must not take those for its own.
	for _, name := range l.directory.Documents(tenantsPrefix) {
		digits, _, _ := strings.Cut(strings.TrimPrefix(name, tenantsPrefix), "/")
		serial, _ := strconv.ParseUint(digits, 10, 64) // tenantsOf wrote it
		l.serial = max(l.serial, serial)
	}
}

// save writes the job's next document, if it has one, and goes on from there. After a failure the
// next tick tries again.
func (l *leadership) save(j *job) {
	if j.saving || !j.dirty {
		return
	}
	name, parts := recordName(j.serial), len(j.unsaved)
	var document codec.Message = j.record
	if parts > 0 {
		name, document = tenantsOf(j.serial)+strconv.Itoa(parts), j.unsaved[parts-1]
	}
	_, version := l.directory.Document(name)
	j.saving, j.dirty = true, parts > 0
	l.directory.Swap(name, version, codec.Encode(document), func(err error) {
		j.saving = false
		switch {
		case err != nil || l.over():
			j.dirty = true
			return
		case parts > 0:
			j.unsaved = j.unsaved[:parts-1]
		default:
			j.stored = true
			j.answer(func() *pb.Response { return l.Operation(j.record.GetOperation().GetId()) })
		}
		l.advance(j)
	})
}

// sweep forgets finished jobs, and deletes one document that is no longer needed.
func (l *leadership) sweep() {
	l.jobs = slices.DeleteFunc(l.jobs, func(j *job) bool {
		return !j.running() && !j.dirty && !j.saving && !l.awaitsPurge(j) && !j.hasUntoldKeys()
	})
	if l.sweeping {
		return
	}
	records := l.directory.Documents(recordPrefix)
	for _, name := range slices.Concat(l.directory.Documents(tenantsPrefix), records[:max(len(records)-limits.KeptOperations, 0)]) {
		inUse := func(j *job) bool { return name == recordName(j.serial) || strings.HasPrefix(name, tenantsOf(j.serial)) }
		if slices.ContainsFunc(l.jobs, inUse) {
			continue
		}
		_, version := l.directory.Document(name)
		l.sweeping = true
		l.directory.Swap(name, version, nil, func(error) { l.sweeping = false }) // on failure, the next tick finds it again
		return
	}
}

// Operation answers from the directory, so that what a caller has seen never goes back.
func (d *Driver) Operation(id string) *pb.Response {
	rest, ours := strings.CutPrefix(id, d.region.Name()+"-")
	digits, _, _ := strings.Cut(rest, "-") // Those of release 0.1.0 have no tag.
	if serial, err := strconv.ParseUint(digits, 10, 64); ours && err == nil {
		if o := d.load(recordName(serial)).GetOperation(); o.GetId() == id {
			return operationResponse(o)
		}
	}
	return pb.Errorf(pb.Code_CODE_NOT_FOUND, "%s has no operation %q; a region knows only the last %d that it accepted itself",
		d.region.Name(), id, limits.KeptOperations).Response()
}

// listOperations returns the newest first.
func (l *leadership) listOperations() *pb.Response {
	list := &pb.ListOperationsResponse{}
	for _, name := range slices.Backward(l.directory.Documents(recordPrefix)) {
		list.Items = append(list.Items, l.load(name).GetOperation())
	}
	return &pb.Response{Body: &pb.Response_ListOperations{ListOperations: list}}
}

// load returns an empty record if there is no such document.
func (d *Driver) load(name string) *failoverpb.Record {
	record := &failoverpb.Record{}
	d.decode(name, record)
	return record
}

func (d *Driver) decode(name string, into interface{ UnmarshalVT([]byte) error }) {
	value, _ := d.directory.Document(name)
	if err := into.UnmarshalVT(value); err != nil {
		d.m.Fail(fmt.Errorf("the directory's document %s is damaged: %w", name, err))
	}
}
