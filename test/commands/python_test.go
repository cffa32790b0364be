package commands

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// buyer is one run of the example.
type buyer struct {
	t      *testing.T
	typing io.Writer
	screen *bufio.Scanner
	// told has what any buyer was told of each order.
	told map[string]placed
}

type placed struct {
	Status string
	No     int64
}

func startBuyer(t *testing.T, c *harness.Cluster, region string, told map[string]placed) buyer {
	example := exec.CommandContext(t.Context(), "python3", "../../examples/ordering/order.py",
		"--cluster", c.LayoutPath(), "--tenant", "cafe", "--region", region)
	example.Stderr = os.Stderr
	typing, err := example.StdinPipe()
	c.Must(err)
	output, err := example.StdoutPipe()
	c.Must(err)
	c.Must(example.Start())
	t.Cleanup(func() { _ = example.Wait() }) // It has been killed.
	return buyer{t, typing, bufio.NewScanner(output), told}
}

func (b buyer) types(times int, line string) { fmt.Fprint(b.typing, strings.Repeat(line+"\n", times)) }

var orderNamed = regexp.MustCompile(`^(Placed|Cancelled) (\w+)(?: as number (\d+))?`)

// sees returns the order that the last answer names, if any.
func (b buyer) sees(times int, wanted string) (order string) {
	b.t.Helper()
	for range times {
		if !b.screen.Scan() || !strings.Contains(b.screen.Text(), wanted) {
			b.t.Fatalf("the buyer saw %q, want %q", b.screen.Text(), wanted)
		}
		if named := orderNamed.FindStringSubmatch(b.screen.Text()); named != nil {
			order = named[2]
			number, _ := strconv.ParseInt(named[3], 10, 64) // A cancellation shows none.
			status := map[string]string{"Placed": "open", "Cancelled": "cancelled"}[named[1]]
			b.told[order] = placed{status, cmp.Or(number, b.told[order].No)}
		}
	}
	return order
}

func (b buyer) asks(line, wanted string) (order string) {
	b.t.Helper()
	b.types(1, line)
	return b.sees(1, wanted)
}

const delivered = 1000

func TestThePythonExampleKeepsItsStockThroughAFailover(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("it needs python3")
	}
	c, told := harness.Start(t, local.Options{}), map[string]placed{}
	east, west := startBuyer(t, c, "east", told), startBuyer(t, c, "west", told)
	east.asks(fmt.Sprint("stock oysters ", delivered), "There are 1000 oysters.")
	west.asks(fmt.Sprint("stock lemons ", delivered), "There are 1000 lemons.")
	east.asks("cart ann oysters=3 lemons=2", "kept for 30 minutes")
	early := west.asks("checkout ann", "as number 1, which leaves 997 oysters, 998 lemons.")
	east.asks("checkout ann", "not_found")
	west.asks("order oysters=998 lemons=1 clams=1", "Too few oysters, clams.")
	checkWarehouse := startWarehouse(t, c)
	bothOrder := func() {
		east.types(10, "order oysters=2 lemons=1")
		west.types(10, "order lemons=3 oysters=1")
		east.sees(10, "Placed")
		west.sees(10, "Placed")
	}
	bothOrder()
	homeport(t, c, "commit", "cafe", `{"ops": [{"check": "stock:lemons"}]}`, "--both") // so West has all of that

	c.Must(c.Cut())
	east.types(40, "order oysters=5 lemons=1")
	east.asks("cancel "+east.sees(40, "Placed"), "Cancelled")
	east.asks("cancel "+early, "Cancelled")
	east.asks("cancel "+early, "precondition_failed")
	const stranded = 42
	c.Must(c.Kill("east"))
	bothOrder()
	west.asks("stock crème/limes 0", "There are 0 crème/limes.") // A new item takes a safe write.

	c.Must(c.Heal())
	c.Must(c.Start("east"))
	awaitOpenItems(t, c, stranded)
	west.types(20, "order oysters=1")
	homeport(t, c, "stranded", "replay", "--all", "--yes")
	west.sees(20, "Placed")
	awaitOpenItems(t, c, 0)
	harness.Eventually(t, "the failback", func() error {
		_, err := harness.Run(t, "failback", "--to", "east", "--cluster", c.LayoutPath())
		return err
	})
	bothOrder()
	for _, region := range []pb.Region{pb.East, pb.West} {
		checkTheBooks(t, c, region, told)
	}
	checkWarehouse()
}

func awaitOpenItems(t *testing.T, c *harness.Cluster, want int) {
	harness.Eventually(t, fmt.Sprint("both ledgers are complete, with ", want, " open items"), func() error {
		for _, node := range []string{"east-0", "west-0"} {
			var status struct {
				Open     int  `json:"stranded_open"`
				Complete bool `json:"stranded_complete"`
			}
			answer := c.Do(node, "GET", "/v1/status", "")
			if answer.JSON(&status) != nil || !status.Complete || status.Open != want {
				return fmt.Errorf("%s says %+v", node, status)
			}
		}
		return nil
	})
}

// checkTheBooks requires just the orders that buyers were told of, each with a number of its own, and all goods
// to be in stock or in an open order.
func checkTheBooks(t *testing.T, c *harness.Cluster, region pb.Region, told map[string]placed) {
	orders, goods, numbered := map[string]placed{}, map[string]int{}, map[int64]string{}
	for record, err := range c.Client().In(region).Snapshot(t.Context(), "cafe", "", client.Latest()) {
		c.Must(err)
		var document struct {
			placed
			N     int
			Lines map[string]int
		}
		c.Must(json.Unmarshal(record.Value, &document))
		kind, name, _ := strings.Cut(record.Key, ":")
		if kind == "stock" {
			goods[name] += document.N
			continue
		}
		if other, taken := numbered[document.No]; taken {
			t.Errorf("the orders %s and %s both have the number %d", other, name, document.No)
		}
		orders[name], numbered[document.No] = document.placed, name
		for item, count := range document.Lines {
			if document.Status == "open" {
				goods[item] += count
			}
		}
	}
	if !maps.Equal(orders, told) {
		t.Errorf("%s has the orders %v, and the buyers were told of %v", region.Name(), orders, told)
	}
	if !maps.Equal(goods, map[string]int{"oysters": delivered, "lemons": delivered, "crème/limes": 0}) {
		t.Errorf("in %s the stock and the open orders add up to %v", region.Name(), goods)
	}
}
