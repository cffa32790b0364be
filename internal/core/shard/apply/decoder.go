package apply

import (
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// commandDecoder decodes one command after another into the same memory. Most are commits, so it has the parts of one
// in place beforehand: generated code fills a message that is there, and replaces a body of another kind.
type commandDecoder struct {
	command     shardpb.Command
	body        shardpb.Command_Commit
	commit      pb.CommitRequest
	proposedFor pb.TenantScope
}

// decode returns a command that points into data, and lasts until the next call.
func (d *commandDecoder) decode(data []byte) (*shardpb.Command, error) {
	d.forget()
	d.body.Commit = &d.commit
	d.command.Body = &d.body
	d.command.ProposedFor = &d.proposedFor
	err := d.command.UnmarshalVTUnsafe(data)
	if d.command.Body == &d.body && d.commit.Tenant == "" {
		d.command.Body = nil // It has none that this binary knows.
	}
	if d.proposedFor.SizeVT() == 0 {
		d.command.ProposedFor = nil
	}
	return &d.command, err
}

// forget lets go of the last command's data.
func (d *commandDecoder) forget() {
	*d = commandDecoder{commit: pb.CommitRequest{Ops: Emptied(d.commit.Ops)}}
}
