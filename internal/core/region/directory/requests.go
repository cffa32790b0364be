package directory

import (
	"cmp"
	"errors"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Do answers one of the directory's requests, from list_nodes to finish_upgrade. Only the leader can.
func (s *Service) Do(actor string, r *pb.Request, reply func(*pb.Response)) {
	st := s.controller
	if st == nil {
		reply(refusal(ErrNotLeader))
		return
	}
	acknowledge := func(err error) { reply(outcomeOf(err)) }
	switch r := r.Body.(type) {
	case *pb.Request_ListNodes:
		reply(&pb.Response{Body: &pb.Response_ListNodes{ListNodes: st.listNodes()}})
	case *pb.Request_ListCredentials:
		all, listed := st.clusterMap().Credentials, &pb.Response_ListCredentials{}
		s.m.Compute(func() { listed.ListCredentials = pageOfCredentials(all, r.ListCredentials) }, func() { reply(&pb.Response{Body: listed}) })
	case *pb.Request_ListAudit:
		var page *pb.ListAuditResponse
		var err error
		state := s.state
		s.m.Compute(func() { page, err = state.listAudit(r.ListAudit) }, func() {
			switch {
			case s.controller != st: // its keys may have been replaced during the read
				reply(refusal(ErrNotLeader))
			case err != nil:
				reply(refusal(err))
			default:
				reply(&pb.Response{Body: &pb.Response_ListAudit{ListAudit: page}})
			}
		})
	case *pb.Request_Digest:
		s.state.compareReplicas(reply)
	case *pb.Request_ChangeNode:
		c := r.ChangeNode
		st.order(s.auditRecord(actor, "node "+c.Change, strings.TrimSpace(c.Name+" "+c.Peer)), acknowledge,
			func() (*clusterMap, error) { return st.changeNode(c) })
	case *pb.Request_FinishUpgrade:
		st.order(s.auditRecord(actor, "upgrade finish", s.config.Version), acknowledge, st.finishUpgrade)
	case *pb.Request_PutCredential:
		c := r.PutCredential.GetCredential()
		st.orderCredential(s.auditRecord(actor, "credential put", strings.TrimSpace(c.GetName()+" "+c.GetRole()+" "+c.GetTenant())), c.GetName(), reply,
			func() (*clusterMap, error) {
				if err := st.cannotEndSecrets(); err != nil {
					return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", err)
				}
				return st.putCredential(c)
			})
	case *pb.Request_RevokeCredential:
		name := r.RevokeCredential.GetName()
		st.orderCredential(s.auditRecord(actor, "credential revoke", name), name, reply,
			func() (*clusterMap, error) { return st.revokeCredential(name) })
	default:
		reply(pb.Errorf(pb.Code_CODE_INVALID, "that is not a request for the directory").Response())
	}
}

// order makes an operator's change, in one commit with its record.
func (st *controller) order(record *pb.AuditRecord, done func(error), change func() (*clusterMap, error)) {
	st.amend(amendment{
		audit: record,
		make: func() (*clusterMap, error) {
			// An amendment raises the version, which would hide that a node remembers a later one.
			if _, counting := st.takeCensus(); counting {
				return nil, errors.New("the directory has just started and is counting its nodes")
			}
			return change()
		},
		done: func(err error) {
			if err == nil {
				st.logAudit(record)
			}
			done(err)
		},
	})
}

// orderCredential changes a name's credentials, and answers once that has spread. It looks at all that is known of that
// name, and not at the change alone, since the repeat of a rotation changes nothing.
func (st *controller) orderCredential(
	record *pb.AuditRecord, name string, reply func(*pb.Response), change func() (*clusterMap, error),
) {
	st.order(record, func(err error) {
		if err != nil || !st.current() {
			reply(refusal(cmp.Or(err, ErrUnknown)))
			return
		}
		st.spread(name, func(provisional bool, err error) {
			response := outcomeOf(err)
			if provisional {
				response.GetDone().Provisional = true
			}
			reply(response)
		})
	}, change)
}

func outcomeOf(err error) *pb.Response {
	if err != nil {
		return refusal(err)
	}
	return &pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}}
}

func refusal(err error) *pb.Response {
	if refused, ok := errors.AsType[*pb.Error](err); ok {
		return refused.Response()
	}
	e := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v: try again", err)
	e.OutcomeUnknown = errors.Is(err, ErrUnknown)
	return e.Response()
}
