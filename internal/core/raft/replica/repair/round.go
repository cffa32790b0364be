package repair

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// AnswerWait is how long a replica may take to answer.
	AnswerWait = 2 * time.Second
	// seekWait is how long a replica of this region may take to search its log, when its silence would hold up a
	// re-seed.
	seekWait = time.Minute
)

// Replica is all that a round needs of the replica for which it asks.
type Replica interface {
	// Sources returns the other nodes that may have a replica of the group, in this region and in the other.
	Sources() (local []string, remote []machine.Peer)
	// Reach reports whether a node of this region is up, and where. It also has heartbeats sent to that node.
	Reach(node string) (_ machine.Peer, up bool)
	// Ask sends a request about the group. The reply is nil if none came in time; wait may change its mind about how
	// long that is. Nothing is called once the node has closed.
	Ask(to machine.Peer, request *replicapb.RepairRequest, wait func() time.Duration, take func(*replicapb.RepairReply))
	// Up reports whether a node of this region is up.
	Up(node string) bool
	// Rebuilder prepares one search of this replica's log, as the log is now.
	Rebuilder() Rebuilder
	// OffLoop runs work that blocks, and then done on the loop.
	OffLoop(work func() error, done func(error))
}

// Rebuilder returns the value for each damage that a replica's log can make whole, and nil for the others. It blocks.
type Rebuilder func([]*engine.Damage) [][]byte

// Round asks one replica after another for some damaged values, until it has them all. It goes round twice at most:
// first for what their stores have, and then for what their logs have.
type Round struct {
	Damage []*engine.Damage
	// Values has one for each damage, which is nil while it is missing.
	Values [][]byte
	// Replies are this region's answers to the first time round, by node.
	Replies map[string]*replicapb.RepairReply
	// Annotate, if set, adds to each question that those answer.
	Annotate func(*replicapb.RepairRequest)

	replica Replica
	store   *Store
	// maySearch reports whether the logs are to be searched for the values that no store has.
	maySearch func(missing []*engine.Damage) bool
	// patient has it wait for this region's searches for as long as their nodes are up.
	patient bool
	done    func()

	remains      [][][]byte // the damaged copies of each value
	localRemains []int      // how many of those came from this region
	local        []string   // yet to be asked
	remote       []machine.Peer
	// searching says that no store had some values, and the replicas are being asked again, to search their logs.
	searching bool
	// searched has the nodes of this region that have answered that.
	searched []string
}

// NewRound returns a round that has yet to Start.
func NewRound(replica Replica, store *Store, damage []*engine.Damage) *Round {
	return &Round{
		replica: replica, store: store, Damage: damage, Replies: map[string]*replicapb.RepairReply{},
		Values: make([][]byte, len(damage)), remains: make([][][]byte, len(damage)), localRemains: make([]int, len(damage)),
	}
}

// Start begins to ask, and calls done once nobody is left. A search reads every replica's whole log, so it is made only
// if maySearch agrees.
func (round *Round) Start(maySearch func(missing []*engine.Damage) bool, done func()) {
	round.maySearch, round.done = maySearch, done
	round.askAll()
}

func (round *Round) askAll() {
	round.local, round.remote = round.replica.Sources()
	round.ask()
}

// missing returns the places of the values that the round has yet to find, and their damage with its latest remains.
func (round *Round) missing() (places []int, damage []*engine.Damage) {
	for i, d := range round.Damage {
		if d.Key != nil && round.Values[i] == nil {
			d = &engine.Damage{Key: d.Key, Checksum: d.Checksum}
			if remains := round.remains[i]; round.searching && len(remains) > 0 {
				d.Remains = remains[len(remains)-1]
			}
			places, damage = append(places, i), append(damage, d)
		}
	}
	return places, damage
}

func (round *Round) ask() {
	request := &replicapb.RepairRequest{Search: round.searching}
	missing, damage := round.missing()
	for _, d := range damage {
		request.Values = append(request.Values, Wanted(d))
	}
	var to machine.Peer
	var node string
	round.local = slices.DeleteFunc(round.local, func(node string) bool {
		_, up := round.replica.Reach(node)
		return !up
	})
	switch {
	case len(round.local) > 0 && (len(missing) > 0 || !round.searching):
		// each is asked, if only whether its snapshot would help
		node, round.local = round.local[0], round.local[1:]
		to, _ = round.replica.Reach(node)
	case len(round.remote) > 0 && len(missing) > 0:
		to, round.remote = round.remote[0], round.remote[1:]
	case len(missing) > 0 && !round.searching:
		round.search()
		return
	default:
		round.done()
		return
	}
	if round.Annotate != nil && node != "" && !round.searching {
		round.Annotate(request)
	}
	round.replica.Ask(to, request, func() time.Duration { return round.waitFor(node) }, func(reply *replicapb.RepairReply) {
		if reply != nil && node != "" && !round.searching {
			round.Replies[node] = reply
		} else if reply != nil && node != "" {
			round.searched = append(round.searched, node)
		}
		for i, value := range reply.GetValues()[:min(len(reply.GetValues()), len(missing))] {
			if at, sum := missing[i], round.Damage[missing[i]].Checksum; engine.ChecksumOf(value) == sum {
				round.Values[at] = value
			} else if len(value) == int(sum.Size) && !blank(value) {
				round.remains[at] = append(round.remains[at], value)
				if node != "" {
					round.localRemains[at]++
				}
			}
		}
		round.ask()
	})
}

// waitFor returns how long a node of this region may take to answer, or one of the other if that is "".
func (round *Round) waitFor(node string) time.Duration {
	if round.patient && round.searching && node != "" && round.replica.Up(node) {
		return seekWait
	}
	return AnswerWait
}

// search combines the remains of the values that no store has. It then has this replica and all others search their
// logs.
func (round *Round) search() {
	var rebuild Rebuilder
	if _, damage := round.missing(); round.maySearch(damage) {
		rebuild = round.replica.Rebuilder()
	}
	round.searching = true
	round.replica.OffLoop(func() error {
		missing, _ := round.missing()
		for _, i := range missing {
			d := round.Damage[i]
			if own := round.store.Remains(d.Key, d.Checksum); own != nil {
				round.remains[i] = append(round.remains[i], own)
			}
			round.Values[i] = Combine(round.remains[i], hasChecksum(d.Checksum))
		}
		if missing, damage := round.missing(); rebuild != nil {
			for i, value := range rebuild(damage) {
				round.Values[missing[i]] = value
			}
		}
		return nil
	}, func(error) {
		if rebuild != nil {
			round.askAll()
		} else {
			round.done()
		}
	})
}
