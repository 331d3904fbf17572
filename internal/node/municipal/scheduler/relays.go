package scheduler

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A relay is what the leader knows of one of the office's relays. It keeps one
// pair of run keys from each, and asks for the next as it starts a run with them.
// So the answer shows, while the voters commit, whether that relay is still there.
type relay struct {
	keys      *shuffle.RunKeys
	heard     time.Duration   // when they came
	last      sig.ExchangeKey // the escrow key that came last
	asked     time.Duration
	owes      bool // an answer
	late      bool // with it, so the others have been asked too
	roundTrip time.Duration
	lied      bool
}

func (s *Scheduler) toRelay(i int, topic protocol.Topic, run shuffle.RunID, body []byte) {
	s.Host.Send(s.office.Relays[i], host.KindToRelay, protocol.Dispatch{Topic: topic, Run: run, Body: body}.Encode())
}

func (s *Scheduler) trusted(i int) bool { return !s.relays[i].lied && !s.Box.Lied(i) }

func (s *Scheduler) stocked(i int) bool {
	return s.relays[i].keys != nil && s.Host.Now()-s.relays[i].heard < timing.KeyUse && s.trusted(i)
}

// stockedRelay returns the next relay in turn whose keys are at hand, or -1.
func (s *Scheduler) stockedRelay() int {
	for step := range s.relays {
		if i := (s.nextRelay + step) % len(s.relays); s.stocked(i) {
			return i
		}
	}
	return -1
}

// takeKeys uses up the keys of the stocked relay, or of the next if a batch has reason to doubt that one.
func (s *Scheduler) takeKeys(batch []*voter) shuffle.RunKeys {
	i := s.stockedRelay()
	if slices.ContainsFunc(batch, func(v *voter) bool { return v.doubts == &s.relays[i] }) {
		s.nextRelay = i + 1
		i = s.stockedRelay()
	}
	keys := *s.relays[i].keys
	s.relays[i].keys, s.nextRelay = nil, i+1
	s.askKeys(i)
	return keys
}

// stockUp asks the relays whose keys are lacking.
func (s *Scheduler) stockUp() {
	for i := range s.relays {
		if !s.stocked(i) {
			s.askKeys(i)
		}
	}
	if s.stockedRelay() < 0 {
		s.wakeIn(timing.Tick)
	}
}

// askKeys asks a relay for keys, unless it was asked a moment ago and may still answer.
func (s *Scheduler) askKeys(i int) {
	c, now := &s.relays[i], s.Host.Now()
	if c.owes && now-c.asked < timing.RetryAfter+2*c.roundTrip || !s.trusted(i) {
		return
	}
	c.owes, c.asked = true, now
	s.toRelay(i, protocol.TopicAskKeys, shuffle.RunID{}, nil)
	s.Host.After(timing.RelayWait+2*c.roundTrip, func() {
		if c.owes && c.asked == now {
			s.doubt(i)
		}
	})
}

// doubt asks the other relays when one is late and runs depend on it. If they are as
// slow, the fault is likely to be here, and giving up its runs would only add to the load.
func (s *Scheduler) doubt(i int) {
	c := &s.relays[i]
	c.keys = nil
	if c.late = slices.ContainsFunc(s.runs, func(r *run) bool { return r.relay == i && r.stage != logging }); c.late {
		for other := range s.relays {
			s.askKeys(other)
		}
	}
}

// Relayed takes a relay's answer. One that is out of turn is passed over.
func (s *Scheduler) Relayed(from federation.ReplicaID, d protocol.Dispatch) {
	i := slices.Index(s.office.Relays, from)
	if d.Topic == protocol.TopicKeys {
		s.stock(i, d.Body)
	} else if r := s.byID[d.Run]; r != nil && r.relay == i && r.stage == mixing && !r.busy {
		r.relayed(d)
	}
}

func (s *Scheduler) stock(i int, body []byte) {
	c, now, in := &s.relays[i], s.Host.Now(), wire.NewReader(body)
	keys := shuffle.ReadRunKeys(in)
	// A link may repeat a message, and keys that served two runs would void the second.
	if !c.owes || in.Done() != nil || keys.By.Relay != i || keys.Escrow == c.last || keys.Check(s.manifest, s.Signer.ID().Office, nil) != nil {
		return
	}
	c.keys, c.last, c.heard, c.owes, c.late, c.roundTrip = &keys, keys.Escrow, now, false, false, now-c.asked
	s.stale = true
	for other := range s.relays {
		if silent := &s.relays[other]; silent.late && c.asked-silent.asked >= timing.RelayWait {
			s.loseRelay(other)
		}
	}
}

// loseRelay gives up the runs that a relay has yet to mix.
func (s *Scheduler) loseRelay(i int) {
	s.relays[i].keys, s.relays[i].late = nil, false
	for _, r := range s.runs {
		if r.relay == i {
			r.loseRelay()
		}
	}
	s.stale = true
}
