package commands

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

func TestThePythonExampleCarriesABuyerThroughAFailover(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("it needs python3")
	}
	c := harness.Start(t, local.Options{})
	buyer := exec.CommandContext(t.Context(), "python3", "../../examples/ordering/order.py", "--cluster", c.LayoutPath(), "--tenant", "cafe", "--order", "o")
	buyer.Stderr = os.Stderr
	typing, err := buyer.StdinPipe()
	c.Must(err)
	output, err := buyer.StdoutPipe()
	c.Must(err)
	c.Must(buyer.Start())
	screen := bufio.NewScanner(output)
	add := func(item, wanted string) {
		t.Helper()
		fmt.Fprintln(typing, item)
		var shown string
		for !strings.Contains(shown, "The order has") && screen.Scan() {
			shown += screen.Text() + "\n"
		}
		if !strings.HasSuffix(shown, wanted) {
			t.Fatalf("the buyer saw\n%s\nwant\n%s", shown, wanted)
		}
	}

	add("oysters", "Saved oysters in east, epoch 1.\nThe order has: oysters\n")
	homeport(t, c, "put", "cafe", "marker", "{}", "--both") // so West has the oysters
	c.Must(c.Cut())
	add("mussels", "The order has: oysters, mussels\n")
	add("clams", "The order has: oysters, mussels, clams\n")
	c.Must(c.Kill("east"))
	add("lemons", `A failover cut off your last changes; making them again.
Saved mussels in west, epoch 2.
Saved clams in west, epoch 2.
Saved lemons in west, epoch 2.
The order has: oysters, mussels, clams, lemons
`)
	homeport(t, c, "put", "cafe", "o", `{"lines": []}`, "--region", "west")
	harness.Eventually(t, "every node of West shows that somebody else has emptied the order", func() error {
		for _, node := range []string{"west-0", "west-1", "west-2"} {
			if read := c.Do(node, "GET", "/v1/tenants/cafe/records/o", ""); read.Body != `{"lines": []}` {
				return fmt.Errorf("%s has %v", node, read)
			}
		}
		return nil
	})
	add("tea", "Saved tea in west, epoch 2.\nThe order has: tea\n")
	typing.Close()
	c.Must(buyer.Wait())

	c.Must(c.Heal())
	c.Must(c.Start("east"))
	harness.Eventually(t, "the ledger matches both stranded writes with their retries", func() error {
		if ledger := string(homeport(t, c, "stranded", "list", "--state", "any", "--region", "west")); strings.Count(ledger, " superseded ") != 2 || strings.Contains(ledger, " open ") {
			return fmt.Errorf("it has\n%s", ledger)
		}
		return nil
	})
}

func TestThePythonExampleDoesNotTrustADeposedRegion(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("it needs python3")
	}
	if output, err := exec.CommandContext(t.Context(), "python3", "-B", "../../examples/ordering/order_test.py").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
