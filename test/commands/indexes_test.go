package commands

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestIndexesAreBuiltForAllTenantsAndComeBackFromABackup(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, local.Options{}), t.TempDir()
	var lines strings.Builder
	for _, tenant := range []string{"east", "west"} {
		fmt.Fprintf(&lines, `{"tenant": %q, "home": %[1]q, "indexes": {"by-no": {"fields": ["/no"], "unique": true}}}`+"\n", tenant)
		for i := range 3000 {
			fmt.Fprintf(&lines, `{"tenant": %q, "key": "order:%d", "value": {"no": %[2]d, "lot": %d}}`+"\n", tenant, i, i%1000)
		}
	}
	orders, backup := filepath.Join(dir, "orders"), filepath.Join(dir, "backup")
	c.Must(os.WriteFile(orders, []byte(lines.String()), 0o600))
	homeport(t, c, "import", orders)
	homeport(t, c, "index", "create", "--all-tenants", "by-lot", "--prefix", "order:", "--field", "/lot", "--field", "/no")
	said, err := harness.Run(t, "index", "create", "west", "one-each", "--field", "/lot", "--unique", "--cluster", c.LayoutPath())
	if err == nil || !strings.Contains(said, "have the same values") {
		t.Errorf("an index that is not unique: %v\n%s", err, said)
	}

	homeport(t, c, "index", "create", "west", "carts", "--prefix", "cart:", "--field", "/until", "--expire")
	homeport(t, c, "backup", backup)
	homeport(t, c, "index", "delete", "--all-tenants", "by-lot")
	homeport(t, c, "restore", backup, "--tenant", "west", "--as", "copy", "--yes")
	if listed := string(homeport(t, c, "index", "list", "copy")); strings.Count(listed, "ready") != 3 || strings.Contains(listed, "one-each") {
		t.Errorf("the copy has the indexes\n%s", listed)
	}
	if copied, err := c.Client().Tenant(t.Context(), "copy"); !copied.Index("carts").GetExpire() {
		t.Errorf("the copy's carts do not expire: %v, %v", copied, err)
	}
	listed := homeport(t, c, "list", "copy", "--index", "by-lot", "--eq", "[7]", "--start", "1000", "--latest", "--json")
	if strings.Count(string(listed), `"order:`) != 2 {
		t.Errorf("the list is %s", listed)
	}
	var keys []string
	query := client.Query{Eq: []any{7}, End: 2007, Reverse: true, PageSize: 1, Snapshot: true}
	for record, err := range c.Client().Query(t.Context(), "copy", "by-lot", query, client.Latest()) {
		c.Must(err)
		keys = append(keys, record.Key)
	}
	if fmt.Sprint(keys) != "[order:1007 order:7]" {
		t.Errorf("the query gave %v", keys)
	}
}
