package rest

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

// A "unique" that was meant to be set must not pass for false.
func TestNoMemberOfAnIndexsDefinitionMayBeNull(t *testing.T) {
	for member, valid := range map[string]bool{`"unique":true`: true, `"unique":null`: false, `"expire":null`: false, `"prefix":null`: false} {
		decoder := json.NewDecoder(strings.NewReader(`{"fields":["/a"],` + member + `}`))
		if err := decodeValue(decoder, reflect.ValueOf(&indexDefinition{}).Elem()); (err == nil) != valid {
			t.Errorf("with %s: %v", member, err)
		}
	}
}
