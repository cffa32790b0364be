package rest

import (
	"cmp"
	"strings"

	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// quoteETag gives an ETag the quotes that it has everywhere over HTTP.
func quoteETag(etag string) string { return `"` + etag + `"` }

// unquoteETag leaves an ETag without quotes as it is. One that is only quotes stays so and matches
// nothing, since an empty one would be no condition at all.
func unquoteETag(etag string) string {
	if len(etag) > 2 && etag[0] == '"' && etag[len(etag)-1] == '"' && etag != `"*"` {
		return etag[1 : len(etag)-1]
	}
	return etag
}

// etagList is the lines of an If-Match or an If-None-Match, as in section 13.1 of RFC 9110. Quotes may be left out.
type etagList []string

// items yields each ETag as it was written. A comma between quotes is a part of one: `"a,*,b"` has no wildcard.
func (l etagList) items(yield func(string) bool) {
	for _, line := range l {
		start, quoted := 0, false
		for i := range len(line) + 1 {
			if i < len(line) && (quoted || line[i] != ',') {
				quoted = quoted != (line[i] == '"')
				continue
			}
			item := strings.TrimSpace(line[start:i])
			if item != "" && !yield(item) {
				return
			}
			start = i + 1
		}
	}
}

// etags reads a conditional header, refuses it unless it is "*" or a list of ETags, and returns how many it has.
func (in *input) etags(p *parameter) (count int) {
	wildcard, malformed := false, false
	for item := range etagList(in.header.All(p.Name)).items {
		tag := strings.TrimPrefix(item, "W/")
		quoted := strings.Count(tag, `"`) == 2 && tag[0] == '"' && tag[len(tag)-1] == '"'
		malformed = malformed || !quoted && (tag != item || strings.ContainsAny(tag, "\" \t"))
		wildcard = wildcard || item == "*"
		count++
	}
	empty := count == 0 && in.header.All(p.Name) != nil
	if empty || malformed || wildcard && count > 1 {
		in.refuse(validate.Invalid("%s must be * alone, or ETags in quotes with commas between them", p.Name))
	}
	return count
}

// matchesWeakly is the test of If-None-Match, which lets a proxy have weakened the ETag.
func (l etagList) matchesWeakly(etag string) bool {
	for item := range l.items {
		if item == "*" || unquoteETag(strings.TrimPrefix(item, "W/")) == etag {
			return true
		}
	}
	return false
}

// require is the test of If-Match. It returns nil if that holds, or was not given.
func (l etagList) require(etag string) *pb.Error {
	if l == nil {
		return nil
	}
	var weak *pb.Error
	for item := range l.items {
		if item == "*" || unquoteETag(item) == etag {
			return nil
		}
		if weak == nil {
			weak = validate.StrongETag(item)
		}
	}
	return cmp.Or(weak,
		pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "the record has another ETag; read it without If-Match"))
}
