package replica

import (
	"referendum/federation"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
)

// A keeper cannot tell whether its disk is old, but a restore ends its process. So one that a leader has once
// found current has lost nothing for as long as it runs. Only on the word of such keepers does a reading skip an office that is left out.

// A doubt is that of a keeper's last answer.
type doubt struct {
	number uint64           // or 0 if it has been assured
	sent   disklog.Position // the furthest note that the keeper's earlier processes can have had from this one
}

func (s *panelist) isUnsure() bool { return s.doubt.number != 0 }

// takeDoubt assures a keeper whose answer shows it to be current. An entry of this term covers all that counted in earlier ones.
func (r *Replica) takeDoubt(s *panelist, a keeper.Answer) {
	if a.Doubt != s.doubt.number {
		s.doubt = doubt{number: a.Doubt, sent: r.feeder.Goal(s.place).Note.Position}
	}
	holds := a.HeldFor(r.incarnation)
	if r.owesAssurance(s) && holds.Term == r.status.Term && holds.Index > 0 && holds.Compare(s.doubt.sent) >= 0 {
		r.host.Send(s.id, host.KindKeeper, keeper.Assure{Doubt: a.Doubt}.Encode())
	}
}

// callIfBack asks a keeper that has been away, and now calls about its own office. So it is assured before that office is ready.
func (r *Replica) callIfBack(from federation.ReplicaID) {
	if s := r.panel.panelist(from); s != nil && s.broken && r.givesAssurances() {
		r.ask(s)
	}
}

func (r *Replica) owesAssurance(s *panelist) bool { return s.isUnsure() && r.givesAssurances() }

// givesAssurances is false while no office is left out, since a reading then hears them all anyway.
func (r *Replica) givesAssurances() bool {
	return r.log.lists.LeftOut().InEither.Offices != 0 && r.leadsMajority()
}
