package reads

import (
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/core/storage/hot"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A get of a hot record follows five pointers to memory that is seldom in the processor's cache, and any other follows
// twenty. So a Reader takes a run of reads one pointer further at each step, and their waits overlap.

// RunLength is how many reads a Reader looks ahead for.
const RunLength = 32

// upcoming is a read that is being looked ahead for.
type upcoming struct {
	replica *Replica
	tenant  cache.TenantHint

	// The rest is only for a get. Its key is of the bank that was shown then.
	get        *pb.GetRequest
	bank       byte
	key        []byte
	record     storage.Lookup
	form       hot.Form
	dictionary compression.Hint
}

// Expect adds a read to the run, and takes its first step. The replica may be nil.
func (reader *Reader) Expect(s *Replica, tenant string, get *pb.GetRequest) {
	reader.run = append(reader.run, upcoming{})
	if s == nil {
		return
	}
	a := &reader.run[len(reader.run)-1]
	a.replica, a.tenant = s, s.Tenants.Load().WantSlot(tenant)
	s.WantView()
	if get != nil {
		bank, start := s.shownBank(), len(reader.keys)
		reader.keys = bank.AppendRecord(reader.keys, tenant, get.Key)
		a.get, a.bank, a.key = get, bank.Bank, reader.keys[start:]
		a.record.Begin(s.Group.Store(), a.key)
	}
}

// LookAhead takes the other steps for the reads that are expected. They are only hints.
func (reader *Reader) LookAhead() {
	var all [RunLength]*upcoming
	packed := all[:0]
	for i := range reader.run {
		a := &reader.run[i]
		a.tenant.WantEntry()
		if a.get != nil {
			a.form = a.record.WantEntry()
		}
		if a.replica != nil && a.form != hot.Unpacked {
			packed = append(packed, a)
		}
	}
	for i := range reader.run {
		reader.run[i].tenant.WantRow()
	}
	for _, a := range packed {
		if a.beneath() {
			a.record.WantBeneath()
		}
	}
	for step := range max(storage.LookupSteps, 1+compression.HintSteps) {
		for _, a := range packed {
			a.step(step)
		}
	}
}

func (a *upcoming) beneath() bool { return a.get != nil && a.form == hot.None }

// step takes the record to need its tenant's present dictionary.
func (a *upcoming) step(step int) {
	if a.beneath() && step < storage.LookupSteps {
		a.record.Step(step)
	}
	if step == 0 {
		if row := a.tenant.Row(); row != nil {
			a.dictionary = a.replica.Library.Hint(row.Dictionary.Id)
		}
	} else if step <= compression.HintSteps {
		a.dictionary.Step(step - 1)
	}
}

// Replica returns that of the read at some place in the run, or nil.
func (reader *Reader) Replica(place int) *Replica { return reader.run[place].replica }

// ReadExpected makes the read at some place in the run. Its response lasts only until the reader's next.
func (reader *Reader) ReadExpected(place int, request *pb.Request, promptly bool) (*pb.Response, Answer) {
	a := &reader.run[place]
	reader.r.ahead, reader.r.promptly = a, promptly
	return a.replica.readWith(&reader.r, request)
}

// EndRun forgets the reads that were expected.
func (reader *Reader) EndRun() {
	clear(reader.run)
	reader.run, reader.keys = reader.run[:0], reader.keys[:0]
}
