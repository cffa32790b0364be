package console

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/alarm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestUsersTextIsShownExactly(t *testing.T) {
	withMocks(t, map[string]func(*mock){
		"keys":            showsKeysThatCanBeCopied,
		"long values":     cutsNoCharacter,
		"a tenant's name": givesATenantNoCapital,
	})
}

const family = "👨\u200d👩\u200d👧"

func showsKeysThatCanBeCopied(m *mock) {
	keys := []string{
		"u west holder", "a`b`c east", `q"u\u0041`, " a  b ", family + " ❤\ufe0f", "می\u200cخواهم", "x\u202ey\u00a0z",
	}
	var items []*pb.StrandedWrite
	for i, key := range keys {
		item := contested(uint64(i+1), change(key, "1", "2", "3"))
		item.ForceRefusal = fmt.Sprintf("record %q does not exist", key)
		items = append(items, item)
	}
	items[0].ForceRefusal, items[0].Conflict = "", 0
	refusal := pb.StrandedConflict_STRANDED_CONFLICT_WRITTEN.Explain(keys[0])
	m.handle("POST /v1/stranded/id1/replay", refusing(http.StatusConflict, "conflict", "", refusal))
	m.visitLedger(items...)
	m.click(card(1), "Replay")
	for i, key := range keys {
		m.until(fmt.Sprintf("%q is copied from the refusal and from the table", key), `(card, want) => {
			const copied = [...document.querySelectorAll(card + ' .key')].map(key => {
				getSelection().selectAllChildren(key);
				const clipboardData = new DataTransfer();
				key.dispatchEvent(new ClipboardEvent('copy', { bubbles: true, clipboardData }));
				return clipboardData.getData('text/plain');
			});
			return copied.length === 2 && copied.every(each => each === want) ? '' : JSON.stringify(copied);
		}`, card(i+1), key)
	}
	m.until("only what cannot be seen is labelled", `want => {
		const marks = [...document.querySelectorAll('th .invisible')];
		const labels = marks.map(each => getComputedStyle(each, '::before').content).join(' ');
		return labels === want ? '' : 'the labels are ' + labels;
	}`, `"U+200C" "U+202E" "U+00A0"`)
}

func cutsNoCharacter(m *mock) {
	long := strings.Repeat(family, 30)
	m.visitLedger(contested(1, change("note", `"`+long+"😀"+long+`"`, `"`+long+"😁"+long+`"`, "3")))
	m.see(".stranded-change", family+"…"+family, family+"😁"+family)
	m.until("every character is whole", `family => {
		const rest = document.querySelector('.stranded-change').textContent.replaceAll(family, '');
		return rest === '"…😁…' ? '' : 'beside the whole ones there is ' + JSON.stringify(rest);
	}`, family)
}

func givesATenantNoCapital(m *mock) {
	status := serving(east)
	status.Alarms = []string{alarm.TenantsInTransit.Sayf("2 tenants may have no writer: acme, west. Mend the link")}
	m.answer(nearStatus, status)
	m.visit("overview")
	m.see(".concerns li", "acme, west.")
}
