package check

import (
	"slices"
	"sync"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

var (
	withPools = federationtest.New(federationtest.Spec{Offices: threeOffices})
	pool      = recordtest.NewPool(withPools, town, 0)
)

// The places of a lodger's events.
const sent, held, lodged = 1, 2, 3

func lodges(resident int) history.Event {
	_, secret := pool.Lodgement(resident)
	return history.Event{At: 5, What: history.Lodging, Referenda: []int{0}, Token: secret.Token(), Choice: secret.Choice}
}

func hears(resident, position int) history.Event {
	receipt := pool.Receipt(resident, position)
	e := history.Event{At: 6, What: history.Receipted, Token: receipt.Secret.Token(), Signed: receipt.Encode()}
	if receipt.Held() {
		e.What, e.Referenda = history.Held, []int{0}
	}
	return e
}

// yields is the refusal of a second device, which is shown the first one's lodgement.
func yields(resident int) history.Event {
	return history.Event{At: 7, Device: 1, What: history.Refused, Detail: "served", Final: true, Referenda: []int{0}, Standing: hears(resident, 0).Signed}
}

var visits = sync.OnceValue(func() (all [members][]history.Event) {
	for i := range all {
		all[i] = []history.Event{{At: 4, What: history.Joined}, lodges(i), hears(i, record.Held), hears(i, i)}
	}
	return all
})

// lodgedVote has every promise kept to 20 voters, who were held, saved and mixed.
func lodgedVote() *vote {
	v := soundVote()
	v.manifest, v.voters, v.notServed = withPools.Manifest, v.voters[:members], nil
	v.batch.Run = record.PoolRun(0, 0)
	for i, voter := range v.voters {
		voter.Events = slices.Clone(visits()[i])
		voter.Choices[0], v.batch.Ballots[i].Token = voter.Events[sent].Choice, voter.Events[sent].Token
	}
	v.setTotal(record.Tally{Tokens: members, Lodged: members, Counts: []uint64{7, 7, 6}})
	return v
}

func (v *vote) setTotal(tally record.Tally) {
	v.Totals[Place{top, 0}], v.Totals[Place{town, 0}] = Total{Tally: tally}, Total{Tally: tally}
}

// list has a voter refused, and listed as not served.
func (v *vote) list(voter *history.Voter, code protocol.Code) {
	e := refused(voter.Resident, code, hardStop)
	e.Signed = protocol.Refusal{Code: code, Subject: voter.Credential, Referenda: []int{0}}.Sign(withPools.Signer(town, 0))
	voter.Events = append(voter.Events, e)
	v.notServed = append(v.notServed, voter.Credential)
}

// missFloor leaves 19 voters held until the close.
func (v *vote) missFloor() {
	v.voters, v.batch.Members = v.voters[:members-1], nil
	for _, voter := range v.voters {
		voter.Events = voter.Events[:lodged]
		v.list(voter, protocol.Stranded)
	}
	v.setTotal(total(0, 0).Tally)
}

// turnOneAway adds a punctual voter, who is refused and listed.
func (v *vote) turnOneAway(code protocol.Code) {
	voter := *v.voters[0]
	voter.Resident, voter.Credential, voter.Events = members, credential(members), slices.Clone(voter.Events[:sent])
	v.voters = append(v.voters, &voter)
	v.list(&voter, code)
}

// leaveAfter has the first voter go for good after one of their events.
func (v *vote) leaveAfter(event int) {
	v.voters[0].Events = append(v.voters[0].Events[:event+1], history.Event{What: history.Vanished})
}

func TestLodgingThatBreaksNoPromiseIsNoViolation(t *testing.T) {
	for name, plant := range map[string]func(*vote){
		"a sound vote":              func(*vote) {},
		"a retry":                   func(v *vote) { v.add(v.voters[0].Events...) },
		"one who leaves unanswered": func(v *vote) { v.leaveAfter(sent) },
		"one who leaves when held":  func(v *vote) { v.leaveAfter(held) },
		"a second device":           func(v *vote) { v.add(yields(0)) },
		"a pool below its floor":    (*vote).missFloor,
		"a latecomer in it":         func(v *vote) { v.missFloor(); v.voters[0].Arrival = lastCall + 1 },
		"an outage until the end":   func(v *vote) { v.turnOneAway(protocol.HardStop); v.Faults = down },
	} {
		v := lodgedVote()
		plant(v)
		if lines, lost := v.judge(t); len(lines) > 0 || lost > 0 {
			t.Errorf("%s: %d lost, and %q", name, lost, lines)
		}
	}
}

func TestEachPromiseBrokenToALodgerIsFound(t *testing.T) {
	expectFound(t, lodgedVote, []breach{
		{saved, "does not have that ballot", func(v *vote) { v.batch.Ballots = v.batch.Ballots[1:] }},
		{saved, "does not have that ballot", func(v *vote) { v.missFloor(); v.add(hears(0, 0)) }},
		{saved, "position 20 of the pool", func(v *vote) { v.voters[0].Events[lodged] = hears(0, members) }},
		{saved, "held in a pool that reached its floor", func(v *vote) { v.leaveAfter(held); v.batch.Ballots = v.batch.Ballots[1:] }},
		{saved, "not for their lodgement", func(v *vote) { v.voters[0].Events[lodged].Signed = hears(1, 1).Signed }},
		{saved, "held or saved", func(v *vote) { v.voters[0].Events[held].What = history.Receipted }},
		{saved, "false receipt", func(v *vote) {
			receipt := pool.Receipt(0, 0)
			receipt.Position = record.Held
			v.voters[0].Events[held].Signed = receipt.Encode()
		}},
		{counted, "no ballot that they lodged", func(v *vote) { v.leaveAfter(sent); v.batch.Ballots[0].Token = sig.PublicKey{9} }},
		{counted, "no ballot of theirs", func(v *vote) {
			v.leaveAfter(sent)
			v.batch.Ballots, v.notServed = v.batch.Ballots[1:], []sig.PublicKey{credential(0)}
		}},
		{once, "the same position", func(v *vote) { v.voters[0].Events[lodged] = hears(0, 1) }},
		{once, "(ineligible) had a lodgement taken", func(v *vote) { v.voters[0].Kind = scenario.Ineligible }},
		{once, "two lodgements taken", func(v *vote) {
			second, word := lodges(30), hears(0, record.Held)
			word.Token = second.Token
			v.add(second, word)
		}},
		{exact, "does not open to their choice", func(v *vote) { v.voters[0].Choices[0], v.voters[0].Events[sent].Choice = 1, 1 }},
		{exact, "another choice cast", func(v *vote) { v.voters[0].Choices[0] = 1 }},
		{exact, "what voters cast", func(v *vote) { v.setTotal(record.Tally{Tokens: members, Lodged: members, Counts: []uint64{8, 6, 6}}) }},
		{exact, "what voters cast", func(v *vote) { v.setTotal(record.Tally{Tokens: members, Counts: []uint64{7, 7, 6}}) }},
		{anonymous, "has only 19 members", func(v *vote) { v.batch.Members = v.batch.Members[1:] }},
		{anonymous, "in a run and the pool", func(v *vote) { v.voters[0].Events[sent].Token = ballot(0, 0).Token; v.add(deposit(ballot(0, 0))) }},
		{hours, "before the opening", func(v *vote) { v.voters[0].Events[held].At = opens - 1 }},
		{hours, "came after the close", func(v *vote) { v.voters[0].Arrival = closes + 1 }},
		{hours, "after the hard stop", func(v *vote) { v.voters[0].Events[sent].At = hardStop + 1 }},
		{told, "did not sign for", func(v *vote) { v.add(yields(1)) }},
		{told, "refused as stranded", func(v *vote) { v.turnOneAway(protocol.Stranded); v.Faults = down }},
		{told, "refused as stranded", func(v *vote) {
			v.missFloor()
			v.voters[0].Arrival, v.voters[0].Events = lastCall+1, slices.Delete(v.voters[0].Events, sent, lodged)
		}},
		{told, "refused as stranded", func(v *vote) { v.missFloor(); v.voters[0].Arrival = closes + 1 }},
		{told, "refused as no_relay", func(v *vote) { v.turnOneAway(protocol.NoRelay); v.Faults = down }},
		{told, "had no answer", func(v *vote) { v.voters[0].Events = v.voters[0].Events[:lodged] }},
		{punctual, "there was time to lodge", func(v *vote) { v.turnOneAway(protocol.HardStop) }},
		{punctual, "does not list them", func(v *vote) { v.missFloor(); v.leaveAfter(held); v.notServed = v.notServed[1:] }},
		{punctual, "20 voters who stayed were stranded", func(v *vote) { v.missFloor(); v.turnOneAway(protocol.Stranded) }},
	})
}
