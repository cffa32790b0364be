package clients

import (
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
)

func TestAnyDocumentIsReadFollowedAndSavedAgain(t *testing.T) {
	c, east := start(t, local.Options{Nodes: 1})
	nested := func(depth int, inner string) string {
		return strings.Repeat(`[{"a":`, depth/2) + inner + strings.Repeat("}]", depth/2)
	}
	documents := map[string]string{
		"deep":       nested(10_000, "9007199254740993"),
		"deep-plain": nested(10_000, `"]"`),
		"half-emoji": `{"\ud83c":"cut at \ud83c"}`,
		"long":       "[" + strings.Repeat("7", 5000) + "]",
		"exponent":   `[1e99999999999999999999,0.10000000000000000001]`,
		"names":      `{"__proto__":9007199254740993,"toJSON":1,"true":null,"line1":[]}`,
	}
	for _, a := range east {
		for key, document := range documents {
			c.Must(c.Do("east-0", "PUT", "/v1/tenants/"+a.name+"/records/"+key, document).OK())
		}
	}
	for key, document := range documents {
		east.succeed(order{Do: "copy", Key: key})
		for _, a := range east {
			for _, way := range []string{"get", "list", "feed"} {
				copied := c.Do("east-0", "GET", "/v1/tenants/"+a.name+"/records/by-"+way+"?latest=true", "")
				if got := strings.TrimSpace(copied.Body); got != document {
					t.Errorf("%s copies %s by its %s as %.100s", a.name, key, way, got)
				}
			}
		}
	}
}
