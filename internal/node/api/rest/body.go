package rest

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"strings"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// smallBody is the most that a request without documents or a list of tenants may have.
	smallBody = 64 << 10
	// firstRoom for a body is part of what every connection holds.
	firstRoom = 8 << 10
)

// screen refuses a request with a large body if its path alone shows that the caller may not make it. The body is then not decoded.
func (in *input) screen(route *route) {
	if length := in.http.ContentLength; 0 <= length && length < firstRoom {
		return
	}
	// An input that is already refused reads no body.
	head := route.request(&input{http: in.http, refusal: errNotRead})
	if in.refuse(auth.Authorize(in.caller, head)); in.refusal != nil {
		in.discard()
	}
}

var errNotRead = validate.Invalid("the body was not read")

// body reads the request's body, whatever its Content-Type: curl's default is that of a form.
func (in *input) body(most int) []byte {
	if in.refusal != nil {
		return nil
	}
	r := in.http
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		in.refuse(validate.Invalid("send the body uncompressed"))
	}
	tooLong := func() { in.refuse(validate.TooLarge("the body may take %d bytes", most)) }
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
	body := in.read(size)
	if len(body) > most {
		tooLong()
		in.discard()
	}
	return body
}

// read returns the body, up to one byte beyond size. It makes room as the bytes arrive, so that a caller
// who announces a large body and never sends it holds nothing.
func (in *input) read(size int) []byte {
	body := make([]byte, 0, min(size+1, firstRoom))
	for len(body) <= size {
		if len(body) == cap(body) {
			body = append(make([]byte, 0, min(size+1, 2*cap(body))), body...)
		}
		n, err := in.http.Body.Read(body[len(body):cap(body)])
		if body = body[:len(body)+n]; errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			in.refuse(validate.Invalid("the body did not arrive whole within %v", limits.TransferTime))
			return nil
		}
	}
	return body
}

// Discarder is a request's body that is told when no more of it will be kept.
type Discarder interface{ Discard() }

// discard reads past a body that is somewhat too long. Many clients look for an answer only after
// sending it all, and would see a broken connection in place of the refusal.
func (in *input) discard() {
	if body, is := in.http.Body.(Discarder); is {
		body.Discard()
	}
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
		in.refuse(validate.Invalid("%q cannot be a JSON %s; see /openapi.json", mistyped.Field, mistyped.Value))
	} else if body[0] != '{' || err == nil && decoder.InputOffset() != int64(len(body)) {
		in.refuse(validate.Invalid("the body must be one JSON object"))
	} else if err != nil {
		in.refuse(validate.Invalid("the body is not as /openapi.json has it: %.200s", strings.TrimPrefix(err.Error(), "json: ")))
	}
}

// decodeArray decodes a JSON array, giving up at the first item too many. It is given what its field already
// holds, since an object that named the field a thousand times would have a thousand times the items decoded.
func decodeArray[T any](earlier []T, array []byte, most int, tooMany func() *pb.Error) (items []T, err error) {
	if earlier != nil {
		return nil, errors.New("a list is given twice")
	}
	items = []T{}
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
