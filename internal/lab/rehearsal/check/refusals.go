package check

import (
	"slices"

	"referendum/federation"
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
	code               protocol.Code
	at                 float64
	device, referendum int
	// misplaced says that it puts the voter on the wrong side of last call.
	misplaced bool
}

func (h *hearing) hearRefusal(e *history.Event) {
	code := e.Code()
	if code == protocol.Served && e.Standing != nil {
		h.checkYielded(e)
	} else {
		h.checkSigned(e)
	}
	switch {
	case e.Final == code.Temporary():
		h.breach(told, anyReferendum, "mistook whether %s is final", e.Detail)
	case !e.Final:
	case code == protocol.Blamed && h.kind != scenario.Jammer:
		h.breach(fair, anyReferendum, "was blamed")
	case code == protocol.NotOnRoll && h.kind != scenario.Ineligible, code == protocol.Malformed && h.kind != scenario.Jammer:
		h.breach(told, anyReferendum, "was refused as %s without cause", e.Detail)
	default:
		for _, referendum := range h.chosen {
			if slices.Contains(e.Referenda, referendum) || len(e.Referenda) == 0 && h.asksFor(referendum, e.At) {
				h.overrule(e.Device, referendum)
				h.refusals = append(h.refusals, refusal{code, e.At, e.Device, referendum, h.misplaced(code, referendum)})
			}
		}
	}
}

// asksFor reports whether a referendum has opened, and the voter has no receipt in it yet.
func (h *hearing) asksFor(referendum int, at float64) bool {
	return h.scenario.Referenda[referendum].Opens <= at && !slices.ContainsFunc(h.Saved, func(b Ballot) bool { return b.Referendum == referendum })
}

// overrule forgets a refusal after which a device has had another answer.
func (h *hearing) overrule(device, referendum int) {
	h.refusals = slices.DeleteFunc(h.refusals, func(r refusal) bool { return r.device == device && r.referendum == referendum })
}

func (h *hearing) checkSigned(e *history.Event) {
	signed, err := protocol.CheckRefusal(h.manifest, h.Office, e.Signed, h.memo)
	switch {
	case err != nil || signed.Code != e.Code() || !slices.Equal(signed.Referenda, e.Referenda):
		h.breach(told, anyReferendum, "took a refusal as %s that their office did not sign", e.Detail)
	case signed.Subject != h.credential && (e.Final || signed.Subject != sig.PublicKey{}):
		h.breach(told, anyReferendum, "took another voter's refusal")
	case signed.Code == protocol.Overloaded && signed.RetryAfter == 0:
		h.breach(told, anyReferendum, "was given no time to try again")
	}
}

// misplaced reports whether "closed" or "unheard" has gone to an honest voter who asked by last
// call, or "stranded" to one who began later. A dropout may ask anew.
func (h *hearing) misplaced(code protocol.Code, referendum int) bool {
	events, lastCall := h.voter.Events, h.scenario.LastCall(referendum)
	first := func(what history.What) int {
		return slices.IndexFunc(events, func(e history.Event) bool { return e.What == what })
	}
	switch joined := first(history.Joined); {
	case h.kind != scenario.Honest || joined < 0:
		return false
	case code == protocol.Closed || code == protocol.Unheard:
		return first(history.Vanished) < 0 && events[joined].At < lastCall-slack
	}
	// No door can tell how a round trip divides between the two ways, so it may date a voter half of one early.
	return code == protocol.Stranded && h.arrival > lastCall+slack+h.voter.RoundTripMS/2000
}

// checkRefusal checks that a final refusal tells the truth.
func (t *trial) checkRefusal(w *Witness, r refusal) {
	at, name := Place{w.Office, r.referendum}, history.RefusalName(r.code)
	// Whoever comes between last call and the closing time may still lodge, and is then stranded with the pool.
	pooled := r.code == protocol.Stranded && t.listsLodger(w, at) && w.arrival <= t.scenario.Referenda[r.referendum].Closes+slack
	misplaced := r.misplaced && !pooled && !t.untimely[w.Office] && !t.delayed(w.Office, w.began, r.at)
	if !t.truthful(w, r) || misplaced {
		t.add(told, at, "%s was refused as %s at %.3f s, without cause", w, name, r.at)
	}
}

func (t *trial) truthful(w *Witness, r refusal) bool {
	at := Place{w.Office, r.referendum}
	switch {
	case r.code == protocol.Blamed:
		verdicts := t.Logs.blamed[w.Office]
		return verdicts == nil || verdicts.cheats[w.credential]
	case r.code == protocol.Served:
		_, member := t.runOf(w, at)
		sent := len(w.Runs()) > 0 || w.HasLodged()
		return sent && (member || !t.Audited(at) || t.Logs.at(at).notServed[w.credential])
	case r.code == protocol.Stranded && !t.strands(w, at), r.code == protocol.NoRelay:
		return false
	case t.untimely[w.Office]:
		return true
	case r.code == protocol.Closed || r.code == protocol.Stranded:
		return r.at >= t.scenario.LastCall(r.referendum)-slack
	case r.code == protocol.Unheard:
		return r.at >= t.scenario.Referenda[r.referendum].Closes-slack
	case r.code == protocol.HardStop:
		return r.at >= hardStopOf(t.scenario, r.referendum)-slack
	}
	return true
}

// strands reports whether a pool has missed its floor, and its log lists a voter, as far as it was read.
func (t *trial) strands(w *Witness, at Place) bool {
	log := t.Logs.at(at)
	return !log.reachedFloor() && (!t.Audited(at) || log.partial || log.notServed[w.credential])
}

// checkAnswered excuses the want of an answer only by a recent fault.
func (t *trial) checkAnswered(w *Witness) {
	if w.kind != scenario.Honest || len(w.unanswered) == 0 {
		return
	}
	from := w.ended - longestDial
	if !t.met(w.Office, from, w.ended) && !t.metRelay(w.Office, from, w.ended) {
		t.add(told, Place{w.Office, w.unanswered[0]}, "%s had no answer at %.3f s, with no fault in the last %d s", w, w.ended, longestDial)
	}
}

// met reports whether a fault was in force at an office in a span of time.
func (t *trial) met(office int, from, to float64) bool {
	return slices.ContainsFunc(t.Faults[office], func(f history.Fault) bool { return f.During(from, to) })
}

// metRelay is the same for the office's relays.
func (t *trial) metRelay(office int, from, to float64) bool {
	return slices.ContainsFunc(t.manifest.Offices[office].Relays, func(relay federation.ReplicaID) bool {
		return slices.ContainsFunc(t.Faults[relay.Office], func(f history.Fault) bool {
			return f.During(from, to) && slices.Contains(f.Replicas, relay.Replica)
		})
	})
}

// delayed is [trial.met] without wrong clocks, since a minority of those must change nothing.
func (t *trial) delayed(office int, from, to float64) bool {
	return slices.ContainsFunc(t.Faults[office], func(f history.Fault) bool { return f.Do != scenario.Skew && f.During(from, to) })
}
