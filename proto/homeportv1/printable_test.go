package homeportv1

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

const (
	family   = "👨\u200d👩\u200d👧"
	scotland = "🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f"
)

func TestKeysThatCanBeSeenArePrintedAsTheyAre(t *testing.T) {
	for _, key := range []string{"ann@example.com", "注文/1", family, scotland, "\U0001fae9", "می\u200cخواهم"} {
		if printed := PrintableKey(key); printed != key {
			t.Errorf("%q is printed as %s", key, printed)
		}
	}
}

func TestAShellReadsAPrintedKeyBack(t *testing.T) {
	bash, err := exec.LookPath("bash")
	if err != nil {
		t.Skip("there is no bash")
	}
	for _, key := range []string{
		"u west holder", " a  b ", "a`echo b`", "$HOME x", `q"u\o`, `it's "so"`, "a;b", "*", "~", "#1", "{a,b}",
		family + " " + scotland, "x\u202ey\u00a0z", "a\u200db", "\u200bface", "\xffa", `\u200d`,
	} {
		for _, printed := range []string{PrintableKey(key), WithPrintableKeys(fmt.Sprintf("%q", key))} {
			read, err := exec.CommandContext(t.Context(), bash, "-c", "printf '[%s]' "+printed).Output()
			if err != nil || string(read) != "["+key+"]" {
				t.Errorf("%q is printed as %s, and read as %q: %v", key, printed, read, err)
			}
			if strings.ContainsAny(printed, "\u202e\u00a0\u200b") {
				t.Errorf("%q is printed with a character that cannot be seen", key)
			}
		}
	}
}
