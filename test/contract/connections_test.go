package contract

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// TestSlowClients takes as long as the time that a client is given.
func TestSlowClients(test *testing.T) {
	test.Parallel()
	t := trial{T: test, cluster: harness.Start(test, local.Options{Shards: shards}), tenant: "slow"}
	t.create("east")
	node := t.cluster.Node("east-0")
	web := strings.TrimPrefix(node.HTTP, "http://")
	put := "PUT /v1/tenants/slow/records/k HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer " + t.cluster.Token + "\r\n"
	open := func(address, sent string) net.Conn {
		conn, err := net.Dial("tcp", address)
		t.cluster.Must(err)
		t.Cleanup(func() { conn.Close() })
		t.cluster.Must(conn.SetDeadline(time.Now().Add(harness.Timeout)))
		_, err = io.WriteString(conn, sent)
		t.cluster.Must(err)
		return conn
	}
	var slow []net.Conn
	for range 50 {
		// What has come of the body is a whole document, and must not be taken for one.
		slow = append(slow, open(web, ""), open(web, put), open(web, put+"Content-Length: 1000000\r\n\r\n12"), open(node.GRPC, "PRI"))
	}
	t.do("east-0", "PUT ~/records/other", document(1<<20)).is(200).has("seq", "1")
	refusal, err := io.ReadAll(open(web, put+"Filler: "+strings.Repeat("x", 32<<10)+"\r\n\r\n"))
	t.cluster.Must(err)
	status, _, _ := strings.Cut(string(refusal), "\r\n")
	equal(t, "huge headers", status, "HTTP/1.1 431 Request Header Fields Too Large")
	for i, conn := range slow {
		if _, err := io.Copy(io.Discard, conn); os.IsTimeout(err) {
			t.Fatalf("slow client %d was never dropped", i)
		}
	}
	t.do("east-0", "PUT ~/records/other", "1").is(200).has("seq", "2")
}

func TestTLS(test *testing.T) {
	test.Parallel()
	t := trial{T: test, cluster: harness.Start(test, local.Options{Shards: shards, TLS: true}), tenant: "secure"}
	t.create("east")
	layout, err := t.cluster.Layout()
	t.cluster.Must(err)
	config := client.Config{East: []string{t.cluster.Node("east-0").GRPC}, Token: t.cluster.Token}
	config.TLS, err = layout.TLS()
	t.cluster.Must(err)
	for name, secure := range map[string]*tls.Config{"trusting": config.TLS, "wary": {}, "plain": nil} {
		config.TLS = secure
		c, err := client.New(config)
		t.cluster.Must(err)
		ended := make(chan client.Result, 1)
		request := &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: t.tenant}}}
		c.Send(client.Call{Request: request, Once: true, Done: func(r client.Result) { ended <- r }})
		equal(t, name+" client is served", (<-ended).Err == nil, name == "trusting")
		t.cluster.Must(c.Close())
	}
}
