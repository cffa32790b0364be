package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// input reads the parts of an HTTP request. It keeps the first thing that is wrong with them, so
// that a route reads as a plain translation.
type input struct {
	server  *Server
	http    *http.Request
	caller  *pb.Credential
	query   url.Values
	refusal *pb.Error
	secret  string // of the credential that the request makes
}

func (in *input) refuse(refusal *pb.Error) { in.refusal = cmp.Or(in.refusal, refusal) }

// lookup returns a parameter, and whether it was given.
func (in *input) lookup(p *parameter) (string, bool) {
	var values []string
	switch p.In {
	case "path":
		return in.http.PathValue(p.Name), true
	case "header":
		values = in.http.Header[p.Name]
	case "query":
		if in.query == nil && in.http.URL.RawQuery != "" {
			var err error
			if in.query, err = url.ParseQuery(in.http.URL.RawQuery); err != nil {
				in.refuse(invalid("the query cannot be read: %v", err))
			}
		}
		values = in.query[p.Name]
	}
	if len(values) == 0 {
		return "", false
	}
	if len(values) > 1 {
		in.refuse(invalid("give %s only once", p.Name))
	}
	return values[0], true
}

func (in *input) text(p *parameter) string {
	value, _ := in.lookup(p)
	return value
}

// condition is text that may be absent but not empty. To take an empty If-Match or Idempotency-Key
// for none would quietly drop a guard that the caller meant to have.
func (in *input) condition(p *parameter) string {
	value, given := in.lookup(p)
	if given && value == "" {
		in.refuse(invalid("%s is empty; give it a value or leave it out", p.Name))
	}
	return value
}

// is reports whether a parameter that has only one value was given.
func (in *input) is(p *parameter, only string) bool {
	value, given := in.lookup(p)
	if given && value != only {
		in.refuse(invalid("%s can only be %q here", p.Name, only))
	}
	return given
}

func (in *input) boolean(p *parameter) bool {
	value, given := in.lookup(p)
	in.refuse(require(!given || value == "true" || value == "false", p.Name+" must be true or false"))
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
		in.refuse(invalid("%s must be a whole number of at most %d bits", p.Name, bits))
	}
	return &n
}

func (in *input) limit() uint32 {
	limit := in.number(limitParameter, 32)
	if limit == nil {
		return limits.DefaultPageItems
	}
	if *limit < 1 || *limit > limits.PageItems {
		in.refuse(errLimit())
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
		in.refuse(invalid("wait must be a time such as 5s or 250ms"))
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
		in.refuse(validRegion(what, 0))
	}
	return region
}

// smallBody is read without asking for room.
const smallBody = 64 << 10

// body reads the request's body, whatever its Content-Type: curl's default is that of a form.
func (in *input) body(most int) []byte {
	r := in.http
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		in.refuse(invalid("send the body uncompressed"))
	}
	tooLong := func() { in.refuse(tooLarge("the body may take %d bytes", most)) }
	size := most
	if r.ContentLength > int64(most) {
		tooLong()
		in.discard()
	} else if r.ContentLength >= 0 {
		size = int(r.ContentLength)
	}
	if in.refusal != nil {
		return nil
	}
	if size > smallBody {
		uploads, who := in.server.gates.uploads, in.server.gates.shareOf(cmp.Or(in.caller.Tenant, r.PathValue("tenant")))
		if !uploads.enter(who, size/unitBytes, time.Now()) {
			in.refuse(errOverloaded())
			return nil
		}
		defer uploads.leave(who, size/unitBytes)
	}
	body := bytes.NewBuffer(make([]byte, 0, max(r.ContentLength, 0)+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(r.Body, int64(most)+1)); err != nil {
		in.refuse(invalid("the body did not arrive whole within %v", limits.TransferTime))
	} else if body.Len() > most {
		tooLong()
		in.discard()
	}
	return body.Bytes()
}

// discard reads past a body that is somewhat too long. Many clients look for an answer only after
// sending it all, and would see a broken connection in place of the refusal.
func (in *input) discard() {
	if in.http.Header.Get("Expect") == "" && in.http.ContentLength <= 4*limits.RequestBytes {
		_, _ = io.CopyN(io.Discard, in.http.Body, 4*limits.RequestBytes)
	}
}

// decode reads a JSON object. An absent body is an empty object. An unknown field is refused, since
// a misspelt "dry_run" must not start a failover.
func (in *input) decode(most int, into any) {
	body := bytes.TrimSpace(in.body(most))
	if in.refusal != nil || len(body) == 0 {
		return
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(into)
	if refusal, ours := errors.AsType[*pb.Error](err); ours {
		in.refuse(refusal)
	} else if mistyped, is := errors.AsType[*json.UnmarshalTypeError](err); is && mistyped.Field != "" {
		in.refuse(invalid("%q cannot be a JSON %s; see /openapi.json", mistyped.Field, mistyped.Value))
	} else if body[0] != '{' || err == nil && decoder.InputOffset() != int64(len(body)) {
		in.refuse(invalid("the body must be one JSON object"))
	} else if err != nil {
		in.refuse(invalid("the body is not as /openapi.json has it: %.200s", strings.TrimPrefix(err.Error(), "json: ")))
	}
}

// decodeArray decodes a JSON array, giving up at the first item too many.
func decodeArray[T any](array []byte, most int, tooMany func() *pb.Error) (items []T, err error) {
	decoder := json.NewDecoder(bytes.NewReader(array))
	decoder.DisallowUnknownFields()
	if start, _ := decoder.Token(); start != json.Delim('[') {
		return nil, errors.New("expected an array")
	}
	for decoder.More() {
		if len(items) == most {
			return nil, tooMany()
		}
		items = append(items, *new(T))
		if err := decoder.Decode(&items[len(items)-1]); err != nil {
			return nil, err
		}
	}
	return items, nil
}
