package main

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// breaches are planted one at a time in the true record. The checker must name
// the rule, in words that contain the second field. Changed data is not signed
// anew, so other rules may break too; the checker goes on past those.
var breaches = []struct {
	rule  rule
	words string
	plant func(*record)
}{
	{ruleSigned, "no majority signed the seal", func(r *record) { flipLast(r.published("TOP", "seal").Data) }},
	{ruleSigned, "no majority signed the outcome", func(r *record) { flipLast(r.seenOutcome().Signed) }},
	{ruleSigned, "a ballot's signature is false", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { log[1][80] ^= 1; return log })
	}},
	{ruleSigned, "a ballot's signature is false", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { flipLast(log[1]); return log })
	}},
	{ruleSigned, "a ballot's signature is false", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { log[1][70] ^= 1; return log })
	}},
	{ruleSigned, "a ballot's signature is false", func(r *record) { r.m.version = 3 - r.m.version }},
	{ruleReceipt, "no majority", func(r *record) {
		e := find(r.voter(), "receipt")
		reader := &reader{rest: e.Signed[1+167+4:]}
		reader.path()
		extra := len(reader.statement().signatures) - 1
		e.Signed = e.Signed[:len(e.Signed)-65*extra]
		e.Signed[len(e.Signed)-66] = 1
	}},
	{ruleReceipt, "does not lead to its root", func(r *record) { find(r.voter(), "receipt").Signed[140] ^= 1 }},
	{ruleReceipt, "that they did not cast", func(r *record) { *find(r.voter(), "receipt") = *find(r.voters()[1], "receipt") }},
	{ruleSaved, "lacks their saved ballot", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { return slices.DeleteFunc(log, r.isVotersBallot) })
	}},
	{ruleSaved, "lacks their saved ballot", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { log[slices.IndexFunc(log, r.isVotersBallot)][70] ^= 1; return log })
	}},
	{ruleProof, "no proof", func(r *record) { r.serveProofs(1) }},
	{ruleEligible, "they got tokens", func(r *record) { r.voter().Kind = "ineligible" }},
	{ruleEligible, "is not on the roll", func(r *record) { r.replaceMember(make([]byte, 32)) }},
	{ruleEligible, "the roll is not the manifest's", func(r *record) { flipLast(r.file("archive/offices/A/roll").Data) }},
	{ruleOneToken, "they got two tokens", func(r *record) {
		r.happens(event{What: "issued", Run: make([]byte, 32), Count: 20, Referenda: []int{0}})
	}},
	{ruleOneToken, "has two tokens", func(r *record) { r.replaceMember(r.voters()[1].Credential) }},
	{ruleOneToken, "tokens for", func(r *record) { r.resizeBatch(200) }},
	{ruleCountedOnce, "is counted twice", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { return slices.Insert(log, 1, log[1]) })
	}},
	{ruleCountedOnce, "is repeated", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { return append(log, log[0]) })
	}},
	{ruleCountedOnce, "receipts for two ballots", func(r *record) { r.happens(*find(r.voters()[1], "receipt")) }},
	{ruleNoStuffing, "did not issue token", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { log[1][40] ^= 1; return log })
	}},
	{ruleNoStuffing, "never came", func(r *record) {
		gone := r.voter()
		r.lines = slices.DeleteFunc(r.lines, func(l line) bool { return l.Voter == gone })
	}},
	{ruleNoStuffing, "sent it no vector", func(r *record) { find(r.voter(), "mixing").What = "retrying" }},
	{ruleAsChosen, "they meant option", func(r *record) { r.voter().Choices[0] ^= 1 }},
	{ruleExact, "its log gives", func(r *record) { r.published("A", "seal").Data = miscount(r.published("A", "seal").Data) }},
	{ruleExact, "its slots give", func(r *record) { r.published("TOP", "seal").Data = miscount(r.published("TOP", "seal").Data) }},
	{ruleExact, "its slots give", func(r *record) {
		a := r.published("A", "seal").Data
		r.published("P", "slots").Data = slices.Concat([]byte{1}, be32(2), []byte{1}, a, []byte{1}, a)
	}},
	{ruleFinal, "that a client got", func(r *record) { r.seenSeal().Hash[0] ^= 1 }},
	{ruleFinal, "the seal from TOP/1", func(r *record) { r.answers(20, top, "seal", miscount(r.published("TOP", "seal").Data)) }},
	{ruleFinal, "in its parent's slot", func(r *record) { r.published("P", "slots").Data = miscount(r.published("P", "slots").Data) }},
	{ruleFinal, "the slot of P has changed", func(r *record) {
		r.answers(20, top, "slots", slices.Concat([]byte{1}, be32(2), []byte{2}, be32(0), []byte{0}))
	}},
	{ruleWaits, "it sealed without B", func(r *record) {
		r.published("P", "slots").Data = slices.Concat([]byte{1}, be32(2), []byte{1}, r.published("A", "seal").Data, []byte{0})
	}},
	{ruleWaits, "false or repeated", func(r *record) {
		slots := r.published("TOP", "slots")
		slots.Data = bytes.Replace(slots.Data, []byte("\nsignature 1 "), []byte("\nsignature 0 "), 1)
	}},
	{ruleWaits, "failed before the close", func(r *record) { r.answers(5, top, "slots", r.published("TOP", "slots").Data) }},
	{ruleHours, "after the close is counted", func(r *record) { find(r.voter(), "cast").At = 15 }},
	{ruleHours, "after the close got a token", func(r *record) { find(r.voter(), "mixing").At = 15 }},
	{ruleHours, "before referendum 0 opened", func(r *record) { find(r.voter(), "issued").At = -1 }},
	{ruleNoCount, "the seal was served", func(r *record) { r.seenSeal().At = 13 }},
	{ruleNoCount, "tile/entries/000 was served", func(r *record) { r.answers(5, townA, "tile/entries/000", nil) }},
	{ruleNoCount, "the status is not as documented", func(r *record) {
		r.answers(5, townA, "/v1/status", []byte(`{"referenda":[{"id":"rail","yes":3}]}`))
	}},
	{ruleNoCount, "a series is not documented", func(r *record) {
		r.answers(5, townA, "/metrics", []byte(`referendum_tokens_issued_total{referendum="rail",option="yes"} 3`))
	}},
	{ruleNoCount, "it speaks of choices", func(r *record) { r.logs(`{"msg":"saved","choice":1}`) }},
	{ruleRefusal, "refused as closed is counted", func(r *record) {
		r.happens(event{At: 15, What: "refused", Detail: "closed", Final: true, Ballot: find(r.voter(), "cast").Ballot})
	}},
	{ruleRefusal, "as not_on_roll", func(r *record) { r.happens(event{What: "refused", Detail: "not_on_roll", Final: true}) }},
	{ruleRefusal, "as stranded", func(r *record) {
		r.happens(event{At: 3, What: "refused", Detail: "stranded", Final: true, Referenda: []int{0}})
	}},
	{ruleRefusal, "as served", func(r *record) { r.voter().Events = []event{{What: "refused", Detail: "served", Final: true}} }},
	{ruleSigned, "did not sign the refusal reserved", func(r *record) { r.happens(event{What: "refused", Detail: "reserved"}) }},
	{ruleSigned, "is another voter's", func(r *record) { r.happens(*find(r.refusedAs("served"), "refused")) }},
	{ruleRefusal, "mistook whether", func(r *record) { find(r.refusedAs("served"), "refused").Final = false }},
	{ruleRefusal, "no time to retry", func(r *record) {
		r.happens(event{What: "refused", Detail: "overloaded", Signed: find(r.refusedAs("served"), "refused").Signed})
	}},
	{ruleTold, "neither a token nor a refusal", func(r *record) { r.voter().Events = []event{{At: 1, What: "joined"}} }},
	{ruleTold, "were told closed", func(r *record) {
		r.voter().Events = []event{{At: 1, What: "joined"}, {At: 13, What: "refused", Detail: "closed", Final: true, Referenda: []int{0}, Signed: []byte{0}}}
	}},
	{ruleTold, "were told stranded", func(r *record) {
		r.lines = append(r.lines, line{Fault: &fault{Do: "skew", Office: townA, Replicas: []int{0}, To: 20}})
		v := r.voter()
		v.Began, v.Events = 13, []event{{At: 13, What: "joined"}, {At: 13, What: "refused", Detail: "stranded", Final: true, Referenda: []int{0}, Signed: []byte{0}}}
	}},
	{ruleTold, "neither a receipt nor a refusal", func(r *record) { find(r.voter(), "receipt").What = "retrying" }},
	{ruleTold, "had no answer", func(r *record) { r.abandon() }},
	{ruleTold, "stopped with an error", func(r *record) { r.happens(event{What: "failed", Detail: "unexpected frame"}) }},
	{ruleOutcome, "both issued tokens and was void", func(r *record) {
		body := slices.Concat([]byte{1}, find(r.voter(), "issued").Run, []byte{voidForBlame})
		r.lines = append(r.lines, line{Outcome: &sighting{Office: townA, Signed: slices.Concat(be32(townA), be32(len(body)), body, []byte{0})}})
	}},
	{ruleOutcome, "spent their entitlement", func(r *record) { r.happens(event{What: "left_out", Run: find(r.voter(), "issued").Run}) }},
	{ruleOutcome, "the log lacks the tokens", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { flipLast(log[0]); return log })
	}},
	{ruleFloor, "hidden among 19", func(r *record) { find(r.voter(), "issued").Count = 19 }},
	{ruleFloor, "are no crowd", func(r *record) { r.resizeBatch(19) }},
	{ruleBlame, "names them", func(r *record) {
		for _, l := range r.lines {
			if l.Voter != nil && l.Voter.Kind == "jammer" {
				l.Voter.Kind = "honest"
			}
		}
	}},
	{ruleBlame, "refused as a cheat", func(r *record) { r.happens(event{What: "refused", Detail: "blamed", Final: true}) }},
	{ruleUnlinked, "sent their token by name", func(r *record) { r.happens(event{What: "leaked"}) }},
	{ruleUnlinked, "while they might hold a token", func(r *record) { r.happens(event{What: "joined"}) }},
	{ruleUnlinked, "not their relay", func(r *record) { find(r.voter(), "dialled").Server = server{townA, 0} }},
	{ruleUnlinked, "it holds the token", func(r *record) { r.logs(fmt.Sprintf("token=%x", find(r.voter(), "cast").Ballot[38:70])) }},
	{ruleUnlinked, "a client's address", func(r *record) { r.logs("joined from=127.200.0.9:4000") }},
	{ruleUnlinked, "order of their tags", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { log[1], log[2] = log[2], log[1]; return log })
	}},
	{ruleUnlinked, "in two runs or referenda", func(r *record) {
		again := *find(r.voter(), "cast")
		again.Ballot = bytes.Clone(again.Ballot)
		again.Ballot[20] ^= 1
		r.happens(again)
	}},
	{ruleRelay, "is the first relay of run", func(r *record) { find(r.voter(), "cast").Server[1]++ }},
	{ruleRelay, "no fresh connection", func(r *record) { find(r.voter(), "invited").At += 30 }},
	{ruleRelay, "before their deposit", func(r *record) { find(r.voter(), "cast").What = "retrying" }},
	{ruleRelay, "not between the invitation", func(r *record) { r.happens(*find(r.voter(), "cast")) }},
	{ruleRelay, "a deposited ballot again", func(r *record) { r.happens(event{What: "cast", Ballot: find(r.voter(), "cast").Ballot}) }},
	{ruleRelay, "a ballot by itself", func(r *record) { find(r.voter(), "cast").Detail = "" }},
	{ruleRelay, "on another connection", func(r *record) {
		r.happens(*find(r.voter(), "dialled"))
		r.happens(event{What: "voided", Detail: "blame", Run: make([]byte, 32)})
	}},
	{ruleDeposit, "and 1 are not", func(r *record) {
		r.rewriteLog(func(log [][]byte) [][]byte { return slices.DeleteFunc(log, r.isVotersBallot) })
		*find(r.voter(), "receipt") = event{What: "vanished"}
	}},
	{ruleDeposit, "with no fault before the close", func(r *record) { r.loseBatch() }},
	{ruleWhole, "in parts of [1 ", func(r *record) { r.receiptAlone(r.voter()) }},
	{ruleWhole, "a bundle of 1 came", func(r *record) {
		// The rest of the batch fetch no receipts, so only the size gives the split away.
		alone := r.voter()
		r.receiptAlone(alone)
		r.dropReceipts(func(v *voter, _ ballot) bool { return v != alone })
	}},
	{ruleWhole, "in parts of [1 ", func(r *record) {
		// Even a bundle that must be split keeps each lane together.
		run := find(r.voter(), "issued").Run
		r.rewriteLog(func(log [][]byte) [][]byte {
			i := slices.IndexFunc(log, func(entry []byte) bool { return entry[1] == 1 && bytes.Equal(entry[2:34], run) })
			log[i] = slices.Concat(log[i][:66], be32(maxBundle + 1)[2:], make([]byte, 16*(maxBundle+1)))
			return log
		})
		r.receiptAlone(r.voter())
	}},
	{ruleCrowd, "refused as no crowd", func(r *record) {
		r.happens(event{What: "refused", Detail: "no_crowd", Ballot: find(r.voter(), "cast").Ballot})
	}},
	{ruleCrowd, "refused as no crowd", func(r *record) { r.happens(event{What: "retrying", Detail: "refused: no crowd"}) }},
	{ruleCrowd, "among only 1 ballots", func(r *record) { r.thinBatch(1) }},
	{ruleCrowd, "among only 9 ballots", func(r *record) { r.thinBatch(r.m.floor/2 - 1) }},
	{ruleWithheld, "was withheld", func(r *record) { r.happens(event{What: "failed", Detail: "it was kept back"}) }},
	{ruleStatus, "two leaders", func(r *record) {
		r.answers(5, province, "/v1/status", []byte(`{"leader":1,"term":9}`))
		r.answers(6, province, "/v1/status", []byte(`{"leader":2,"term":9}`))
	}},
	{ruleStatus, "with 999 tokens", func(r *record) {
		r.answers(5, townA, "/v1/status", []byte(`{"referenda":[{"id":"rail","tokens_issued":999}]}`))
	}},
}

