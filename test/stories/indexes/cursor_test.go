package indexes

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAPlainListRefusesAnIndexsCursor(t *testing.T) {
	c := shop(t)
	c.Must(East, define("seats", false, "/seat"))
	c.Must(East, together(seat("a", 1), seat("b", 2)))
	awaitState(c, East, "seats", "ready")
	c.Converge()
	first := query("seats")
	first.GetList().Limit = 1
	cursor := c.Must(East, first).GetList().Next
	if cursor == "" {
		t.Fatal("the index has one page")
	}
	plain := &pb.Request{Body: &pb.Request_List{List: &pb.ListRequest{Tenant: "acme", Cursor: cursor}}}
	if answer := c.Do(East, plain); answer.GetError().GetCode() != pb.Code_CODE_INVALID {
		t.Errorf("a plain list took an index's cursor: %v", answer)
	}
}
