package homeportv1

import (
	"errors"
	"strings"
)

// Name returns the state as HTTP spells it, such as "open".
func (s StrandedState) Name() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "STRANDED_STATE_"))
}

// ParseStrandedState is the inverse of Name.
func ParseStrandedState(name string) (StrandedState, error) {
	for number := range StrandedState_name {
		if s := StrandedState(number); s != 0 && s.Name() == name {
			return s, nil
		}
	}
	return 0, errors.New("state must be open, replayed, discarded or superseded")
}