func TestEachPlantedBreachIsFound(t *testing.T) {
	planted := map[rule]bool{}
	for _, breach := range breaches {
		planted[breach.rule] = true
		for _, version := range versions {
			t.Run(fmt.Sprintf("version %d, %s: %s", version, breach.rule, breach.words), func(t *testing.T) {
				t.Parallel()
				r := loadVersion(t, version)
				breach.plant(r)
				found := r.check()
				r.wantStatus(found, 2)
				if said := strings.Join(found.examples[breach.rule], "\n"); !strings.Contains(said, breach.words) {
					t.Errorf("the rule found only: %s", said)
				}
			})
		}
	}
	for _, rule := range rules {
		if !planted[rule] {
			t.Errorf("no breach of %s is planted", rule)
		}
	}
}

func TestOnlyAFaultAtItsOfficeOrRelayExcusesALostBatch(t *testing.T) {
	r := load(t)
	relay := r.m.offices[townA].relays[0]
	for _, c := range []struct {
		fault   fault
		excused bool
	}{
		{fault{Office: townA, Replicas: []int{0}, To: 20}, true},
		{fault{Office: relay[0], Replicas: relay[1:], To: 20}, true},
		{fault{Office: top, Replicas: []int{0}, To: 20}, false},
		{fault{Office: townA, Replicas: []int{0}, From: 15, To: 20}, false},
	} {
		expectExcuse(t, ruleDeposit, (*record).loseBatch, c.fault, c.excused)
	}
}

