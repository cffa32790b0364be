package main

import (
	"fmt"
	"math/rand/v2"
	"strconv"
)

// dataset is tenants that are at home in East, each with the same keys. Its documents are new in every run.
type dataset struct {
	name                   string
	tenants, keys, ofBytes int
	mixed                  bool // its lines go by key, and then by tenant
	made                   [][]byte
}

var (
	orders      = &dataset{name: "orders", tenants: 200, keys: 1500, ofBytes: 400}
	catalogues  = &dataset{name: "catalogues", tenants: 20, keys: 100, ofBytes: 50_000}
	oneTenant   = &dataset{name: "one-tenant", tenants: 1, keys: 150_000, ofBytes: 400}
	mixedLines  = &dataset{name: "mixed-lines", tenants: 100, keys: 300, ofBytes: 400, mixed: true}
	tinyTenants = &dataset{name: "tiny-tenants", tenants: 2000, keys: 3, ofBytes: 400}
)

// Records are numbered by tenant, and then by key.

func (d *dataset) records() int { return d.tenants * d.keys }
func (d *dataset) tenant(record int) string {
	return d.name + "-" + strconv.Itoa(100_000+record/d.keys)
}
func (d *dataset) key(record int) string { return "r-" + strconv.Itoa(1_000_000+record%d.keys) }

// documents returns those of all records. Its first call must not overlap another.
func (d *dataset) documents() [][]byte {
	for len(d.made) < d.records() {
		d.made = append(d.made, appendObject(nil, d.ofBytes/2+rand.IntN(d.ofBytes)))
	}
	return d.made
}

// lines returns the input of an import. An export gives the same lines for the records.
func (d *dataset) lines() (text []byte) {
	for record := range d.records() {
		if d.mixed {
			record = record%d.tenants*d.keys + record/d.tenants
		}
		if record%d.keys == 0 {
			text = fmt.Appendf(text, `{"tenant":%q,"home":"east"}`+"\n", d.tenant(record))
		}
		document := d.documents()[record]
		text = fmt.Appendf(text, `{"tenant":%q,"key":%q,"value":%s}`+"\n", d.tenant(record), d.key(record), document)
	}
	return text
}

var (
	members = []string{"id", "amount", "supplier", "ship_to", "notes", "tax", "variants", "updated_at", "dimensions"}
	phrases = []string{
		"linen apron", "crème fraîche", `12\" skillet`, "手ぬぐい",
		`leave at the side door\nring twice`, `caf\u00e9`,
		"hand-thrown stoneware with a matte glaze, safe in the dishwasher", "https://example.com/catalogue/spring",
	}
)

// appendObject adds one of about so many bytes. It has every kind of JSON, and is unlike the load generator's orders.
func appendObject(b []byte, size int) []byte {
	end := len(b) + size
	b = append(b, '{')
	for i := 0; len(b) < end; i++ {
		b = fmt.Appendf(b, `"%s_%d":`, members[rand.IntN(len(members))], i)
		b = append(appendValue(b, end-len(b)), ',')
	}
	return append(b, `"end":null}`...)
}

func appendValue(b []byte, room int) []byte {
	switch rand.IntN(8) {
	case 0:
		return appendObject(b, room/3)
	case 1:
		return fmt.Appendf(b, "[%d, %d, %t]", rand.IntN(1000), -rand.IntN(1_000_000), rand.IntN(2) == 0)
	case 2:
		return strconv.AppendFloat(b, 100*rand.ExpFloat64(), 'g', 6, 64)
	case 3, 4:
		return fmt.Appendf(b, `"%x"`, rand.Uint64())
	default:
		return fmt.Appendf(b, `"%s"`, phrases[rand.IntN(len(phrases))])
	}
}
