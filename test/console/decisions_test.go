package console

import (
	"errors"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// beginWithAnOrder starts a cluster in which both regions have acme's order-1.
func beginWithAnOrder(t *testing.T) *story {
	s := begin(t, local.Options{})
	s.put("east-0", "acme", `{"home": "east"}`)
	s.put("west-0", "acme/records/order-1", `"new"`)
	s.holds("west-0", "acme/records/order-1", `"new"`)
	return s
}

// strand has acme's owner acknowledge a put in a cut, die, be taken over and come back.
func (s *story) strand(owner, survivor, key, document string) {
	s.cluster.Must(s.cluster.Cut())
	s.put(owner+"-0", "acme/records/"+key, document)
	s.cluster.Must(s.cluster.Kill(owner))
	s.put(survivor+"-0", "acme/records/after-"+owner, "0")
	s.cluster.Must(s.cluster.Heal())
	s.cluster.Must(s.cluster.Start(owner))
	for _, region := range []string{survivor, owner} {
		s.answers(region+"-0", "/v1/status", `"state":"serving"`)
		s.answers(region+"-0", "/v1/status", `"stranded_complete":true`)
		s.answers(region+"-0", "/v1/stranded?state=open", `"value":`+document)
	}
}

func (s *story) answers(node, path, text string) {
	harness.Eventually(s, path+" has "+text, func() error {
		if answer := s.cluster.Do(node, "GET", path, ""); !strings.Contains(answer.Body, text) {
			return errors.New(answer.Body)
		}
		return nil
	})
}

func TestDiscardAllLeavesAWriteThatArrivesWhileItAsks(t *testing.T) {
	s := beginWithAnOrder(t)
	s.strand("east", "west", "order-1", `"unwanted"`)
	s.signIn("east-0")
	s.click(".masthead", "Ledger")
	s.see(".stranded-group", "unwanted")
	s.click(".stranded-group", "Discard all")
	s.see("dialog", "This is 1 write.")

	s.strand("west", "east", "order-2", `"paid"`)
	s.click("dialog", "To go on")
	s.press("discard all")
	s.click("dialog", "Discard all")
	s.see("dialog", "Done", "1 write discarded")
	s.answers("east-0", "/v1/stranded?state=discarded", `"unwanted"`)
	s.answers("east-0", "/v1/stranded?state=open", `"paid"`)

	// In a cut, a discard is saved but not confirmed.
	s.click("dialog", "Close")
	s.click("main", "Refresh")
	s.see(".stranded", "paid")
	s.cluster.Must(s.cluster.Cut())
	s.see(".notice", "“Current” may be old", "The overview shows why")
	s.click(".stranded", "Discard")
	s.click("dialog", "Discard")
	s.see(".stranded", "west has not confirmed it", "Repeat the discard")
	s.seeNo(".stranded", "Open", "Replay")
}

func TestAForcedReplayOverwritesNoDocumentThatWasNotShown(t *testing.T) {
	s := beginWithAnOrder(t)
	s.strand("east", "west", "order-1", "null")
	s.put("west-0", "acme/records/order-1", `"draft"`)
	s.answers("west-0", "/v1/stranded", `"draft"`)
	s.signIn("west-0")
	s.click(".masthead", "Ledger")
	s.see(".stranded", `"new" null "draft"`)
	s.until("a put of null is not called a delete", `() => document.body.innerText.includes('Deleted') ? document.body.innerText : ''`)

	s.put("west-0", "acme/records/order-1", `"paid"`)
	s.answers("west-0", "/v1/stranded", `"paid"`)
	s.click(".stranded", "Replay anyway")
	s.click("dialog", "Overwrite")
	s.see(".stranded", "has changed since the item was read", `"paid"`)
	s.holds("west-0", "acme/records/order-1", `"paid"`)

	s.click(".stranded", "Replay anyway")
	s.click("dialog", "Overwrite")
	s.holds("west-0", "acme/records/order-1", "null")
}