// expectExcuse plants a breach beside a fault.
func expectExcuse(t *testing.T, broken rule, plant func(*record), f fault, want bool) {
	t.Helper()
	r := load(t)
	plant(r)
	r.lines = append(r.lines, line{Fault: &f})
	if excused := r.check().broken[broken] == 0; excused != want {
		t.Errorf("%+v: excused is %v", f, excused)
	}
}

func TestOnlyARecentFaultAtTheirOfficeOrRelayExcusesAVoterWithoutAnAnswer(t *testing.T) {
	relay := load(t).m.offices[townA].relays[0]
	for _, c := range []struct {
		fault   fault
		excused bool
	}{
		{fault{Office: townA, Replicas: []int{0, 1, 2}, To: 1e9}, true},
		{fault{Office: relay[0], Replicas: relay[1:], To: abandonedAt - longestDial + 1}, true},
		{fault{Office: townA, Replicas: []int{0}, To: abandonedAt - longestDial - 1}, false},
		{fault{Office: top, Replicas: []int{0}, To: 1e9}, false},
	} {
		expectExcuse(t, ruleTold, (*record).abandon, c.fault, c.excused)
	}
}

func TestHalfTheFloorIsACrowd(t *testing.T) {
	r := load(t)
	r.thinBatch(r.m.floor / 2)
	if found := r.check(); found.broken[ruleCrowd] > 0 {
		t.Error(found.examples[ruleCrowd])
	}
}

