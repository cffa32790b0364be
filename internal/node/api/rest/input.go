package rest

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/verdict"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// input reads the parts of an HTTP request. It keeps the first thing that is wrong with them, so
// that a route reads as a plain translation.
type input struct {
	method string
	path   string // as it was sent
	header plain.Header
	// Either http has the body and the names in the path, or whole and names have them.
	http  *http.Request
	whole []byte
	names [2]pathName

	caller  *pb.Credential
	query   url.Values
	refusal *pb.Error
	secret  string           // of the credential that the request makes
	ops     int              // of the commit that it makes
	reports []verdict.Report // that it asks to have judged
}

// newInput begins to read a request that takes these parameters, and refuses it if it has others.
func newInput(r *http.Request, parameters []*parameter) *input {
	in := &input{method: r.Method, path: cmp.Or(r.URL.RawPath, r.URL.Path), header: plain.HeaderOf(r.Header), http: r}
	in.begin(r.URL.RawQuery, parameters, false)
	return in
}

func (in *input) begin(query string, parameters []*parameter, namesCluster bool) {
	takes := func(where, name string) bool {
		return slices.ContainsFunc(parameters, func(p *parameter) bool { return p.Name == name && p.In == where })
	}
	takesHeader := func(name string) bool { return takes("header", name) || namesCluster && name == clusterHeader }
	if query != "" {
		in.parseQuery(query)
		in.refuse(validate.Query(in.query, func(name string) bool { return takes("query", name) }))
	}
	in.refuse(validate.Headers(in.header.Names, takesHeader))
	in.refuse(validate.Guards(in.header.Names, isRead(in.method), takesHeader))
}

func isRead(method string) bool { return method == http.MethodGet || method == http.MethodHead }

func (in *input) pathValue(name string) string {
	if in.http != nil {
		return in.http.PathValue(name)
	}
	for _, n := range in.names {
		if n.name == name {
			return n.value
		}
	}
	return ""
}

func (in *input) refuse(refusal *pb.Error) { in.refusal = cmp.Or(in.refusal, refusal) }

// mayBeEmpty are the parameters whose empty value means something: the first page, and the start of every key. To take
// any other for absent would quietly drop a guard, a bound or a filter that the caller meant to have.
var mayBeEmpty = []string{"cursor", "mark", "prefix"}

// lookup returns a parameter, and whether it was given. It is copied, or a request that waits would
// keep the whole of a long URL or head after its connection had closed, and be charged only for a short name.
func (in *input) lookup(p *parameter) (string, bool) {
	var values []string
	switch p.In {
	case "path":
		return strings.Clone(in.pathValue(p.Name)), true
	case "header":
		values = in.header.All(p.Name)
	case "query":
		values = in.query[p.Name]
	}
	if len(values) == 0 {
		return "", false
	}
	if len(values) > 1 {
		in.refuse(validate.Invalid("give %s only once", p.Name))
	}
	if values[0] == "" && !slices.Contains(mayBeEmpty, p.Name) {
		in.refuse(validate.Invalid("%s is empty; give it a value or leave it out", p.Name))
	}
	return strings.Clone(values[0]), true
}

func (in *input) parseQuery(query string) {
	// A parameter of four bytes takes a hundred once it is parsed, and is kept while the request waits.
	if strings.Count(query, "&") >= limits.HeaderFields {
		in.refuse(validate.TooLarge("a query may have %d parameters", limits.HeaderFields))
		return
	}
	var err error
	in.query, err = url.ParseQuery(query)
	if err != nil {
		in.refuse(validate.Invalid("the query cannot be read: %v", err))
	}
}

func (in *input) text(p *parameter) string {
	value, _ := in.lookup(p)
	return value
}

// choice returns one of the values that a parameter's schema lists, or "" if the parameter is absent.
func (in *input) choice(p *parameter) string {
	value, given := in.lookup(p)
	if !given {
		return ""
	}
	var allowed []string
	for _, listed := range p.Schema.Enum {
		if listed == value {
			return value
		}
		allowed = append(allowed, fmt.Sprintf("%q", listed))
	}
	in.refuse(validate.Invalid("%s can only be %s here", p.Name, strings.Join(allowed, " or ")))
	return ""
}

func (in *input) boolean(p *parameter) bool {
	value, given := in.lookup(p)
	in.refuse(validate.That(!given || value == "true" || value == "false", p.Name+" must be true or false"))
	return value == "true"
}

// number returns nil if the parameter is absent.
func (in *input) number(p *parameter, bits int) *uint64 {
	value, given := in.lookup(p)
	if !given {
		return nil
	}
	n, err := strconv.ParseUint(value, 10, bits)
	if err != nil {
		in.refuse(validate.Invalid("%s must be a whole number of at most %d bits", p.Name, bits))
	}
	return &n
}

func (in *input) limit() uint32 {
	limit := in.number(limitParameter, 32)
	if limit == nil {
		return limits.DefaultPageItems
	}
	if *limit < 1 || *limit > limits.PageItems {
		in.refuse(validate.BadLimit())
	}
	return uint32(*limit)
}

var waitPattern = regexp.MustCompile(`^[0-9]{1,6}(\.[0-9]{1,9})?(ms|s|m)?$`)

// waitMs is zero only if no wait was given, which leaves it to the default.
func (in *input) waitMs() uint32 {
	value, given := in.lookup(waitParameter)
	if !given {
		return 0
	}
	match := waitPattern.FindStringSubmatch(value)
	if match == nil {
		in.refuse(validate.Invalid("wait must be a time such as 5s or 250ms"))
		return 0
	}
	if match[2] == "" {
		value += "s"
	}
	wait, _ := time.ParseDuration(value) // The pattern admits nothing that fails.
	return uint32(max(min(wait, limits.LongestWait).Milliseconds(), 1))
}

func (in *input) region(what, name string) pb.Region {
	region, err := pb.ParseRegion(name)
	if err != nil {
		in.refuse(validate.Region(what, 0))
	}
	return region
}
