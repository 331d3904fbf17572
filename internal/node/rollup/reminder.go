package rollup

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
)

// A child stops pushing once its seal is acknowledged, and until then it uses the links that it has. Neither
// reaches a parent that was rebuilt. So a parent reminds each child whose slot is still empty after the close.
const remindEvery = 5 * time.Second

// planReminders trusts the local clock, since a reminder that comes too soon changes nothing.
func (p *Parent) planReminders() {
	for _, referendum := range p.publisher.office().Referenda {
		left := max(p.m.Referenda[referendum].LastPoll().Sub(p.host.Wall()), 0)
		p.host.After(left+remindEvery, func() { p.remind(referendum, p.self.Replica) })
	}
}

// remind turns to another replica of each child every time.
func (p *Parent) remind(referendum, turn int) {
	sheet := p.sheets[referendum]
	if sheet.empty == 0 {
		return
	}
	for i, child := range p.publisher.office().Children {
		if sheet.slots[i].filling.Empty() && !p.status.Aside && p.status.Leader != replica.NoLeader {
			to := federation.ReplicaID{Office: child, Replica: turn % len(p.m.Offices[child].Replicas)}
			p.host.Send(to, host.KindToChild, ack{referendum: referendum}.encode())
		}
	}
	p.host.After(remindEvery, func() { p.remind(referendum, turn+1) })
}

// isReminder reports whether an ack names no seal.
func (a ack) isReminder() bool { return a == ack{referendum: a.referendum} }
