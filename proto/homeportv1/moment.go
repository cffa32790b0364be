package homeportv1

import (
	"strings"

	"github.com/zeebo/xxh3"
)

// Moment is what SnapshotResponse.moment spells.
type Moment struct {
	// Token is that of the write after which the tenant is shown.
	Token string
	// Holder is the node that holds those records, in Region.
	Holder string
	Region Region
}

func (m Moment) String() string { return m.Token + "@" + m.Region.Name() + "/" + m.Holder }

// ParseMoment returns the zero Moment for anything that String cannot have given.
func ParseMoment(text string) Moment {
	token, place, _ := strings.Cut(text, "@")
	regionName, holder, _ := strings.Cut(place, "/")
	if token == "" || holder == "" {
		return Moment{}
	}
	region, err := ParseRegion(regionName)
	if err != nil {
		return Moment{}
	}
	return Moment{Token: token, Holder: holder, Region: region}
}

// Moment returns the one at which a request reads on, or zero. Such a request goes to the moment's holder.
func (r *Request) Moment() Moment {
	if q := r.GetSnapshot(); q != nil {
		return ParseMoment(q.GetMoment())
	}
	if q := r.GetList(); q.GetSnapshot() {
		cursor, _ := ParseListCursor(q.Cursor)
		return ParseMoment(cursor.Moment)
	}
	if q := r.GetShardChanges(); q != nil {
		return ParseMoment(q.Place.GetWalk().GetMoment())
	}
	return Moment{}
}

// RecordDigest stands for a document, and the seq of the write that put it, in a snapshot of digests.
func RecordDigest(document []byte, seq uint64) []byte {
	digest := xxh3.Hash128Seed(document, seq).Bytes()
	return digest[:]
}
