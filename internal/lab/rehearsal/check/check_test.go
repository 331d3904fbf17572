package check

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"referendum/api"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
)

var (
	first   = ballot(0, 1)
	killed  = []history.Fault{{Do: scenario.Kill, Office: town, Replicas: []int{0}, From: 20, To: 25}}
	down    = []history.Fault{{Do: scenario.Kill, Office: town, Replicas: []int{0, 1}, From: 20, To: 45}}
	oneGone = []history.Fault{{Do: scenario.Kill, Office: town, Replicas: []int{0}, From: 20, To: history.Never}}
	skewed  = []history.Fault{{Do: scenario.Skew, Office: town, Replicas: []int{0}, From: 20, To: 35}}
)

func (v *vote) status(at float64, fields string) {
	v.answer(at, town, -1, "/v1/status", []byte(`{"leader": -1, `+fields+`}`))
}

func (v *vote) slots(at float64, fillings ...record.Filling) {
	v.answer(at, top, 0, "slots", api.EncodeFillings(fillings))
}

// loseBallot leaves the first voter a member of the batch, with no ballot in it and no word of the run's end.
func (v *vote) loseBallot() {
	v.batch.Ballots, v.voters[0].Events = v.batch.Ballots[1:], append(v.voters[0].Events[:issued], history.Event{What: history.Vanished})
	v.Totals[Place{town, 0}].Counts[1], v.Totals[Place{top, 0}].Counts[1] = 0, 0
}

func TestWhatBreaksNoPromiseIsNoViolation(t *testing.T) {
	for name, test := range map[string]struct {
		lost  int64
		plant func(*vote)
	}{
		"a sound vote": {0, func(*vote) {}},
		"a late read":  {0, func(v *vote) { v.voters[0].Events[invited].At = hardStop + 1 }},
		"a retry":      {0, func(v *vote) { v.add(v.voters[0].Events...) }},
		"a rerun":      {0, func(v *vote) { v.add(inRun(history.Mixing, otherRun), inRun(history.Voided, otherRun)) }},
		"a refusal that another replica overrules": {0, func(v *vote) {
			v.voters[0].Events = slices.Insert(v.voters[0].Events, invited, refused(0, protocol.Closed, 4))
		}},
		"true answers": {0, func(v *vote) {
			v.status(9, `"referenda": [{"id": "federal", "phase": "open", "tokens_issued": 7}]`)
			v.slots(9, record.Filling{}, record.Filling{})
			v.slots(31, sealOf(19, 1), recordtest.Failed(offices, 0, village, "fire"))
			v.answer(31, town, 0, "seal", encoded(sealOf(19, 1).Seal.Statement))
			v.serverLog = "msg=serving address=127.5.0.1:9000"
		}},
		"no answer after a fault":            {0, func(v *vote) { v.voters[members].Events, v.Faults = v.voters[members].Events[:1], killed }},
		"a join that a fault held up":        {0, func(v *vote) { v.refuseLast(protocol.Closed, 29); v.Faults = killed }},
		"a lost ballot of a failed town":     {1, func(v *vote) { v.loseBallot(); v.failed = true }},
		"a floor that an outage stranded":    {0, func(v *vote) { v.strandFloor(); v.Faults = down }},
		"no count after an outage, owned up": {0, func(v *vote) { v.unlist(); v.uncounted, v.Faults = 79, down }},
		"a wait cut short by an outage":      {0, func(v *vote) { v.cutShort, v.Faults = 1, down }},
		"a wait cut short by overload":       {0, func(v *vote) { v.retryLast(nil); v.cutShort = 1 }},
		"a seal that could not count, after overload": {0, func(v *vote) {
			v.retryLast(nil)
			v.uncounted = 78
		}},
		"a latecomer who is dated early":     {0, func(v *vote) { v.beginLast(lastCall+slack+0.74, 1500) }},
		"no count of a latecomer":            {0, func(v *vote) { v.unlist(); v.voters[members].Began = lastCall + 0.001 }},
		"no count of one who came back late": {0, func(v *vote) { v.leaveLast(lastCall + 1) }},
		"no count in a failed town":          {0, func(v *vote) { v.unlist(); v.failed = true }},
		"a majority of wrong clocks": {0, func(v *vote) {
			v.Seen[0].At, v.moreFields = 20, `"faults": [{"do": "skew", "offices": "TOWN", "replicas": "majority", "by_s": 10}],`
		}},
	} {
		v := soundVote()
		test.plant(v)
		if lines, lost := v.judge(t); len(lines) > 0 || lost != test.lost {
			t.Errorf("%s: %d lost, and %q", name, lost, lines)
		}
	}
}

