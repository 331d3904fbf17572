package replica

import (
	"time"

	"referendum/internal/base/smallset"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/timing"
	"referendum/wire"
)

// A keeper that is left out counts again only once the office can write. If only the leader has lost its route to that keeper,
// a successor may need it for just that. So a leader first sounds out its followers, and leaves out no single keeper that one of them reaches.
// Their word only keeps a keeper listed, which is always safe.

const (
	// soundingTime is how long a follower gives the keepers, and soundingWait how long the leader gives its followers.
	soundingTime = 200 * time.Millisecond
	soundingWait = 2 * soundingTime
)

// A sounding is what a leader has asked and heard about one keeper.
type sounding struct {
	began, last  time.Duration // the questions of this row
	vouchedUntil time.Duration
}

// soundFollowers is called at each heartbeat. It asks about the keepers that will soon be left out if they stay silent.
func (r *Replica) soundFollowers() {
	if !r.status.Leading || r.needsNoList() && r.panel.those(r.answersWithin(timing.PeerDoubt)) == r.panel.all() {
		return
	}
	seen := r.attendance()
	seen.Present = r.panel.those(r.answersWithin(timing.PeerDoubt))
	next, _ := r.panel.members.NextList(r.log.lists, seen)
	doubted, now := next.Keepers&^r.log.lists.Last().Keepers, r.host.Now()
	for _, s := range r.panel.panelists {
		if !doubted.Has(s.place) {
			continue
		}
		if now-s.sounding.last > lately {
			s.sounding.began = now
		}
		s.sounding.last = now
	}
	for to := range r.peers {
		if doubted != 0 && r.isPeer(to) && !r.isMissing(to) {
			r.send(to, wire.AppendU32(r.header(to, kindSounding), int(doubted)))
		}
	}
}

// mayBeReached reports whether a follower reaches a keeper, or the followers have not had time to say.
// It is false in an office that is left out, which no successor needs.
func (r *Replica) mayBeReached(s *panelist) bool {
	if r.log.lists.Last().Offices.Has(s.office) {
		return false
	}
	now := r.host.Now()
	return now-s.sounding.last > lately || now-s.sounding.began < soundingWait || now < s.sounding.vouchedUntil
}

func (r *Replica) receiveSounding(from, kind int, in *wire.Reader) error {
	keepers := smallset.Set(in.U32())
	if err := in.Done(); err != nil {
		return err
	}
	for _, s := range r.panel.panelists {
		switch {
		case !keepers.Has(s.place):
		case kind == kindSounded:
			s.sounding.vouchedUntil = r.host.Now() + lately
		case from == r.status.Leader: // it owes no answer for this, since a follower does not go on asking
			r.host.Send(s.id, host.KindKeeper, keeper.Ask{Incarnation: r.incarnation, SentAt: r.host.Now()}.Encode())
		}
	}
	if kind == kindSounding && from == r.status.Leader {
		r.host.After(soundingTime, func() { r.guard(func() { r.vouch(from, keepers) }) })
	}
	return nil
}

func (r *Replica) vouch(leader int, keepers smallset.Set) {
	if keepers &= r.panel.those(func(s *panelist) bool { return r.hasJustAnswered(s) && !s.stuck }); keepers != 0 {
		r.send(leader, wire.AppendU32(r.header(leader, kindSounded), int(keepers)))
	}
}
