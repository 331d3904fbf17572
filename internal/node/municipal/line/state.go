package line

import "slices"

// A state is where a voter stands.
type state uint8

const (
	joining   state = iota // it is being admitted or refused, within one turn
	waiting                // in the queue
	seated                 // in a batch whose run the log has yet to end, even if it has hung up
	asked                  // it has been told to lodge
	handedIn               // its lodgements are on their way into the log, even if it has hung up
	following              // it is to hear how a run ended, or what the log says of its lodgements
	answered               // it has been sent all its answers, and has yet to hang up
	gone
)

// isPresent reports whether a voter in this state keeps other joins of its credential from casting.
func (s state) isPresent() bool { return s == waiting || s == seated || s == asked || s == handedIn }

// successors lists what each state may turn into.
var successors = [...][]state{
	joining:   {waiting, following, answered, gone},
	waiting:   {joining, seated, asked, gone},
	asked:     {joining, handedIn, gone},
	handedIn:  {joining, gone},
	answered:  {joining, gone},
	seated:    {joining, following, gone},
	following: {joining, answered, gone},
	gone:      {gone},
}

// become is the only way in which a voter changes state. It keeps the queue, the
// batches and the credentials that are present in step with that.
func (l *Line) become(v *voter, next state) {
	insist(slices.Contains(successors[v.state], next), "a voter goes from state to state in order")
	switch v.state {
	case waiting:
		l.queue.remove(v)
	case asked:
		v.stopAsking()
	case answered:
		delete(l.goodbyes.answered, v)
	case seated:
		v.batch.seated--
		v.batch, v.bound = nil, false
	}
	if v.state.isPresent() {
		delete(l.present, v.index)
		if v.state == seated && next == following || v.state == handedIn {
			l.turns.Served(l.Host.Now() - v.placed)
		}
	}
	if next == gone && v.state != gone {
		l.release(v)
	}
	if v.state = next; next == seated || next == asked {
		v.placed = l.Host.Now()
	}
	if next.isPresent() {
		insist(l.present[v.index] == nil, "a credential has one join that is present")
		l.present[v.index], l.callerOf(v).last = v, v
	}
	if next == answered {
		l.goodbyes.answered[v] = true
	}
	if next == waiting {
		l.queue.add(v, l.mustLodge(v))
	}
}

// insist stops a leader whose books are wrong. Another replica then takes over from the log.
func insist(holds bool, invariant string) {
	if !holds {
		panic("line: it no longer holds that " + invariant)
	}
}