type breach struct {
	broken promise
	says   string
	plant  func(*vote)
}

var ballotBreaches = []breach{
	{saved, "does not have that ballot", func(v *vote) { v.batch.Ballots = v.batch.Ballots[1:] }},
	{saved, "does not have that ballot", func(v *vote) { v.batch.Ballots[0] = ballot(0, 0) }},
	{saved, "not for their ballot", func(v *vote) { v.add(v.voters[5].Events[receipted]) }},
	{saved, "false receipt", func(v *vote) { signed := v.voters[0].Events[receipted].Signed; signed[len(signed)-9] ^= 1 }},
	{counted, "no ballot of theirs", (*vote).loseBallot},
	{counted, "no ballot of theirs", func(v *vote) { v.loseBallot(); v.notServed = append(v.notServed, credential(members)) }},
	{counted, "no ballot of theirs", func(v *vote) { v.loseBallot(); v.notServed = append(v.notServed, credential(0)) }},
	{counted, "told to give up", func(v *vote) { v.voters[0].Events[issued].What = history.LeftOut }},
	{once, "got two tokens", func(v *vote) { v.add(inRun(history.Issued, otherRun)) }},
	{once, "(ineligible) got a token", func(v *vote) { v.voters[0].Kind = scenario.Ineligible }},
	{once, "receipts for two ballots", func(v *vote) { v.add(deposit(ballot(0, 0)), receipts(ballot(0, 0))[0]) }},
	{once, "two ballots in the log", func(v *vote) { v.add(deposit(ballot(2, 0))) }},
	{once, "the same token as", func(v *vote) { v.add(deposit(ballot(2, 1))) }},
	{once, "21 ballots from 20 tokens", func(v *vote) { v.batch.Ballots = append(v.batch.Ballots, first) }},
	{once, "does not have that batch", func(v *vote) { v.batch.Run = otherRun }},
	{once, "19 of the voters got one", func(v *vote) { v.batch.Members[0] = 50 }},
	{once, "sent it no vector", func(v *vote) { v.voters[0].Events[mixing].What = history.Resumed }},
	{once, "is void, and the log has its tokens", func(v *vote) { v.joinFirst(); *v.refuseLast(protocol.Stranded, 29) = inRun(history.Voided, run) }},
	{once, "ended in a verdict", func(v *vote) { v.verdicts = []record.Outcome{{Run: run}} }},
	{anonymous, "has only 19 members", func(v *vote) { v.batch.Members = v.batch.Members[1:] }},
	{anonymous, "among only 19", func(v *vote) { v.voters[0].Events[issued].Count = 19 }},
	{anonymous, "sent a token in the clear", func(v *vote) { v.add(history.Event{What: history.Leaked}) }},
	{anonymous, "two runs", func(v *vote) { v.add(deposit(record.Ballot{Run: otherRun, Encrypted: first.Encrypted})) }},
	{anonymous, "apart from the rest", func(v *vote) { v.voters[0].Events[receipted] = receipts(first)[0] }},
	{hours, "before the opening", func(v *vote) { v.voters[0].Events[issued].At = opens - 1 }},
	{hours, "came after the close", func(v *vote) { v.voters[0].Arrival = closes + 1 }},
	{hours, "after the hard stop", func(v *vote) {
		for i := range members {
			v.voters[i].Events[invited].At = hardStop + 1
		}
	}},
}

var totalBreaches = []breach{
	{exact, "what voters cast into the log", func(v *vote) { v.voters = v.voters[1:] }}, // a stuffed ballot
	{exact, "another choice cast", func(v *vote) { v.voters[0].Events[deposited] = deposit(ballot(0, 0)) }},
	{exact, "its children add up", func(v *vote) { v.Totals[Place{top, 0}] = total(38, 2) }},
	{exact, "its children add up", func(v *vote) {
		v.Totals[Place{village, 0}] = Total{Tally: record.Tally{Counts: make([]uint64, 3), NotServed: 1}}
	}},
	{exact, "two seals were seen", func(v *vote) { v.Seen[1].Hash = []byte{2} }},
	{waits, "leaves out VILLAGE", func(v *vote) { v.Totals[Place{top, 0}] = total(19, 1, village) }},
	{secret, "a seal was seen", func(v *vote) { v.Seen[0].At = 20 }},
	{secret, "a seal was seen", func(v *vote) {
		v.Seen[0].At, v.moreFields = 20, `"faults": [{"do": "skew", "offices": "TOWN", "replicas": "leader", "by_s": 10}],`
	}},
}

