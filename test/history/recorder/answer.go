package recorder

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// codesByStatus is the contract's table of errors, without those that no recorded request deserves.
var codesByStatus = map[int][]string{
	404: {"tenant_not_found", "not_found"},
	409: {"stale_epoch", "idempotency_mismatch", "conflict"},
	410: {"stranded", "lost", "trimmed"},
	412: {"precondition_failed"},
	429: {"overloaded"},
	503: {"owner_unreachable", "fenced", "not_caught_up", "unavailable"},
	507: {"disk_full", "quota_exceeded"},
}

// answerOf translates an HTTP answer. An error means that the contract does not allow it.
func answerOf(r *route, writes bool, answer *http.Response, body []byte) (*pb.Response, error) {
	response := &pb.Response{Unconfirmed: answer.Header.Get("Homeport-Unconfirmed") == "true"}
	response.AnsweredBy, _ = pb.ParseRegion(answer.Header.Get("Homeport-Answered-By"))
	etag, token := unquote(answer.Header.Get("ETag")), answer.Header.Get("Homeport-Token")
	seq, _ := strconv.ParseUint(answer.Header.Get("Homeport-Seq"), 10, 64) // Only a get has these two.
	epoch, _ := strconv.ParseUint(answer.Header.Get("Homeport-Epoch"), 10, 64)
	switch {
	case answer.StatusCode >= http.StatusMultipleChoices:
		refusal, err := refusalOf(writes, answer.StatusCode, body)
		refusal.Token, refusal.Seq = token, seq
		response.Body = &pb.Response_Error{Error: refusal}
		return response, err
	case r.answer == "get":
		response.Body = &pb.Response_Get{Get: &pb.GetResponse{Value: body, Etag: etag, Token: token, Epoch: epoch, Seq: seq}}
		if etag == "" || token == "" {
			return response, fmt.Errorf("a record came without its ETag or token")
		}
		return response, nil
	case r.answer == "create_tenant":
		body = fmt.Appendf(nil, `{"tenant":%s,"created":%t}`, body, answer.StatusCode == http.StatusCreated)
	}
	m := response.ProtoReflect()
	if err := fill(m.Mutable(m.Descriptor().Fields().ByTextName(r.answer)).Message(), body); err != nil {
		return nil, err
	}
	if ack := response.GetCommit(); ack != nil && etag != "" {
		ack.Etag = etag
	}
	return response, nil
}

func refusalOf(writes bool, status int, body []byte) (*pb.Error, error) {
	var problem struct {
		Code, Detail, Outcome, Owner string
		Epoch                        uint64
		Provisional                  bool
		Failed                       []*pb.FailedOp
	}
	err := json.Unmarshal(body, &problem)
	refusal := &pb.Error{
		Code:   pb.Code(pb.Code_value["CODE_"+strings.ToUpper(problem.Code)]),
		Detail: problem.Detail, Epoch: problem.Epoch, Provisional: problem.Provisional,
		OutcomeUnknown: writes && problem.Outcome != "not_applied",
	}
	for _, failed := range problem.Failed {
		failed.Etag = unquote(failed.Etag)
		refusal.Failed = append(refusal.Failed, failed)
	}
	refusal.Owner, _ = pb.ParseRegion(problem.Owner) // the checker notices if it is needed and missing
	switch {
	case err != nil || !slices.Contains(codesByStatus[status], problem.Code) || problem.Detail == "":
		return refusal, fmt.Errorf("unexpected answer %d %s", status, body)
	case writes && problem.Outcome != "not_applied" && problem.Outcome != "unknown":
		return refusal, fmt.Errorf("an error to a write has no outcome: %s", body)
	}
	return refusal, nil
}

// aliases gives the names that a field has over HTTP, where they are not its own.
var aliases = map[protoreflect.FullName][]string{
	"homeport.v1.Tenant.name": {"tenant"},
}

// fill sets a message from the JSON object that HTTP has for it: the same fields, but with
// documents in place of bytes, short names for enums, and quotes around ETags.
func fill(m protoreflect.Message, data []byte) error {
	if op, is := m.Interface().(*pb.Op); is {
		return fillOp(op, data)
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return fmt.Errorf("%s: %w", m.Descriptor().Name(), err)
	}
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		field := fields.Get(i)
		for _, name := range append([]string{field.TextName()}, aliases[field.FullName()]...) {
			if member := members[name]; member != nil && string(member) != "null" {
				if err := fillField(m, field, member); err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
			}
		}
	}
	return nil
}

func fillField(m protoreflect.Message, field protoreflect.FieldDescriptor, data []byte) error {
	if !field.IsList() {
		value, err := valueOf(field, m.NewField(field), data)
		if err == nil {
			m.Set(field, value)
		}
		return err
	}
	var items []json.RawMessage
	if err := json.Unmarshal(data, &items); err != nil {
		return err
	}
	list := m.Mutable(field).List()
	for _, item := range items {
		value, err := valueOf(field, list.NewElement(), item)
		if err != nil {
			return err
		}
		list.Append(value)
	}
	return nil
}

func valueOf(field protoreflect.FieldDescriptor, zero protoreflect.Value, data []byte) (protoreflect.Value, error) {
	switch zero.Interface().(type) {
	case protoreflect.Message:
		return zero, fill(zero.Message(), data)
	case []byte:
		return protoreflect.ValueOfBytes(data), nil
	case protoreflect.EnumNumber:
		return enumOf(field.Enum().Values(), strings.ToUpper(unquote(string(data))))
	case string:
		text, err := scalar[string](data)
		if field.Name() == "etag" {
			text = protoreflect.ValueOfString(unquote(text.String()))
		}
		return text, err
	case bool:
		return scalar[bool](data)
	case uint32:
		return scalar[uint32](data)
	case uint64:
		if field.Name() == "span" {
			span, err := strconv.ParseUint(unquote(string(data)), 16, 64)
			return protoreflect.ValueOfUint64(span), err
		}
		return scalar[uint64](data)
	case int64:
		return scalar[int64](data)
	}
	return scalar[float64](data)
}

func scalar[T any](data []byte) (protoreflect.Value, error) {
	var value T
	err := json.Unmarshal(data, &value)
	return protoreflect.ValueOf(value), err
}

func enumOf(values protoreflect.EnumValueDescriptors, name string) (protoreflect.Value, error) {
	for i := range values.Len() {
		if name == "" || strings.HasSuffix(string(values.Get(i).Name()), "_"+name) {
			return protoreflect.ValueOfEnum(values.Get(i).Number()), nil
		}
	}
	return protoreflect.Value{}, fmt.Errorf("unknown value %q", name)
}

func unquote(s string) string { return strings.Trim(s, `"`) }
