package rest

import (
	"net/url"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/node/api/plain"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// briefRoutes are those of records, which nearly all requests take.
var briefRoutes = func() (brief []briefRoute) {
	ids := []string{"getRecord", "putRecord", "listRecords", "commit", "mergeRecord", "deleteRecord", "getRecords", "queryIndex"}
	all := allRoutes()
	for _, id := range ids {
		r := all[slices.IndexFunc(all, func(r *route) bool { return r.id == id })]
		brief = append(brief, briefRoute{r, strings.Split(r.path, "/")})
	}
	return brief
}()

type briefRoute struct {
	*route
	segments []string
}

// mostSegments is those of the longest of them.
const mostSegments = 7

// Brief translates a request that has arrived whole, and then its response. It is for a server that can leave any request
// to [Handler], so it refuses nothing. Its zero value is ready, and it can be used again.
type Brief struct {
	in      input
	route   *route
	cluster string // if the request has named it
}

// Translate returns nil unless the request is about records, and nothing is wrong with it. It does not look at the token.
// The name of the cluster is as for [KeepingToCluster].
func (b *Brief) Translate(r *plain.Request, caller *pb.Credential, cluster string) *pb.Request {
	path, query, _ := strings.Cut(r.Target, "?")
	*b = Brief{in: input{method: r.Method, path: path, header: r.Header, whole: r.Body, caller: caller}}
	if !isPlainTarget(r.Target) || !b.match() || b.route.takes == nil && len(r.Body) > 0 {
		return nil
	}
	if wanted := r.Header.All(clusterHeader); wanted != nil {
		if cluster == "" || len(wanted) > 1 || wanted[0] != cluster {
			return nil
		}
		b.cluster = cluster
	}
	b.in.begin(query, b.route.parameters, b.cluster != "")
	request := b.route.request(&b.in)
	b.in.whole = nil // It lies in its connection's buffer, which must not be kept while the request waits.
	if b.in.refusal != nil {
		return nil
	}
	return request
}

// Answer translates the response, at a server in some region.
func (b *Brief) Answer(w *plain.Answer, response *pb.Response, region pb.Region) {
	if b.cluster != "" {
		w.Add(clusterHeader, b.cluster)
		w.Add(regionHeader, region.Name())
	}
	b.route.respond(w, &b.in, response)
}

// match finds the route that ServeMux would, and the names in the path.
func (b *Brief) match() bool {
	var segments [mostSegments]string
	count := 0
	for segment := range strings.SplitSeq(b.in.path, "/") {
		if count == mostSegments || count > 0 && (segment == "" || segment == "." || segment == "..") {
			return false
		}
		segments[count] = segment
		count++
	}
	for _, r := range briefRoutes {
		if r.method == b.in.method && slices.EqualFunc(r.segments, segments[:count], fitsSegment) {
			b.route = r.route
			return b.in.takeNames(r.segments, segments[:count])
		}
	}
	return false
}

func isWildcard(pattern string) bool { return pattern != "" && pattern[0] == '{' }

func fitsSegment(pattern, segment string) bool { return pattern == segment || isWildcard(pattern) }

// pathName is the value of a wildcard in a route's path.
type pathName struct{ name, value string }

func (in *input) takeNames(patterns, segments []string) (valid bool) {
	count := 0
	for i, pattern := range patterns {
		if !isWildcard(pattern) {
			continue
		}
		value := segments[i]
		if strings.Contains(value, "%") {
			var err error
			if value, err = url.PathUnescape(value); err != nil {
				return false
			}
		}
		in.names[count] = pathName{pattern[1 : len(pattern)-1], value}
		count++
	}
	return true
}

// isPlainTarget reports whether it has only bytes that package url would leave as they are.
func isPlainTarget(target string) bool {
	for i := range len(target) {
		if !plainInTarget[target[i]] {
			return false
		}
	}
	return true
}

var plainInTarget = func() (set [256]bool) {
	for _, c := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:-~/%?=&+,@" {
		set[c] = true
	}
	return set
}()