var refusalBreaches = []breach{
	{fair, "was blamed", func(v *vote) { v.refuseLast(protocol.Blamed, 9) }},
	{fair, "named by a verdict", func(v *vote) { v.verdicts = []record.Outcome{{Cheats: []shuffle.Cheat{{Credential: credential(3)}}}} }},
	{told, "refused as blamed", func(v *vote) { v.refuseLast(protocol.Blamed, 9); v.voters[members].Kind = scenario.Jammer }},
	{told, "refused as not_on_roll", func(v *vote) { v.refuseLast(protocol.NotOnRoll, 9) }},
	{told, "refused as malformed", func(v *vote) { v.refuseLast(protocol.Malformed, 9) }},
	{told, "refused as served", func(v *vote) { v.refuseLast(protocol.Served, 9) }},
	{told, "refused as stranded", func(v *vote) { v.refuseLast(protocol.Stranded, lastCall-1) }},
	{told, "refused as stranded", func(v *vote) { v.voters[members].Arrival = lastCall + 1 }},
	{told, "refused as stranded", func(v *vote) { v.voters[members].Arrival, v.Faults = lastCall+1, skewed }},
	{punctual, "in no count", func(v *vote) { v.notServed, v.voters[members].Began = nil, lastCall }},
	{punctual, "in no count", func(v *vote) { v.notServed, v.voters[members].Events, v.Faults = nil, nil, killed }},
	{punctual, "in no count", func(v *vote) { v.leaveLast(lastCall - 1) }},
	{punctual, "20 voters who stayed were stranded", (*vote).strandFloor},
	{punctual, "20 voters who stayed were stranded", func(v *vote) { v.strandFloor(); v.Faults = skewed }},
	{punctual, "20 voters who stayed were stranded", func(v *vote) { v.strandFloor(); v.Faults = killed }},
	{punctual, "20 voters who stayed were stranded", func(v *vote) { v.strandFloor(); v.Faults = oneGone }},
	{punctual, "20 voters who stayed were stranded", func(v *vote) {
		v.strandFloor()
		for _, voter := range v.voters[members:] {
			voter.Events = append(voter.Events, history.Event{At: 40, What: history.Retrying})
		}
	}},
	{told, "refused as unheard", func(v *vote) { v.refuseLast(protocol.Unheard, closes+1) }},
	{told, "refused as unheard", func(v *vote) { v.refuseLast(protocol.Unheard, closes-1); v.Faults = killed }},
	{punctual, "nothing kept anyone out", func(v *vote) {
		v.retryLast(&history.Server{village, 0})
		v.voters[members].Began = lastCall + 1
		v.uncounted, v.Faults = 78, []history.Fault{{Do: scenario.Kill, Office: town, Replicas: []int{0}, From: -20, To: history.Never}}
	}},
	{punctual, "its wait was cut short", func(v *vote) { v.cutShort = 1 }},
	{punctual, "left them behind", (*vote).joinFirst},
	{punctual, "in no count", func(v *vote) { v.notServed, v.Faults = nil, down }},
	{punctual, "in no count", func(v *vote) { v.notServed, v.uncounted, v.Faults = nil, 79, killed }},
	{punctual, "calls 78 voters uncounted", func(v *vote) { v.uncounted, v.Faults = 78, killed }},
	{told, "refused as stranded", func(v *vote) { v.notServed = nil }},
	{told, "refused as no_relay", func(v *vote) { v.refuseLast(protocol.NoRelay, hardStop) }},
	{told, "refused as stranded", func(v *vote) { v.beginLast(lastCall+slack+0.76, 1500) }},
	{told, "refused as closed", func(v *vote) { v.refuseLast(protocol.Closed, 29) }},
	{told, "refused as hard_stop", func(v *vote) { v.refuseLast(protocol.HardStop, hardStop-1) }},
	{counted, "no ballot of theirs", func(v *vote) { v.refuseLast(protocol.Served, 9); v.notServed = nil }},
	{told, "did not sign", func(v *vote) { v.refuseLast(protocol.NoRelay, 70).Signed = nil }},
	{told, "did not sign", func(v *vote) { v.refuseLast(protocol.Stranded, 29).Signed = nil }},
	{told, "another voter's refusal", func(v *vote) { v.add(refused(members, protocol.Stranded, 29)) }},
	{told, "mistook whether", func(v *vote) { v.refuseLast(protocol.Backoff, 29).Final = true }},
	{told, "no time to try again", func(v *vote) { v.add(refused(0, protocol.Overloaded, 3)) }},
	{told, "had no answer", func(v *vote) { v.voters[0].Events = v.voters[0].Events[:receipted] }},
	{told, "had no answer", func(v *vote) { v.refuseLast(protocol.Backoff, 29); v.Faults, v.voters[members].Ended = killed, 50 }},
	{told, "had no answer", func(v *vote) {
		v.voters[members].Events, v.Faults = v.voters[members].Events[:1], []history.Fault{{Do: scenario.Rewind, Replicas: []int{0, 1, 2}, From: 5, To: 6}}
	}},
	{told, "stop with an error", func(v *vote) { v.voters[0].Events[joined].What = history.Failed }},
}

