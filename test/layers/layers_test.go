// Package layers holds the tree to its design: imports run one way, and the core is deterministic.
package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// A package may import the rows below its own, and those of its subfolders that are in no row. Tests are exempt.
var rows = [][]string{
	{"cmd"},
	{"cli"},
	{"cli/data", "cli/ledger", "cli/backup", "cli/recovery", "cli/admin", "cli/serve", "cli/lab"},
	{"cli/session"},
	{"bench", "operate/archive", "operate/reconcile", "operate/verify"},
	{"test/history", "operate/snapshot", "operate/recovery"},
	{"local", "node", "gateway"},
	{"node/api"},
	{"node/api/conn"},
	{"node/api/rest", "node/api/lean", "node/api/gate", "node/api/tracing"},
	{"verdict", "node/api/validate", "node/api/plain", "node/console", "client", "clusterfile", "machine/process", "machine/sim"},
	{"node/auth", "certs", "system/clock", "system/memory", "system/direct", "system/pace", "system/pagecache", "core"},
	{"core/frontdoor/router"},
	{"core/frontdoor/feed", "core/frontdoor/status"},
	{"core/frontdoor/router/routerpb"},
	{"core/shard/mirror"},
	{"core/region/failover", "core/region/witness"},
	{"core/shard"},
	{"core/shard/reads"},
	{"core/shard/apply"},
	{"core/shard/rules"},
	{"core/shard/cache"},
	{"core/shard/salvage", "core/shard/rebuild"},
	{"core/shard/ledger", "core/shard/numbering"},
	{"core/shard/keyspace"},
	{"core/shard/schema", "core/shard/shardpb"},
	{"core/region/lease"},
	{"core/region/directory"},
	{"core/raft/replica"},
	{"core/raft/replica/repair"},
	{"core/raft/wal", "core/raft/replica/peers"},
	{"core/raft/replica/replicapb", "core/raft/replica/succession", "core/raft/replica/folder"},
	{"core/storage/compression", "core/call", "core/raft/admission"},
	{"core/frontdoor/quota"},
	{"index"},
	{"core/generation", "core/rota", "core/health", "edit", "alarm/cause"},
	{"core/shard/ownership", "core/storage", "core/region/placement", "machine", "codec", "frames", "limits", "system/shm", "system/threads"},
	{"alarm", "core/storage/engine", "proto", "rawjson", "system/userfile", "system/logqueue", "system/usage", "system/quiet", "system/poll"},
	{"core/storage/durable", "system/osfs", "system/cgroup", "system/cores", "system/aio"},
	{"vfs", "release", "selfcheck", "system/cpucache"},
}

// inCore reports whether a part runs on a machine.Machine and knows no other world, so that a
// simulated run can be replayed.
func inCore(part string) bool {
	return part == "core" || strings.HasPrefix(part, "core/") || part == "machine" || part == "codec" || part == "vfs"
}

var (
	bannedImports = []string{"math/rand", "math/rand/v2", "crypto/rand", "hash/maphash", "net/http", "os/exec"}
	bannedCalls   = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTimer", "time.NewTicker",
		"context.WithTimeout", "context.WithDeadline", "net.Dial", "net.Listen", "os.Open", "os.Create", "os.ReadFile", "os.WriteFile",
	}
)

const module = "tidewell.dev/homeport/"

// part names the row's entry that a folder belongs to: the nearest on the way up.
func part(folder string) string {
	folder = strings.TrimPrefix(folder, "internal/")
	for row(folder) < 0 && strings.Contains(folder, "/") {
		folder = path.Dir(folder)
	}
	return folder
}

func row(part string) int {
	return slices.IndexFunc(rows, func(parts []string) bool { return slices.Contains(parts, part) })
}

// sources calls visit with each file of the product that was written by hand.
func sources(t *testing.T, visit func(part string, file *ast.File, at func(ast.Node) token.Position)) {
	files := token.NewFileSet()
	for _, top := range []string{"client", "cmd", "internal", "proto", "test/history"} {
		err := filepath.WalkDir(path.Join("../..", top), func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".pb.go") {
				return err
			}
			file, err := parser.ParseFile(files, name, nil, parser.SkipObjectResolution)
			if err == nil {
				visit(part(strings.TrimPrefix(name, "../../")), file, func(n ast.Node) token.Position { return files.Position(n.Pos()) })
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func imported(spec *ast.ImportSpec) string {
	name, _ := strconv.Unquote(spec.Path.Value)
	return name
}

func TestImportsRunDownward(t *testing.T) {
	sources(t, func(importer string, file *ast.File, at func(ast.Node) token.Position) {
		if row(importer) < 0 {
			t.Errorf("%v: %s is in no row", at(file), importer)
		}
		for _, spec := range file.Imports {
			folder, ours := strings.CutPrefix(imported(spec), module)
			if target := part(folder); ours && target != importer && row(target) <= row(importer) {
				t.Errorf("%v: %s imports %s, which is not below it", at(spec), importer, target)
			}
		}
	})
}

func TestTheCoreIsDeterministic(t *testing.T) {
	sources(t, func(part string, file *ast.File, at func(ast.Node) token.Position) {
		if !inCore(part) {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%v: the core starts no goroutine; use Machine.Go", at(node))
			case *ast.ImportSpec:
				if slices.Contains(bannedImports, imported(node)) {
					t.Errorf("%v: the core may not import %s", at(node), imported(node))
				}
			case *ast.SelectorExpr:
				if owner, ok := node.X.(*ast.Ident); ok && slices.Contains(bannedCalls, owner.Name+"."+node.Sel.Name) {
					t.Errorf("%v: the core may not use %s.%s; ask its Machine", at(node), owner.Name, node.Sel.Name)
				}
			}
			return true
		})
	})
}

// The checker's verdict means something only if it cannot share a mistake with the server.
func TestTheCheckerSharesNoLogicWithTheServer(t *testing.T) {
	sources(t, func(importer string, file *ast.File, at func(ast.Node) token.Position) {
		for _, spec := range file.Imports {
			if folder, ours := strings.CutPrefix(imported(spec), module); ours && importer == "test/history" && inCore(part(folder)) {
				t.Errorf("%v: the checker imports %s", at(spec), folder)
			}
		}
	})
}

// describeTheBinary are the files that say or record which levels this binary knows.
var describeTheBinary = []string{
	"cli/admin/version.go", "core/raft/replica/folder/folder.go", "core/region/directory/service.go", "core/shard/shard.go",
	"machine/process/handshake.go", "node/api/build_info.go", "node/api/exchange_parcel.go",
}

// A gate that asks for the newest level closes again as soon as a release adds one.
func TestNoFeatureIsGatedByTheNewestLevel(t *testing.T) {
	sources(t, func(_ string, file *ast.File, at func(ast.Node) token.Position) {
		if slices.Contains(describeTheBinary, strings.TrimPrefix(at(file).Filename, "../../internal/")) {
			return
		}
		ast.Inspect(file, func(node ast.Node) bool {
			name, ok := node.(*ast.SelectorExpr)
			if ok && slices.Contains([]string{"release.Newest", "release.Previous"}, types.ExprString(name)) {
				t.Errorf("%v: %s changes with each release; ask for the feature's own level", at(node), types.ExprString(name))
			}
			return true
		})
	})
}
