package cli

import (
	"errors"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A refusal's own detail says what to do in the words of the API. These say it in commands.
var advice = map[pb.Code]string{
	pb.Code_CODE_UNAUTHENTICATED:   "The token is HOMEPORT_TOKEN if that is set, and otherwise the one in the cluster's file.",
	pb.Code_CODE_FORBIDDEN:         "Set HOMEPORT_TOKEN to a token that may do this.",
	pb.Code_CODE_TENANT_NOT_FOUND:  "`homeport tenant list` shows the tenants, and `homeport tenant create` makes one.",
	pb.Code_CODE_STRANDED:          "`homeport stranded list` shows it once its region is back.",
	pb.Code_CODE_LOST:              "`homeport losses --all` shows when writes were lost.",
	pb.Code_CODE_QUOTA_EXCEEDED:    "`homeport tenant show` has its size, and `homeport tenant quota` changes its limit.",
	pb.Code_CODE_DISK_FULL:         "`homeport node list` shows the disks; see docs/runbooks/disk-filling.md.",
	pb.Code_CODE_OWNER_UNREACHABLE: seeStatus,
	pb.Code_CODE_FENCED:            seeStatus,
	pb.Code_CODE_NOT_CAUGHT_UP:     seeStatus,
	pb.Code_CODE_UNAVAILABLE:       seeStatus,
}

const seeStatus = "`homeport status` shows what is wrong."

// Describe returns an error's words, with the keys that a refusal names spelt as the commands take them.
func Describe(err error) string {
	if refusal := (*pb.Error)(nil); errors.As(err, &refusal) {
		return pb.WithPrintableKeys(err.Error())
	}
	return err.Error()
}

// Advise returns what to do after an error, if there is more to say than the error does.
func Advise(err error) string {
	if client.OutcomeUnknown(err) {
		return "It may have been carried out all the same, so look before you repeat it. " + seeStatus
	}
	return advice[client.Code(err)]
}
