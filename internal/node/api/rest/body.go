package rest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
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

// screen refuses a request with a large body if its path alone shows that the caller may not make it. The body is then
// not decoded.
func (in *input) screen(route *route) {
	if length := in.http.ContentLength; 0 <= length && length < firstRoom {
		return
	}
	// An input that is already refused reads no body.
	unread := *in
	unread.refusal = errNotRead
	head := route.request(&unread)
	in.refuse(auth.Authorize(in.caller, head))
	if in.refusal != nil {
		in.discard()
	}
}

var errNotRead = validate.Invalid("the body was not read")

// body reads the request's body, whatever its Content-Type: curl's default is that of a form.
func (in *input) body(most int) []byte {
	if in.refusal != nil {
		return nil
	}
	if encoding := in.header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		in.refuse(validate.Invalid("send the body uncompressed"))
	}
	tooLong := func() { in.refuse(validate.TooLarge("the body may take %d bytes", most)) }
	r := in.http
	if r == nil {
		if len(in.whole) > most {
			tooLong()
		}
		return slices.Clone(in.whole)
	}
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
		body = body[:len(body)+n]
		if errors.Is(err, io.EOF) {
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

// decode reads a JSON object into a struct. An absent body is an empty object.
func (in *input) decode(most int, into any) {
	in.decodeObject(in.body(most), into)
}

func (in *input) decodeObject(body []byte, into any) {
	body = bytes.TrimSpace(body)
	if in.refusal != nil || len(body) == 0 {
		return
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	err := decodeValue(decoder, reflect.ValueOf(into).Elem())
	if refusal, ours := errors.AsType[*pb.Error](err); ours {
		in.refuse(refusal)
	} else if body[0] != '{' || err == nil && decoder.InputOffset() != int64(len(body)) {
		in.refuse(validate.Invalid("the body must be one JSON object"))
	} else if err != nil {
		in.refuse(validate.Invalid("the body is not as /openapi.json has it: %.200s",
			strings.TrimPrefix(err.Error(), "json: ")))
	}
}

// decodeValue reads the next value. It takes an object apart itself, because package json would keep only the last
// value of a field that is given twice. That would drop a condition, or a whole put. An unknown field is refused too,
// since a misspelt "dry_run" must not start a failover.
func decodeValue(decoder *json.Decoder, into reflect.Value) error {
	if items, is := into.Addr().Interface().(array); is {
		return items.decode(decoder)
	}
	if into.Kind() != reflect.Struct {
		decoder.DisallowUnknownFields()
		return decoder.Decode(into.Addr().Interface())
	}
	if start, err := decoder.Token(); start != json.Delim('{') {
		return cmp.Or(err, errors.New("expected an object"))
	}
	given := make([]bool, into.NumField())
	for decoder.More() {
		token, err := decoder.Token()
		if err != nil {
			return err
		}
		name, _ := token.(string)
		i := fieldNamed(into.Type(), name)
		if i < 0 {
			return fmt.Errorf("unknown field %.100q", name)
		} else if given[i] {
			return fmt.Errorf("%q is given twice", name)
		}
		given[i], err = true, decodeValue(decoder, into.Field(i))
		if mistyped, is := errors.AsType[*json.UnmarshalTypeError](err); is {
			return validate.Invalid("%q cannot be a JSON %.50s; see /openapi.json", name, mistyped.Value)
		} else if err != nil {
			return err
		}
		isNull := into.Field(i).Kind() == reflect.Pointer && into.Field(i).IsNil()
		if isNull && into.Type().Field(i).Tag.Get("nullable") != "true" {
			return validate.Invalid("%q cannot be null; give it a value or leave it out", name)
		}
	}
	_, err := decoder.Token()
	return err
}

// fieldNamed returns the index of a struct's field, or -1. Like package json, it ignores case.
func fieldNamed(object reflect.Type, name string) int {
	for i := range object.NumField() {
		if tagged, _, _ := strings.Cut(object.Field(i).Tag.Get("json"), ","); strings.EqualFold(tagged, name) {
			return i
		}
	}
	return -1
}

// array reads its items one by one. If package json read it whole, the array's own levels would count towards a
// document's depth.
type array interface{ decode(*json.Decoder) error }

// decodeArray decodes a JSON array, giving up at the first item too many.
func decodeArray[T any](decoder *json.Decoder, most int, tooMany func() *pb.Error) (items []T, err error) {
	if start, _ := decoder.Token(); start != json.Delim('[') {
		return nil, errors.New("expected an array")
	}
	for decoder.More() {
		if len(items) == most {
			return nil, tooMany()
		}
		items = append(items, *new(T))
		if err := decodeValue(decoder, reflect.ValueOf(&items[len(items)-1]).Elem()); err != nil {
			return nil, err
		}
	}
	_, err = decoder.Token()
	return items, err
}
