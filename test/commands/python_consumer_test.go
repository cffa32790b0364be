package commands

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// startWarehouse runs the example's consumer, which begins in East. The function that it returns kills that, has
// another go on from its database in West, and requires a copy of the store in which nothing was announced twice.
func startWarehouse(t *testing.T, c *harness.Cluster) (check func()) {
	database := filepath.Join(t.TempDir(), "warehouse.db")
	consumer := func(flags ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "python3", "-B", "../../examples/ordering/consumer.py",
			"--cluster", c.LayoutPath(), "--tenant", "cafe", "--database", database)
		command.Args, command.Stderr = append(command.Args, flags...), os.Stderr
		return command
	}
	first := consumer()
	output, err := first.StdoutPipe()
	c.Must(err)
	c.Must(first.Start())
	t.Cleanup(func() { _ = first.Wait() }) // It has been killed.
	screen := bufio.NewScanner(output)
	if !screen.Scan() || screen.Text() != "cafe reset" {
		t.Fatalf("the consumer began with %q", screen.Text())
	}
	return func() {
		awaitEveryReplica(t, c)
		c.Must(first.Process.Kill())
		lines := []string{screen.Text()}
		for screen.Scan() {
			lines = append(lines, screen.Text())
		}
		rest, err := consumer("--region", "west", "--once").Output()
		c.Must(err)
		lines = append(lines, strings.Split(string(bytes.TrimSpace(rest)), "\n")...)
		announced := map[string]bool{}
		for _, line := range lines {
			if announced[line] { // as a stranded order would be, and again at its replay
				t.Errorf("the consumer said twice: %s", line)
			}
			announced[line] = true
		}
		checkCopy(t, c, []byte(lines[len(lines)-1]))
		checkCopy(t, c, copyByTheCommand(t, c))
	}
}

// awaitEveryReplica is needed because a feed has caught up with the replica that answered.
func awaitEveryReplica(t *testing.T, c *harness.Cluster) {
	last, err := c.Client().Commit(t.Context(), "cafe", []*pb.Op{{Key: "stock:lemons", Check: true}})
	c.Must(err)
	for _, node := range []string{"east-0", "east-1", "east-2", "west-0", "west-1", "west-2"} {
		harness.Eventually(t, node+" has the last write", func() error {
			return c.Do(node, "GET", "/v1/tenants/cafe/records/stock:lemons", "", "Homeport-After", last.Token).OK()
		})
	}
}

// copyByTheCommand applies what `homeport changes` prints, and returns that as the example does.
func copyByTheCommand(t *testing.T, c *harness.Cluster) []byte {
	records := map[string]json.RawMessage{}
	for line := range bytes.Lines(homeport(t, c, "changes", "--tenant", "cafe", "--json")) {
		var item struct {
			Ops []struct {
				Put   string
				Value json.RawMessage
			}
		}
		c.Must(json.Unmarshal(line, &item))
		for _, op := range item.Ops {
			records["cafe/"+op.Put] = op.Value
		}
	}
	copied, err := json.Marshal(records)
	c.Must(err)
	return copied
}

func checkCopy(t *testing.T, c *harness.Cluster, printed []byte) {
	var copied map[string]any
	c.Must(json.Unmarshal(printed, &copied))
	stored := map[string]any{}
	for record, err := range c.Client().Records(t.Context(), "cafe", "") {
		c.Must(err)
		var document any
		c.Must(json.Unmarshal(record.Value, &document))
		stored["cafe/"+record.Key] = document
	}
	if !reflect.DeepEqual(copied, stored) {
		t.Errorf("the consumer has %v, and the store %v", copied, stored)
	}
}