func flipLast(b []byte) { b[len(b)-1] ^= 1 }

// receiptAlone gives a voter the receipt of a bundle that has only their ballot.
func (r *record) receiptAlone(v *voter) {
	e := find(v, "receipt")
	cast := e.Signed[1:][:167]
	root := treeRoot([][]byte{cast})
	e.Signed = slices.Concat([]byte{1}, cast, be32(0), []byte{0}, be32(townA), be32(37), []byte{1}, be32(1), root[:], []byte{0})
}

// dropReceipts has some voters vanish in place of getting a receipt.
func (r *record) dropReceipts(of func(*voter, ballot) bool) {
	for _, l := range r.lines {
		if l.Voter == nil {
			continue
		}
		for i, e := range l.Voter.Events {
			if e.What == "receipt" && of(l.Voter, ballot(e.Signed[1:])) {
				l.Voter.Events[i] = event{What: "vanished"}
			}
		}
	}
}

// loseBatch takes out all the ballots and receipts of the voter's run, and the faults that could excuse it.
func (r *record) loseBatch() {
	r.lines = slices.DeleteFunc(r.lines, func(l line) bool { return l.Fault != nil })
	run := key(find(r.voter(), "issued").Run)
	r.rewriteLog(func(log [][]byte) [][]byte {
		return slices.DeleteFunc(log, func(entry []byte) bool { return entry[1] == 2 && key(entry[2:]) == run })
	})
	r.dropReceipts(func(_ *voter, b ballot) bool { return b.run() == run })
}

