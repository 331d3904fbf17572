package check

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/sig"
)

// longestDial is how many seconds a client may go on waiting for a server that
// has since recovered.
const longestDial = 15

// A refusal is a final one in one referendum, whose truth the logs or the faults decide.
type refusal struct {
	code       protocol.Code
	at         float64
	referendum int
	ballot     *Ballot // if it is a ballot that was refused
	// misplaced says that it puts the voter on the wrong side of last call.
	misplaced bool
}

func (h *hearing) hearRefusal(e *history.Event) {
	code := e.Code()
	if e.Signed != nil || e.Ballot == nil {
		h.checkSigned(e)
	}
	switch {
	case e.Final == code.Temporary():
		h.breach(told, anyReferendum, "mistook whether %s is final", e.Detail)
	case !e.Final:
	case code == protocol.Blamed && h.kind != scenario.Jammer:
		h.breach(fair, anyReferendum, "was blamed")
	case code == protocol.NotOnRoll && h.kind != scenario.Ineligible,
		(code == protocol.Malformed || code == protocol.BadBallot) && h.kind != scenario.Jammer:
		h.breach(told, anyReferendum, "was refused as %s without cause", e.Detail)
	case e.Ballot != nil:
		b := readBallot(e.Ballot)
		h.refusals = append(h.refusals, refusal{code: code, at: e.At, referendum: b.Referendum, ballot: &b})
	case len(e.Referenda) == 0:
		h.refusals = append(h.refusals, refusal{code: code, at: e.At, referendum: anyReferendum})
	default:
		for _, referendum := range e.Referenda {
			h.refusals = append(h.refusals, refusal{code: code, at: e.At, referendum: referendum, misplaced: h.misplaced(code, referendum)})
		}
	}
}

func (h *hearing) checkSigned(e *history.Event) {
	signed, err := protocol.CheckRefusal(h.manifest, h.Office, e.Signed, h.memo)
	switch {
	case err != nil || signed.Code != e.Code() || !slices.Equal(signed.Referenda, e.Referenda):
		h.breach(told, anyReferendum, "took a refusal as %s that their office did not sign", e.Detail)
	case e.Ballot == nil && signed.Subject != h.credential && (e.Final || signed.Subject != sig.PublicKey{}):
		h.breach(told, anyReferendum, "took another voter's refusal")
	case signed.Code == protocol.Overloaded && signed.RetryAfter == 0:
		h.breach(told, anyReferendum, "was given no time to try again")
	}
}

// misplaced reports whether "closed" has gone to an honest voter who asked by last
// call, or "stranded" to one who began later. A dropout asks anew, and a voter
// who is told a second time has had their answer.
func (h *hearing) misplaced(code protocol.Code, referendum int) bool {
	events, lastCall := h.voter.Events, h.scenario.LastCall(referendum)
	first := func(what history.What) int {
		return slices.IndexFunc(events, func(e history.Event) bool { return e.What == what })
	}
	switch joined := first(history.Joined); {
	case h.kind != scenario.Honest || joined < 0 || slices.ContainsFunc(h.refusals, func(r refusal) bool { return r.referendum == referendum }):
		return false
	case code == protocol.Closed:
		return first(history.Vanished) < 0 && events[joined].At+h.voter.RoundTripMS/1000 < lastCall-slack
	}
	return code == protocol.Stranded && h.began > lastCall+slack
}

// checkRefusal checks that a final refusal tells the truth.
func (t *trial) checkRefusal(w *Witness, r refusal) {
	at, name := Place{w.Office, r.referendum}, history.RefusalName(r.code)
	if r.ballot != nil && (slices.Contains(w.Saved, *r.ballot) || t.Logs.holds(w.Office, *r.ballot)) {
		t.add(saved, at, "%s was refused a ballot that the log has", w)
	}
	if !t.truthful(w, r) || r.misplaced && !t.met(w.Office, w.began, r.at) {
		t.add(told, at, "%s was refused as %s at %.3f s, without cause", w, name, r.at)
	}
}

func (t *trial) truthful(w *Witness, r refusal) bool {
	at := Place{w.Office, r.referendum}
	switch {
	case r.code == protocol.Blamed:
		verdicts := t.Logs.blamed[w.Office]
		return verdicts == nil || verdicts.cheats[w.credential]
	case r.code == protocol.Served && len(w.Runs()) == 0:
		return false
	case r.referendum == anyReferendum:
		return true
	case r.code == protocol.Served:
		// After last call, an entitlement may be held by a run that is never issued.
		_, member := t.runOf(w, at)
		return member || !t.Audited(at) || r.at >= t.scenario.LastCall(r.referendum)
	case r.code == protocol.TokenUsed && r.ballot != nil:
		_, used := t.Logs.choice(w.Office, *r.ballot)
		return used || !t.Audited(at)
	case r.code == protocol.Closed && r.ballot != nil:
		return t.untimely[w.Office] || r.at >= t.scenario.Referenda[r.referendum].Closes-slack
	case r.code == protocol.Closed || r.code == protocol.Stranded:
		return t.untimely[w.Office] || r.at >= t.scenario.LastCall(r.referendum)-slack
	}
	return true
}

// checkAnswered excuses the want of an answer only by a recent fault.
func (t *trial) checkAnswered(w *Witness) {
	if w.kind != scenario.Honest || len(w.unanswered) == 0 {
		return
	}
	from := w.ended - longestDial
	excused := t.met(w.Office, from, w.ended)
	for _, relay := range t.manifest.Offices[w.Office].Relays {
		excused = excused || slices.ContainsFunc(t.Faults[relay.Office], func(f history.Fault) bool {
			return f.During(from, w.ended) && slices.Contains(f.Replicas, relay.Replica)
		})
	}
	if !excused {
		t.add(told, Place{w.Office, w.unanswered[0]}, "%s had no answer at %.3f s, with no fault in the last %d s", w, w.ended, longestDial)
	}
}

// met reports whether a fault was in force at an office in a span of time.
func (t *trial) met(office int, from, to float64) bool {
	return slices.ContainsFunc(t.Faults[office], func(f history.Fault) bool { return f.During(from, to) })
}
