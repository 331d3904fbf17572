package line

import "slices"

// A state is where a voter stands.
type state uint8

const (
	joining   state = iota // it is being admitted or refused, within one turn
	waiting                // in the queue
	seated                 // in a batch whose run the log has yet to end, even if it has hung up
	following              // it is to hear how a run ended
	gone
)

// successors lists what each state may turn into.
var successors = [...][]state{
	joining:   {waiting, following, gone},
	waiting:   {joining, seated, gone},
	seated:    {joining, following, gone},
	following: {joining, gone},
	gone:      {gone},
}

// become is the only way in which a voter changes state. It keeps the queue, the
// batches and the credentials that are present in step with that.
func (l *Line) become(v *voter, next state) {
	insist(slices.Contains(successors[v.state], next), "a voter goes from state to state in order")
	switch v.state {
	case waiting:
		l.queue.remove(v)
		delete(l.present, v.index)
	case seated:
		v.batch.seated--
		v.batch, v.bound = nil, false
		delete(l.present, v.index)
	}
	if next == gone && v.state != gone {
		l.miss(v)
	}
	v.state = next
	if next == waiting || next == seated {
		insist(l.present[v.index] == nil, "a credential has one join that is waiting or seated")
		l.present[v.index] = v
	}
	if next == waiting {
		l.queue.add(v)
		delete(l.awaited, v.index)
	}
}

// insist stops a leader whose books are wrong. Another replica then takes over from the log.
func insist(holds bool, invariant string) {
	if !holds {
		panic("line: it no longer holds that " + invariant)
	}
}
