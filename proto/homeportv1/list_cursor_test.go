package homeportv1

import (
	"net/url"
	"strings"
	"testing"
)

func FuzzListCursor(f *testing.F) {
	f.Add("order-1", "")
	f.Add("~a/b é\x00", "token@east/east-0")
	f.Fuzz(func(t *testing.T, key, moment string) {
		if strings.Contains(moment, "\x00") {
			return
		}
		given := ListCursor{Key: key, Moment: moment}
		query, _ := url.ParseQuery("cursor=" + given.String())
		if back, ok := ParseListCursor(query.Get("cursor")); !ok || back != given {
			t.Fatalf("%q came back through a URL as %q", given, back)
		}
		if m := ParseMoment(moment); m != (Moment{}) && ParseMoment(m.String()) != m {
			t.Fatalf("%q was read as %v, which does not come back", moment, m)
		}
	})
}
