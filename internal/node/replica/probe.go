package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// longAppend is the size in bytes above which an append is not repeated.
const longAppend = 4 << 10

// A probe is the last long append that a peer was sent, until it answers any.
//
// While Raft is looking for where a peer's log ends, it sends the same entries again at each heartbeat. On a slow line
// the copies would queue up ahead of all later entries. So a repeat goes without them. It travels
// behind the first copy, and if that was lost, its answer has Raft send them anew.
type probe struct{ term, after uint64 }

func (p *probe) spare(m *pb.Message) {
	if m.GetType() != pb.MsgApp || proto.Size(m) <= longAppend {
		return
	}
	if sent := (probe{m.GetTerm(), m.GetIndex()}); *p == sent {
		m.Entries = nil
	} else {
		*p = sent
	}
}
