package homeportv1

import (
	"fmt"
	"strings"
)

// Errorf returns a refusal. If it answers a write, that attempt will never be applied.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Detail: fmt.Sprintf(format, args...)}
}

// Unknownf returns a refusal of a write that may have been applied, or may yet be.
func Unknownf(code Code, format string, args ...any) *Error {
	e := Errorf(code, format, args...)
	e.OutcomeUnknown = true
	return e
}

func (e *Error) Error() string { return e.Code.Name() + ": " + e.Detail }

// Response wraps the refusal as an answer.
func (e *Error) Response() *Response { return &Response{Body: &Response_Error{Error: e}} }

// Name returns the code as HTTP spells it, such as "stale_epoch".
func (c Code) Name() string { return strings.ToLower(strings.TrimPrefix(c.String(), "CODE_")) }

// Is makes errors.Is match refusals by their code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.GetCode() == e.GetCode()
}

// Passing reports whether a refusal may not last, so that the same request is worth sending again.
func (c Code) Passing() bool {
	switch c {
	case Code_CODE_UNAVAILABLE, Code_CODE_OVERLOADED, Code_CODE_FENCED,
		Code_CODE_OWNER_UNREACHABLE, Code_CODE_NOT_CAUGHT_UP:
		return true
	}
	return false
}

// OutOfTime is the detail of an order that expired before it could be started. It names no cause.
const OutOfTime = "the request could not be started in the time that it had; try again"