var serverBreaches = []breach{
	{exact, "another seal", func(v *vote) { v.answer(31, town, 0, "seal", encoded(sealOf(18, 2).Seal.Statement)) }},
	{exact, "another seal", func(v *vote) { v.slots(31, sealOf(18, 2), record.Filling{}) }},
	{exact, "the answer is false", func(v *vote) { v.answer(31, town, 0, "seal", []byte("unsigned")) }},
	{exact, "its slot has changed", func(v *vote) {
		v.slots(31, recordtest.Failed(offices, 0, town, "fire"), record.Filling{})
		v.slots(32, sealOf(19, 1), record.Filling{})
	}},
	{waits, "recorded as failed before", func(v *vote) { v.slots(9, recordtest.Failed(offices, 0, town, "fire"), record.Filling{}) }},
	{secret, "a seal is shown before", func(v *vote) { v.slots(9, sealOf(19, 1), record.Filling{}) }},
	{secret, "part of the log is shown", func(v *vote) { v.answer(9, town, 0, "tile/entries/000", []byte{1}) }},
	{secret, "a field counts", func(v *vote) { v.status(9, `"counts": [3, 4]`) }},
	{secret, "a field option", func(v *vote) { v.answer(9, town, -1, "/metrics", []byte(`ballots{option="no"} 4`)) }},
	{secret, "it is sealed before", func(v *vote) { v.status(9, `"referenda": [{"id": "federal", "phase": "sealed", "tokens_issued": 20}]`) }},
	{status, "not the seal's", func(v *vote) { v.status(9, `"referenda": [{"id": "federal", "tokens_issued": 21}]`) }},
	{status, "two leaders", func(v *vote) { v.status(8, `"leader": 0`); v.status(9, `"leader": 1`) }},
	{secret, "speaks of choices", func(v *vote) { v.serverLog = "msg=saved choice=1" }},
	{anonymous, "a voter's address", func(v *vote) { v.serverLog = "msg=joined from=127.200.0.7:40000" }},
	{anonymous, "has the token", func(v *vote) { v.serverLog = fmt.Sprintf("key=%x", first.Token[:]) }},
	{anonymous, "has the token", func(v *vote) { v.serverLog = "key=" + base64.StdEncoding.EncodeToString(first.Token[:]) }},
}

func TestEachBrokenPromiseIsFound(t *testing.T) {
	expectFound(t, soundVote, slices.Concat(ballotBreaches, totalBreaches, refusalBreaches, serverBreaches))
}

func expectFound(t *testing.T, sound func() *vote, breaches []breach) {
	t.Helper()
	for _, test := range breaches {
		v := sound()
		test.plant(v)
		lines, _ := v.judge(t)
		if !slices.ContainsFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, string(test.broken)) && strings.Contains(line, test.says)
		}) {
			t.Errorf("want %q and %q in %q", test.broken, test.says, lines)
		}
	}
}
