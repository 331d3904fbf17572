package voter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

const ms = time.Millisecond

// A delay is what became of a voter whose first deposit is confirmed late.
type delay struct {
	said   []time.Duration // when it told the office that it waits, from the first time
	ended  time.Duration   // when it hung up on the office or the relay, from the same
	vector bool            // it sent one in that run
}

// holdUp keeps the relay's word from v until it has said so many times that it waits.
func (w *town) holdUp(v *simulation.Voter, times int) *delay {
	d := new(delay)
	var began time.Duration
	w.cut = func(of *simulation.Voter, e voter.Effect) bool {
		if of != v || w.count(v, voter.Invited) > 1 {
			return false
		}
		if sends(e, protocol.KindWaiting) {
			if len(d.said) == 0 {
				began = w.Now()
			}
			d.said = append(d.said, w.Now()-began)
		}
		if d.vector = d.vector || sends(e, protocol.KindVector); d.ended == 0 && len(d.said) > 0 && e.Action == voter.Close {
			d.ended = w.Now() - began
		}
		return false
	}
	var kept []byte
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		switch kind, _ := protocol.Split(frame); {
		case to == v && kept == nil && kind == protocol.KindHeld:
			kept = frame
			return waiting
		case to == v && kept != nil && kind == protocol.KindWaiting && len(d.said) >= times:
			w.tamper = nil
			return kept
		}
		return frame
	}
	return d
}

const forGood = 1000

func TestAVoterWhoseDepositIsHeldUpKeepsItsPlace(t *testing.T) {
	w := newTown(t)
	v := w.add(nil)
	d := w.holdUp(v, 4)
	w.serve(v)
	if w.wantSaved(v); !d.vector || w.count(v, voter.Invited) != 1 || len(d.said) < 4 || d.said[len(d.said)-1] > d.ended {
		t.Errorf("want a vector in the first run, and no word after it: %+v, %+v", d, w.stages(v))
	}
}

func TestTheOfficeWaitsForADepositOnlySoLong(t *testing.T) {
	w := newTown(t)
	v := w.add(nil)
	d := w.holdUp(v, forGood)
	w.serve(v)
	w.wantSaved(v)
	if want := []time.Duration{0, 200 * ms, 400 * ms, 800 * ms, 1600 * ms, 2400 * ms}; !slices.Equal(d.said, want) {
		t.Errorf("it said that it waits at %v, want %v", d.said, want)
	}
	if d.vector || d.ended < 2*time.Second || d.ended > 2*time.Second+12*roundTrip {
		t.Errorf("want the time of a dial and 2 s more: %+v", d)
	}
}

func TestAVoterWhoStopsSayingThatItWaitsIsSoonADropout(t *testing.T) {
	w := newTown(t)
	gone := w.add(func(p *simulation.Plan) { p.Silent, p.Returns = true, 100*closes })
	w.replace(gone, protocol.KindHeld, waiting)
	var said []time.Duration
	w.cut = func(v *simulation.Voter, e voter.Effect) bool {
		if v == gone && sends(e, protocol.KindWaiting) {
			said = append(said, w.Now())
		}
		return v == gone && len(said) == 2
	}
	var ended time.Duration
	neighbour := w.add(func(p *simulation.Plan) {
		p.Watch = func(_ *simulation.Voter, progress voter.Progress) {
			if ended == 0 && (progress.Stage == voter.Issued || progress.Stage == voter.Voided) {
				ended = w.Now()
			}
		}
	})
	w.serve(neighbour)
	if w.wantSaved(neighbour); len(said) != 2 || ended < said[1] || ended > said[1]+10*roundTrip {
		t.Errorf("its words were due at %v, and the run ended at %v", said, ended)
	}
}

// The town wakes every voter once more after its visit, as a driver may.
func TestAFinalRefusalEndsTheWaiting(t *testing.T) {
	w := newTown(t)
	v := w.add(nil)
	w.holdUp(v, forGood)
	holdUp, closed := w.tamper, protocol.Refusal{Code: protocol.Closed}
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		if kind, _ := protocol.Split(frame); to == v && kind < protocol.KindWatch && w.count(v, voter.Invited) == 1 && kind != protocol.KindList {
			closed.Subject = v.Credential.Public()
			return closed.Frame(lanvale.Signer(home, 0))
		}
		return holdUp(to, frame)
	}
	w.serve(v)
	if refusal, _ := errors.AsType[protocol.Refusal](resultOf(v, rail).Err); refusal.Code != protocol.Closed {
		t.Errorf("got %+v after %+v", v.Results, w.stages(v))
	}
}
