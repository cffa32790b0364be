package clients

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/test/harness"
)

// fill gives each app's tenant more records than a page holds, in both regions.
func fill(c *harness.Cluster, as apps) {
	ops := make([]string, 1000)
	for i := range ops {
		ops[i] = fmt.Sprintf(`{"put": "item-%d", "value": 0}`, i)
	}
	commit := `{"ops": [` + strings.Join(ops, ",") + `]}`
	for _, a := range as {
		c.Must(c.Do("east-0", "POST", "/v1/tenants/"+a.name+"/commits", commit, "Homeport-Durability", "both").OK())
	}
}

func TestAFailoverIsReportedOnceAndOnlyToThoseWhoseWritesItUndid(t *testing.T) {
	c, bystanders := start(t, local.Options{Nodes: 1})
	fill(c, bystanders)
	writers := launch(t, languages, c.LayoutPath())
	listers := launch(t, languages, c.LayoutPath())
	c.Must(c.Cut())

	// A restart begins a new span, so neither of these tokens stands for the other.
	writers.succeed(put("before", "1"))
	c.Must(c.Kill("east"))
	c.Must(c.Start("east"))
	writers.succeed(put("after", "1"))
	listers.succeed(put("own", "1"), order{Do: "begin"})
	bystanders.succeed(order{Do: "begin"})
	c.Must(c.Kill("east"))
	launch(t, languages, c.LayoutPath()).succeed(put("later", "1"))

	writers.fail(get("count"), "stranded")
	listers.fail(order{Do: "finish"}, "stranded")
	bystanders.fail(order{Do: "finish"}, "trimmed")
	for _, session := range []apps{writers, listers, bystanders} {
		session.receive(get("count"), `{"n": 0}`)
	}
}

func TestASessionThatFitsACookieIsNotCompressed(t *testing.T) {
	rows := make([]string, 40)
	for i := range rows {
		rows[i] = fmt.Sprintf(`["shop-%d",1,1,"fe9be54e14e24a1d","Af6b5U4T4kodAwKpOKtrPtYW7ITS5a4"]`, i)
	}
	cookie := base64.RawURLEncoding.EncodeToString([]byte("[" + strings.Join(rows, ",") + "]"))
	play(t, nil, func(a apps, _ *stage) {
		a.succeed(order{Do: "import", Value: cookie})
		a.receive(order{Do: "export"}, fmt.Sprintf("%q", cookie))
	})
}

func TestASessionOfAHundredTenantsFitsACookie(t *testing.T) {
	c, east := start(t, local.Options{Nodes: 1})
	writers := east[1:]
	heirs := launch(t, overHTTP, c.LayoutPath())
	for i := range 100 {
		for _, a := range writers {
			a.name = fmt.Sprint("shop-", i)
		}
		c.Must(c.Do("east-0", "PUT", "/v1/tenants/"+writers[0].name, `{"home": "east"}`).OK())
		writers.succeed(put("k", "1"))
	}
	for i, a := range writers {
		cookie := a.do(order{Do: "export"}).Value
		if size := len(fmt.Sprint(cookie)); size > 4000 {
			t.Errorf("%s exports %d bytes", overHTTP[i].name, size)
		}
		// It passes through another language, and back.
		heir := heirs[(i+1)%len(heirs)]
		apps{heir}.succeed(order{Do: "import", Value: cookie})
		apps{a}.succeed(order{Do: "import", Value: heir.do(order{Do: "export"}).Value})
		apps{a}.receive(order{Do: "export"}, fmt.Sprintf("%q", cookie))
	}
}
