package coordinator

import (
	"time"

	"referendum/internal/ballotbox"
	"referendum/internal/queue"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// summed goes on from the vectors: to the relay if a key is missing, and
// otherwise straight to the sum.
func (r *run) summed(status []byte, err error) {
	r.cut()
	if err != nil {
		r.propose(ballotbox.Claim{Kind: record.Void})
		return
	}
	r.c.News.Summed(r.id, r.shuffle.Members(), status)
	if status == nil {
		r.decode()
		return
	}
	now := r.c.Host.Now()
	r.stage, r.keysDue = keys, now+2*(r.gatherTime()+r.slack)
	r.setTimer(now+2*r.relayed()+relayFailover, r.decode)
}

// Relayed takes rebuilt keys or openings from a relay. An item that is false,
// or that comes out of turn, is passed over.
func (c *Coordinator) Relayed(d protocol.Dispatch) {
	r := c.runs[d.Run]
	switch {
	case r == nil:
	case r.stage == keys && d.Topic == protocol.TopicKeys:
		for _, item := range d.Items {
			_ = r.shuffle.AddKey(item)
		}
		if r.shuffle.Recovered() {
			r.decode()
		}
	case r.stage == keys && d.Topic == protocol.TopicDoubt:
		// After last call there is no time to wait for a dealer of false shares. Keys
		// that are only late are still waited for, since a rerun adds to an overload.
		if c.Host.Now() >= r.keysDue && c.queue.PastLastCall(r.lanes, c.now()) >= 0 {
			r.decode()
		}
	case r.stage == openings && d.Topic == protocol.TopicOpenings:
		for _, item := range d.Items {
			_ = r.shuffle.AddOpening(item)
		}
		r.opened()
	}
}

func (r *run) decode() {
	var transcript []byte
	var result shuffle.Result
	var err error
	r.work(func() { transcript, result, err = r.shuffle.Decode(r.c.Roll) }, func() {
		claim := ballotbox.Claim{Run: r.id, Kind: record.Issued, Hold: r.relayed(), Proof: transcript, Seating: r.shuffle.Roster().Seating()}
		switch {
		case err != nil:
			claim = ballotbox.Claim{Kind: record.Blame}
		case r.tooLate(claim.Hold):
			claim = ballotbox.Claim{Kind: record.Void}
		default:
			r.c.Box.TrustIssue(claim, result)
		}
		r.propose(claim)
	})
}

// tooLate reports whether a token could not be cast before one of the run's
// referenda closes. Such a token is better not issued.
func (r *run) tooLate(hold time.Duration) bool {
	cast := r.c.now().Add(hold + castMargin)
	for _, referendum := range queue.Pick(r.lanes, r.c.referenda) {
		if cast.After(r.c.manifest.Referenda[referendum].Closes) {
			return true
		}
	}
	return false
}

// propose puts a claim in the log. Members wait for an outcome, so it insists
// for as long as this replica leads; after that the next term voids the run.
func (r *run) propose(claim ballotbox.Claim) {
	claim.Run = r.id
	if r.c.Log.Propose(claim.Entry()) != nil {
		r.setTimer(r.c.Host.Now()+retrySoon, func() { r.propose(claim) })
	}
}

// applied takes the run's outcome from the log.
func (r *run) applied(kind record.Kind) {
	if kind == record.Blame {
		r.beginBlame()
		return
	}
	var cleared []*voter
	for place, v := range r.members {
		switch {
		case !r.shuffle.Members().Has(place) || r.blame != nil && r.blame.silent[v.join.Credential]:
			r.drop(v)
		case kind == record.Issued:
			delete(r.c.pasts, v.index)
		case !r.c.Box.Cheated(v.index):
			cleared = append(cleared, v)
		}
	}
	if cleared != nil {
		if r.blame == nil {
			r.expectBack()
		}
		r.await(cleared)
	}
	r.end()
}
