package main

import (
	"slices"
	"strings"
)

// visit is what one voter's devices sent and got back.
type visit struct {
	*voter
	mixed    map[key]bool       // the runs that they sent a vector to
	tokens   map[int]key        // by referendum, the run that gave them a token
	cast     map[ballot]float64 // when each ballot was first sent
	deposits map[ballot]float64 // the same, of those that were deposited
	saved    map[ballot]bundle  // where each receipt leads
}

// follow gathers a voter's events, and makes the checks that need no log.
func (t *town) follow(voter *voter) *visit {
	v := &visit{voter, map[key]bool{}, map[int]key{}, map[ballot]float64{}, map[ballot]float64{}, map[ballot]bundle{}}
	var pending [2]bool // a device has sent a vector, and not heard that it came to nothing
	for _, e := range v.Events {
		switch e.What {
		case "joined":
			t.hold(ruleUnlinked, !pending[e.Device], v, "they joined by name at %.3f s, while they might hold a token", e.At)
		case "dialled":
			t.hold(ruleUnlinked, slices.Contains(t.m.offices[t.office].relays, e.Server), v, "they cast through %v, which is not their relay", e.Server)
		case "leaked":
			t.hold(ruleUnlinked, false, v, "they sent their token by name")
		case "mixing":
			v.mixed[key(e.Run)], pending[e.Device] = true, true
		case "left_out", "voided":
			pending[e.Device] = false
		case "issued":
			t.gotTokens(v, e)
		case "cast":
			t.sentBallot(v, e)
		case "receipt":
			t.gotReceipt(v, e)
		case "retrying":
			if strings.Contains(e.Detail, "more voters than it can take") {
				t.note("times that a full office turned a voter away")
			}
		case "failed":
			if !e.withheld() {
				t.note("clients that failed: " + e.Detail)
			}
		}
	}
	return v
}

func (t *town) gotTokens(v *visit, e event) {
	t.hold(ruleEligible, v.Kind != "ineligible", v, "they got tokens")
	t.hold(ruleFloor, e.Count >= t.m.floor, v, "their tokens are hidden among %d", e.Count)
	for _, q := range e.Referenda {
		run, had := v.tokens[q]
		t.hold(ruleOneToken, !had || run == key(e.Run), v, "they got two tokens in referendum %d", q)
		v.tokens[q] = key(e.Run)
		t.hold(ruleEligible, t.m.under(t.office, t.m.referenda[q].district), v, "they got a token of another district")
		t.hold(ruleHours, e.At >= t.opens(q)-t.slack || !t.keepsTime(t.office), v, "they got a token before referendum %d opened", q)
	}
}

func (t *town) sentBallot(v *visit, e event) {
	b := ballot(e.Ballot)
	if first, again := v.cast[b]; !again || e.At < first {
		v.cast[b] = e.At
	}
	if _, again := v.deposits[b]; e.deposit() && !again {
		v.deposits[b] = e.At
	}
	owner := t.owners[b.token()]
	t.hold(ruleOneToken, owner == nil || owner == v, v, "another voter has the same token")
	t.owners[b.token()] = v
	if v.Kind != "double_cast" {
		meant, ok := v.Choices[b.referendum()]
		t.hold(ruleAsChosen, ok && meant == b.choice(), v, "they meant option %d, and cast %d", meant, b.choice())
	}
}

func (t *town) gotReceipt(v *visit, e event) {
	r := &reader{rest: e.Signed}
	r.expect("\x01")
	cast, index, path, signed := r.take(len(ballot{})+32), r.u32(), r.path(), r.statement()
	body := &reader{rest: signed.body}
	body.expect("\x01")
	size, root := body.u32(), body.key()
	t.hold(ruleReceipt, r.end() == nil && body.end() == nil && included(cast, index, path, size, root), v, "a receipt does not lead to its root")
	t.hold(ruleReceipt, t.m.signedByMajority(signed, "receipt", t.office), v, "no majority of their office signed a receipt")
	v.saved[ballot(cast)] = bundle{root, size}
}

func (v *visit) hasReceipt(b ballot) bool {
	_, saved := v.saved[b]
	return saved
}

// checkVisit holds a visit against the sealed logs.
func (t *town) checkVisit(v *visit) {
	receipts := map[int]int{}
	for b := range v.saved {
		_, cast := v.cast[b]
		t.hold(ruleReceipt, cast, v, "they have a receipt for a ballot that they did not cast")
		receipts[b.referendum()]++
		t.hold(ruleCountedOnce, receipts[b.referendum()] == 1, v, "they have receipts for two ballots in referendum %d", b.referendum())
		if log := t.logs[b.referendum()]; log != nil {
			t.hold(ruleSaved, log.has(b), v, "the log of %s lacks their saved ballot", t.at(log.slot))
		} else {
			t.note("receipts of offices without a sealed log")
		}
	}
	lanes := map[key][36]byte{} // by token, its run and referendum
	for b := range v.cast {
		_, deposited := v.deposits[b]
		t.hold(ruleOneToken, deposited || v.mixed[b.run()], v, "they cast a token of run %x, and sent it no vector", b.run())
		lane, used := lanes[b.token()]
		t.hold(ruleUnlinked, !used || lane == b.lane(), v, "they used token %x in two runs or referenda", b.token())
		lanes[b.token()] = b.lane()
	}
	for _, e := range v.Events {
		switch e.What {
		case "mixing":
			t.checkMixedInTime(v, e)
		case "issued":
			t.checkIssued(v, e)
		case "left_out", "voided":
			script := t.transcripts[key(e.Run)]
			t.hold(ruleOutcome, script == nil || !slices.Contains(script.members, key(v.Credential)), v,
				"they gave up run %x, which spent their entitlement", e.Run)
		case "refused":
			t.checkRefusal(v, e)
		}
	}
	t.checkEnded(v)
	t.checkTold(v)
	t.checkAnswered(v)
	t.checkRelayedLeg(v)
	t.checkCrowd(v)
	t.noteService(v, receipts)
}

func (log *sealedLog) has(b ballot) bool {
	logged := log.ballots[b.token()]
	return logged != nil && *logged == b
}

// checkMixedInTime checks that a vector which spent an entitlement was sent before
// the close. The close waits for bundles, but never for a run that is not yet issued.
func (t *town) checkMixedInTime(v *visit, e event) {
	for q, log := range t.logs {
		if log.spent[key(v.Credential)] == key(e.Run) {
			late := e.At - t.closes(q)
			t.hold(ruleHours, late <= t.slack || !t.keepsTime(t.office), v, "a vector sent %.3f s after the close got a token in referendum %d", late, q)
		}
	}
}

func (t *town) checkIssued(v *visit, e event) {
	for _, q := range e.Referenda {
		log := t.logs[q]
		if log != nil && t.hold(ruleOutcome, log.spent[key(v.Credential)] == key(e.Run) && log.batches[key(e.Run)] != nil, v,
			"the log of %s lacks their token of run %x", t.at(log.slot), e.Run) {
			m := log.batches[key(e.Run)].polynomial.degree()
			t.hold(ruleFloor, m == e.Count, v, "they were told of %d members, and there are %d", e.Count, m)
		}
	}
}
