package main

import "slices"

// longestDial is how many seconds a client may go on waiting for a server that
// has since recovered; see docs/voters.md.
const longestDial = 15

// stayed says whether an honest voter asked, and waited until their client was done.
func (v *voter) stayed() bool {
	return v.Kind == "honest" && v.first("joined") >= 0 && !slices.Contains([]string{"vanished", "abandoned", "failed"}, v.Events[len(v.Events)-1].What)
}

// checkEnded checks the honest voters who neither left nor saw their client
// finish. Only a recent fault excuses the want of an answer, and none an error.
// One machine's history may lack the fault.
func (t *town) checkEnded(v *visit) {
	if v.Kind != "honest" {
		return
	}
	for _, e := range v.Events {
		switch {
		case e.What == "abandoned":
			t.hold(ruleTold, !t.h.whole || t.troubled(e.At-longestDial, e.At), v, "they had no answer at %.3f s, with no fault in the last %d s", e.At, longestDial)
			t.note("honest voters left without an answer")
		case e.What == "failed" && !e.withheld():
			t.hold(ruleTold, false, v, "their client stopped with an error: %s", e.Detail)
		}
	}
}

// checkTold checks that a voter who stayed to the end has a token or a reason
// for each referendum that was open when they last asked.
func (t *town) checkTold(v *visit) {
	if !v.stayed() {
		return
	}
	var asked float64
	reasons := map[int]event{}
	for _, e := range v.Events {
		if e.What == "joined" {
			asked = e.At
		}
		for _, q := range e.Referenda {
			if _, told := reasons[q]; !told && e.What == "refused" && e.Final && e.Signed != nil {
				reasons[q] = e
			}
		}
	}
	for _, q := range t.m.held(t.office) {
		if _, has := v.tokens[q]; has || asked < t.opens(q)+t.slack {
			continue
		}
		if reason, told := reasons[q]; t.hold(ruleTold, told, v, "they got neither a token nor a refusal in referendum %d", q) {
			t.checkReason(v, q, reason)
		}
	}
}

// checkReason checks that "stranded" goes to those who asked by last call, and
// "closed" to the rest. A dropout asks anew, and a fault at the office can hold
// up a join or lose its time. A minority's wrong clock can only make it later.
func (t *town) checkReason(v *visit, q int, reason event) {
	lastCall := t.closes(q) - t.m.lastCall
	inTime := v.Events[v.first("joined")].At+v.RTT/1000 < lastCall-t.slack
	wrong := reason.Detail == "closed" && inTime && v.first("vanished") < 0 || reason.Detail == "stranded" && v.Began > lastCall+t.slack
	excuses := func(f *fault) bool {
		return f.during(v.Began, reason.At) && (f.Do != "skew" || reason.Detail != "stranded" || !t.keepsTime(t.office))
	}
	if !slices.ContainsFunc(t.h.offices[t.office].faults, excuses) {
		t.hold(ruleTold, !wrong, v, "they began at %.3f s and were told %s, with last call at %.3f s", v.Began, reason.Detail, lastCall)
	} else if wrong {
		t.note("voters told closed for stranded, or the reverse, after a fault at their office")
	}
}

// checkAnswered checks that a voter who stayed to the end has a receipt or a
// refusal for each ballot of a run that gave them tokens.
func (t *town) checkAnswered(v *visit) {
	for b := range v.cast {
		if v.stayed() && v.tokens[b.referendum()] == b.run() {
			refused := func(e event) bool { return e.What == "refused" && e.Final && slices.Equal(e.Ballot, b[:]) }
			t.hold(ruleTold, v.hasReceipt(b) || slices.ContainsFunc(v.Events, refused), v, "they got neither a receipt nor a refusal in referendum %d", b.referendum())
		}
	}
}

// noteService counts the honest voters who asked by last call, never dropped
// out, and have no receipt. Under faults and overload that breaks no promise.
func (t *town) noteService(v *visit, receipts map[int]int) {
	joined := v.first("joined")
	if v.Kind != "honest" || joined < 0 || v.first("vanished") >= 0 {
		return
	}
	for q, log := range t.logs {
		if at := v.Events[joined].At; receipts[q] > 0 || at < t.opens(q) || at > t.closes(q)-t.m.lastCall {
			continue
		}
		why := "no refusal"
		for _, e := range v.Events {
			if e.What == "refused" && e.Final && (e.Ballot != nil || len(e.Referenda) == 0 || slices.Contains(e.Referenda, q)) {
				why = e.Detail
			}
		}
		if _, spent := log.spent[key(v.Credential)]; spent {
			why += ", with a token"
		}
		t.note("ballots without a receipt though an honest voter asked by last call: " + why)
	}
}
