package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
)

var regions = []string{"east", "west"}

func other(region string) string { return regions[1-slices.Index(regions, region)] }

// writer is the region that may write under an epoch.
func writer(epoch int) string { return regions[1-epoch%2] }

// A call is one request and what came back. A record is a file of them, in gzipped JSON lines.
type call struct {
	Start, End   time.Time
	Region, Node string
	Kind         string // create, write, get, list, page, status, log, move, ledger, replay, discard, probe, or what finish reads
	Way          string `json:",omitempty"` // over gRPC, unary or stream
	Final        bool   `json:",omitempty"` // made with the cluster at rest

	Tenant  string `json:",omitempty"`
	Subject string `json:",omitempty"` // the key, log, ledger item or home that it is about
	After   string `json:",omitempty"`
	Mark    string `json:",omitempty"`
	Offset  int    `json:",omitempty"` // the last that a log's reader was given
	Force   bool   `json:",omitempty"`
	Write   *write `json:",omitempty"`
	Page    *page  `json:",omitempty"`
	header  [2]string

	Unsent bool   `json:",omitempty"` // no connection could be made
	Status int    `json:",omitempty"` // zero if no answer came
	ETag   string `json:",omitempty"`
	Token  string `json:",omitempty"`
	Body   string `json:",omitempty"`

	Unconfirmed bool   `json:",omitempty"`
	AnsweredBy  string `json:",omitempty"` // the other region, if a read was passed on to it
}

// shownBy returns the region whose records a read shows.
func (k *call) shownBy() string { return cmp.Or(k.AnsweredBy, k.Region) }

// A write is what a client wants saved, however often it asks. Its ID is its idempotency key, and is
// also in its first document, or is the key of a lone delete, so that it can be recognised wherever it turns up.
type write struct {
	ID    string
	Ops   []op
	Cond  string `json:",omitempty"` // on the first key: an ETag, or "*" for absent
	Epoch int    `json:",omitempty"`
	Both  bool   `json:",omitempty"`
}

// An op with no document is a delete.
type op struct{ Key, Doc string }

// document has odd spacing, to show whether its very bytes are kept.
func document(id, key string) string {
	return fmt.Sprintf(`{"write": "%s",  "key":"%s" , "note": "twelve crates of apples <&> for the café, to be delivered before noon"}`, id, key)
}

func writeOf(doc string) string {
	id, _, _ := strings.Cut(strings.TrimPrefix(doc, `{"write": "`), `"`)
	return id
}

// doc keeps a JSON value's bytes. It is empty for null.
type doc string

func (d *doc) UnmarshalJSON(raw []byte) error {
	if string(raw) != "null" {
		*d = doc(raw)
	}
	return nil
}

// An answer has the fields of every body that the audit reads, and of the items of every page.
type answer struct {
	Code, Outcome, Token, ETag, State string
	Epoch, Seq                        int
	Tenant, Home, Owner, Deposed      string
	ID, Name, Key, Kind, From, Digest string
	Value                             doc
	Action, Conflict                  string
	Offset, Cut                       int
	Stranded, Provisional             bool
	Items                             []answer
	Next, Mark                        string
	Ops                               []itemOp
	Link                              struct {
		Up      bool
		Lag     float64 `json:"lag_seconds"`
		Backlog int     `json:"backlog_events"`
	}
	Window struct {
		Log         string
		AfterOffset int `json:"after_offset"`
	}
	Tenants         doc
	OutcomeUnknown  bool   `json:"outcome_unknown"`
	IdempotencyKey  string `json:"idempotency_key"`
	StrandedOpen    int    `json:"stranded_open"`
	CreationsOpen   int    `json:"creations_open"`
	TenantsOwned    int    `json:"tenants_owned"`
	StrandedWrites  int    `json:"stranded_writes"`
	UndoneCreations int    `json:"undone_creations"`
	LossWindows     []doc  `json:"loss_windows"`
}

// An itemOp is an operation as a log or the ledger shows it.
type itemOp struct {
	Put, Delete, Key       string
	Value, Before, Current doc
}

// answer decodes the body. A field that is missing or of another type stays zero, which the rules notice.
func (c *call) answer() (a answer) {
	_ = json.Unmarshal([]byte(c.Body), &a)
	return a
}

func (c *call) ok() bool { return c.Status/100 == 2 }

func (c *call) asksForData() bool {
	return c.Kind == "write" || c.Kind == "get" || c.Kind == "list" || c.Kind == "page"
}

// served says that the answer was about the request, and not about the cluster's health.
func (c *call) served() bool { return c.Status != 0 && c.Status < 429 }

// refused says that this attempt at a write will never be applied.
func (c *call) refused() bool { return c.Unsent || strings.Contains(c.Body, `"outcome":"not_applied"`) }

func (c *call) String() string {
	sent, _ := json.Marshal(c.Write)
	return fmt.Sprintf("%.3f +%v %s %s %s %s after=%q %.300s -> %d %.400s", float64(c.Start.UnixMilli())/1000,
		c.End.Sub(c.Start).Round(time.Millisecond), c.Node+" "+c.Way, c.Kind, c.Tenant, c.Subject, c.After, sent, c.Status, strings.TrimSpace(c.Body))
}

// readRecord returns the calls in the order in which they began.
func readRecord(path string) ([]*call, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	plain, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var calls []*call
	for lines := json.NewDecoder(plain); ; {
		c := new(call)
		if err := lines.Decode(c); err == io.EOF {
			slices.SortStableFunc(calls, func(a, b *call) int { return a.Start.Compare(b.Start) })
			return calls, nil
		} else if err != nil {
			return nil, err
		}
		calls = append(calls, c)
	}
}