const abandonedAt = 30

// abandon leaves the voter waiting for their receipt, and takes out the faults that could excuse it.
func (r *record) abandon() {
	r.lines = slices.DeleteFunc(r.lines, func(l line) bool { return l.Fault != nil })
	*find(r.voter(), "receipt") = event{At: abandonedAt, What: "abandoned"}
}

// thinBatch leaves so many ballots of the voter's run in the log, their own among them.
func (r *record) thinBatch(ballots int) {
	run := key(find(r.voter(), "issued").Run)
	r.rewriteLog(func(log [][]byte) [][]byte {
		return slices.DeleteFunc(log, func(entry []byte) bool {
			if entry[1] != 2 || key(entry[2:]) != run || r.isVotersBallot(entry) {
				return false
			}
			ballots--
			return ballots <= 0
		})
	})
}

// refusedAs gives a voter of town A whose last refusal is of a kind.
func (r *record) refusedAs(detail string) *voter {
	return r.lines[slices.IndexFunc(r.lines, func(l line) bool {
		return l.Voter != nil && l.Voter.Office == townA && find(l.Voter, "refused") != nil && find(l.Voter, "refused").Detail == detail
	})].Voter
}

func (r *record) isVotersBallot(entry []byte) bool {
	return bytes.Equal(entry, find(r.voter(), "cast").Ballot)
}

func (r *record) seenOutcome() *sighting {
	return r.lines[slices.IndexFunc(r.lines, func(l line) bool { return l.Outcome != nil })].Outcome
}

func (r *record) seenSeal() *sighting {
	return r.lines[slices.IndexFunc(r.lines, func(l line) bool { return l.Seal != nil })].Seal
}

// replaceMember puts another credential in the voter's place in their run.
func (r *record) replaceMember(credential []byte) {
	file := r.file(fmt.Sprintf("archive/offices/A/transcripts/%x", find(r.voter(), "issued").Run))
	file.Data = bytes.Replace(file.Data, r.voter().Credential, credential, 1)
}

func (r *record) resizeBatch(tokens int) {
	r.rewriteLog(func(log [][]byte) [][]byte {
		log[0] = slices.Concat(log[0][:66], be32(tokens)[2:], make([]byte, 16*tokens))
		return log
	})
}

func (r *record) logs(text string) {
	log := r.file("replicas/A.0.log")
	log.Data = append(log.Data, text+"\n"...)
}
