package main

import (
	"bytes"
	"slices"
)

// town checks one municipal office against its voters.
type town struct {
	*checker
	office int
	name   place

	roll        [][]byte
	transcripts map[key]*transcript
	logs        map[int]*sealedLog // by referendum; only those that could be had
	visits      map[key]*visit     // by credential
	owners      map[key]*visit     // by token
	cheats      map[key]bool
	hasVerdicts bool                       // the published list could be had
	fates       map[key]*[verdict + 1]bool // the kinds of outcome seen of each run
}

func (c *checker) checkTown(o int) {
	t := &town{
		checker: c, office: o, name: place(c.m.offices[o].id),
		transcripts: map[key]*transcript{}, logs: map[int]*sealedLog{}, visits: map[key]*visit{},
		owners: map[key]*visit{}, cheats: map[key]bool{}, fates: map[key]*[verdict + 1]bool{},
	}
	for _, relay := range c.m.offices[o].relays {
		c.hold(ruleUnlinked, relay[0] != o, t.name, "it is its own relay")
	}
	for _, q := range c.m.held(o) {
		if s := (slot{o, q}); c.seals[s] != nil && c.owed(s, t.readRoll()) {
			if log := t.recount(s); log != nil {
				t.logs[q] = log
			}
		}
	}
	for _, v := range c.h.offices[o].voters {
		c.hold(missing, t.visits[key(v.Credential)] == nil, v, "the voter stands twice in the histories")
		t.visits[key(v.Credential)] = t.follow(v)
	}
	t.checkOutcomes()
	for _, v := range t.visits {
		t.checkVisit(v)
	}
	t.checkBundles()
	for _, log := range t.logs {
		t.checkOrigins(log)
	}
}

func (t *town) readRoll() error {
	if t.roll != nil {
		return nil
	}
	file, err := t.data.get(t.office, "roll")
	if err != nil {
		return err
	}
	r := &reader{rest: file}
	r.expect("referendum roll\n\x01")
	t.roll = make([][]byte, r.count())
	for i := range t.roll {
		t.roll[i] = r.take(32)
	}
	o := &t.m.offices[t.office]
	t.hold(ruleEligible, r.end() == nil && len(t.roll) == o.electorate && treeRoot(t.roll) == o.rollRoot &&
		slices.IsSortedFunc(t.roll, bytes.Compare), t.name, "the roll is not the manifest's")
	return nil
}

func (t *town) onRoll(credential key) bool {
	_, found := slices.BinarySearchFunc(t.roll, credential[:], bytes.Compare)
	return found
}

// checkOutcomes holds what voters were told of each run, and the published
// verdicts, against each other and against the logs.
func (t *town) checkOutcomes() {
	for _, seen := range t.h.offices[t.office].outcomes {
		signed, err := parseStatement(seen.Signed)
		t.hold(ruleSigned, err == nil && t.m.signedByMajority(signed, "outcome", t.office), t.name, "no majority signed the outcome at %.3f s", seen.At)
		t.sawOutcome(signed.body)
	}
	for _, log := range t.logs {
		if file, err := t.data.get(t.office, "verdicts"); t.owed(log.slot, err) {
			t.hasVerdicts = true
			r := t.signedList(t.office, "verdicts", file)
			for range r.count() {
				t.sawOutcome(r.bytes())
			}
		}
		break // one list serves all the referenda
	}
	for run, fate := range t.fates {
		tokens := fate[issued] || t.transcripts[run] != nil
		t.hold(ruleOutcome, !tokens || !fate[void] && !fate[voidForBlame] && !fate[verdict], t.name, "run %x both issued tokens and was void", run)
		t.hold(ruleOutcome, !fate[void] || !fate[verdict], t.name, "run %x has a verdict, and was also void without one", run)
	}
}

func (t *town) sawOutcome(body []byte) {
	out, err := parseOutcome(body)
	if !t.hold(ruleSigned, err == nil, t.name, "an outcome: %v", err) {
		return
	}
	if t.fates[out.run] == nil {
		t.fates[out.run] = new([verdict + 1]bool)
	}
	t.fates[out.run][out.kind] = true
	for q, told := range out.polynomials {
		t.hold(ruleFloor, told.degree() >= t.m.floor, t.name, "run %x issued only %d tokens", out.run, told.degree())
		if log := t.logs[q]; log != nil {
			b := log.batches[out.run]
			t.hold(ruleOutcome, b != nil && bytes.Equal(b.polynomial, told), t.at(log.slot), "the log lacks the tokens that run %x issued", out.run)
		}
	}
	for _, cheat := range out.cheats {
		t.cheats[cheat] = true
		if v := t.visits[cheat]; v != nil {
			t.hold(ruleBlame, v.Kind == "jammer", v, "the verdict of run %x names them", out.run)
		}
	}
}

// checkOrigins checks that all in a log came from voters, and that what they
// were promised can be proved.
func (t *town) checkOrigins(log *sealedLog) {
	var saved []*ballot
	for token, b := range log.ballots {
		where, logged := t.logKeys[token]
		t.hold(ruleUnlinked, !logged, where, "it holds the token %x", token)
		v := t.owners[token]
		if v == nil {
			t.hold(ruleNoStuffing, !t.h.whole, t.at(log.slot), "nobody cast token %x", token)
			continue
		}
		at, cast := v.cast[*b]
		t.hold(ruleNoStuffing, cast, v, "the log has a ballot of their token that they did not cast")
		late := at - t.closes(log.referendum)
		t.hold(ruleHours, late <= t.slack || !t.keepsTime(t.office), v, "a ballot first sent %.3f s after the close is counted", late)
		if v.hasReceipt(*b) {
			saved = append(saved, b)
		} else {
			t.note("ballots counted whose receipt never reached the voter")
		}
	}
	for member, run := range log.spent {
		if v := t.visits[member]; v != nil {
			t.hold(ruleNoStuffing, v.mixed[run], v, "they are a member of run %x, and sent it no vector", run)
		} else {
			t.hold(ruleNoStuffing, !t.h.whole, t.at(log.slot), "member %x never came", member)
		}
	}
	if t.data.live != nil {
		t.checkProofs(log, saved)
	}
}
