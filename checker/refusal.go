package main

import "slices"

// refusalCodes names the codes of docs/protocol.md as docs/history.md does.
var refusalCodes = []string{
	1: "unavailable", "overloaded", "reserved", "backoff", "timed_out", "not_open", "not_sealed", "superseded",
	"malformed", "not_on_roll", "served", "closed", "stranded", "blamed", "bad_ballot", "token_used", "not_in_log",
}

const firstFinalCode = 9

// checkRefusal checks that a final refusal tells the truth.
func (t *town) checkRefusal(v *visit, e event) {
	if e.noCrowd() {
		return // checkCrowd reports it, final or not
	}
	t.hold(ruleRefusal, e.Final == (slices.Index(refusalCodes, e.Detail) >= firstFinalCode), v, "the client mistook whether %s is final", e.Detail)
	if e.Signed != nil || e.Ballot == nil {
		t.checkSignedRefusal(v, e)
	}
	if !e.Final {
		return
	}
	if e.Ballot != nil {
		t.checkRefusedBallot(v, e)
		return
	}
	credential := key(v.Credential)
	var truthful bool
	switch e.Detail {
	case "not_on_roll":
		truthful = v.Kind == "ineligible" && !t.onRoll(credential)
	case "blamed":
		t.hold(ruleBlame, v.Kind == "jammer", v, "they were refused as a cheat")
		truthful = t.cheats[credential] || !t.hasVerdicts
	case "served":
		truthful = len(v.mixed) > 0
		for _, q := range e.Referenda {
			if log := t.logs[q]; log != nil && e.At < t.closes(q)-t.m.lastCall {
				_, spent := log.spent[credential]
				truthful = truthful && spent
			}
		}
	case "closed", "stranded":
		early := func(q int) bool { return e.At < t.closes(q)-t.m.lastCall-t.slack }
		truthful = !t.keepsTime(t.office) || !slices.ContainsFunc(e.Referenda, early)
	default:
		truthful = v.Kind == "jammer" && e.Detail == "malformed"
	}
	t.hold(ruleRefusal, truthful, v, "they were refused at %.3f s as %s %v, without cause", e.At, e.Detail, e.Referenda)
}

func (t *town) checkSignedRefusal(v *visit, e event) {
	signed, err := parseStatement(e.Signed)
	r := &reader{rest: signed.body}
	code, retry, whom := r.u8(), r.u32(), r.key()
	var referenda []int
	for range r.count() {
		referenda = append(referenda, r.u32())
	}
	t.hold(ruleSigned, err == nil && t.m.signedBy(signed, "refusal", t.office, 1), v, "their office did not sign the refusal %s", e.Detail)
	t.hold(ruleSigned, r.end() == nil && code < len(refusalCodes) && refusalCodes[code] == e.Detail && slices.Equal(referenda, e.Referenda), v,
		"the history has a refusal as %s %v, and its signed bytes have the code %d %v", e.Detail, e.Referenda, code, referenda)
	t.hold(ruleSigned, whom == key(v.Credential) || whom == key{} && !e.Final || e.Ballot != nil, v, "the refusal %s is another voter's", e.Detail)
	t.hold(ruleRefusal, e.Detail != "overloaded" || retry > 0, v, "a full office named no time to retry")
}

func (t *town) checkRefusedBallot(v *visit, e event) {
	b := ballot(e.Ballot)
	t.hold(ruleRefusal, !v.hasReceipt(b), v, "one ballot was both saved and refused as %s", e.Detail)
	log := t.logs[b.referendum()]
	if log == nil {
		return
	}
	t.hold(ruleRefusal, !log.has(b), v, "a ballot that was refused as %s is counted", e.Detail)
	var truthful bool
	switch e.Detail {
	case "token_used":
		truthful = log.ballots[b.token()] != nil
	case "closed":
		truthful = e.At >= t.closes(log.referendum)-t.slack || !t.keepsTime(t.office)
	}
	t.hold(ruleRefusal, truthful, v, "a ballot was refused at %.3f s as %s, without cause", e.At, e.Detail)
}
