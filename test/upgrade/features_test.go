package upgrade

import (
	"net/url"

	"tidewell.dev/homeport/internal/release"
)

// featured is a tenant that has what only the level release.Rolling and later ones can store.
const featured = "/v1/tenants/featured"

func (s *site) useFeatures() {
	if s.founder.Level < release.Rolling {
		return
	}
	s.insist("east-0", "PUT", featured, `{"home": "west"}`)
	s.insist("east-0", "PUT", featured+"/indexes/by-no", `{"fields": ["/name"]}`)
	s.insist("east-0", "DELETE", featured+"/indexes/by-no", "")
	s.insist("east-0", "PUT", featured+"/indexes/by-no", `{"fields": ["/no"], "unique": true}`)
	s.insist("east-0", "PUT", featured+"/indexes/carts", `{"fields": ["/until"], "expire": true}`)
	const order = `{"ops": [{"put": "ann@example.com", "value": {"until": 9000000000}},
		{"next": "no", "into": "ann@example.com", "path": "/no"}]}`
	s.insist("east-0", "POST", featured+"/commits", order, "Idempotency-Key", "first", "Homeport-Durability", "safe")
	s.lastNumber = 1
}

// expectFeatures demands that the index still finds its record and keeps it unique, and that the numbers go on.
func (s *site) expectFeatures(node string) {
	if s.founder.Level < release.Rolling {
		return
	}
	found := s.list(node, featured+"/indexes/by-no/records?latest=true&eq="+url.QueryEscape("[1]"))
	if len(found) != 1 || found[0]["key"] != "ann@example.com" || len(s.list(node, featured+"/indexes")) != 2 {
		s.t.Errorf("%s finds %v in %v", node, found, s.list(node, featured+"/indexes"))
	}
	var taken struct{ Results []struct{ Value uint64 } }
	s.Must(s.insist(node, "POST", featured+"/commits", `{"ops": [{"next": "no"}]}`, "Homeport-Durability", "safe").JSON(&taken))
	if taken.Results[0].Value <= s.lastNumber {
		s.t.Errorf("%s gives the number %d after %d", node, taken.Results[0].Value, s.lastNumber)
	}
	s.lastNumber = taken.Results[0].Value
	if answer := s.Do(node, "PUT", featured+"/records/twin", `{"no": 1}`); answer.Code() != "precondition_failed" {
		s.t.Errorf("%s answers a second record of one number with %+v", node, answer)
	}
}
