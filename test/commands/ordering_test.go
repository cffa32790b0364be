package commands

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestKeysAndNumbersGoThroughAnImportABackupAndARestore(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, local.Options{}), t.TempDir()
	file := func(name, text string) string {
		c.Must(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
		return filepath.Join(dir, name)
	}
	good := `{"tenant": "shop", "home": "east"}
{"tenant": "shop", "key": 17, "value": 1}
{"tenant": "shop", "key": "say \"hi\" \\ \u202e🍋", "value": 2}
`
	bad := good + `{"tenant": "shop", "key": 1.5, "value": 1}
{"tenant": "shop", "key": "fine", "value": 1}
{"tenant": "shop", "key": "a\tb", "value": 1}
{"tenant": "nobody", "key": "a", "value": 1}
not JSON
`
	said, err := harness.Run(t, "import", "--dry-run", file("bad", bad), "--cluster", c.LayoutPath())
	for _, want := range []string{"line 4: ", "line 6: ", "line 7: ", "line 8: ", "4 lines would be refused"} {
		if err == nil || !strings.Contains(said, want) {
			t.Errorf("the dry run lacks %q: %v\n%s", want, err, said)
		}
	}
	homeport(t, c, "import", "--dry-run", file("good", good))
	if tenants := homeport(t, c, "export"); len(tenants) > 0 {
		t.Fatalf("the dry runs wrote %s", tenants)
	}

	var lines strings.Builder
	for i := range 3000 { // More than one page of a snapshot.
		fmt.Fprintf(&lines, `{"tenant":"shop","key":"注%c","value":"%s"}`+"\n", '一'+i, strings.Repeat("x", 2000))
	}
	homeport(t, c, "import", file("all", good+lines.String()))
	if listed := homeport(t, c, "list", "shop", "--end", "注", "--latest", "--snapshot"); !bytes.Contains(listed, []byte(`$'say "hi" \\ \xe2\x80\xae🍋'`)) {
		t.Errorf("the list is %s", listed)
	}
	next := func(tenant string) int {
		number, err := strconv.Atoi(strings.TrimSpace(string(homeport(t, c, "next", tenant, "order-no"))))
		c.Must(err)
		return number
	}
	next("shop")
	backup := filepath.Join(dir, "backup")
	homeport(t, c, "backup", backup)
	given := next("shop")

	homeport(t, c, "restore", backup, "--yes")
	if number := next("shop"); number != given+1 {
		t.Errorf("after a restore in place, %d followed %d", number, given)
	}
	copyShop := func() { homeport(t, c, "restore", backup, "--tenant", "shop", "--as", "copy", "--yes") }
	copyShop()
	first := next("copy")
	copyShop()
	if second := next("copy"); first <= given+1 || second != first+1 {
		t.Errorf("%d was given, and the copy gave %d and then %d", given+1, first, second)
	}
	records := func(tenant string) string {
		_, rest, _ := strings.Cut(string(homeport(t, c, "export", tenant)), "\n")
		return strings.ReplaceAll(rest, `"tenant":"`+tenant+`"`, "")
	}
	if was, is := records("shop"), records("copy"); was != is || strings.Count(is, "\n") != 3002 || !strings.Contains(is, `"key":"17"`) {
		t.Errorf("the copy has %d bytes, and the tenant %d", len(is), len(was))
	}

	// A takeover could strand the write that passes the backup's numbers (bug 1762).
	homeport(t, c, "tenant", "create", "empty", "--home", "east")
	c.Must(c.Cut())
	said, err = harness.Run(t, "restore", backup, "--tenant", "shop", "--as", "empty", "--yes", "--cluster", c.LayoutPath())
	if err == nil || !strings.Contains(said, "its sequences could not be restored") {
		t.Errorf("a restore in a cut ended with %v: %s", err, said)
	}
}
