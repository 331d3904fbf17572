package check

import (
	"slices"
	"strings"
	"testing"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

const top, town, village = 0, 1, 2

var run, otherRun = shuffle.RunID{1}, shuffle.RunID{2}

// A vote is all that the checks look at. It starts with every promise kept: 20
// voters in the town, the first of whom chose "no", and nobody in the village.
type vote struct {
	voters []*history.Voter
	batch  audit.Batch
	Published
}

func ballot(voter, choice int) record.Ballot {
	return record.Ballot{Run: run, Token: sig.PublicKey{byte(voter)}, Choice: choice}
}

func casting(b record.Ballot) []history.Event {
	receipt := record.Receipt{Cast: record.Cast{Ballot: b}, Statement: federation.Statement{Office: town, Body: make([]byte, 36)}}
	return []history.Event{{What: history.Cast, Ballot: b.Append(nil)}, {What: history.Receipted, Signed: receipt.Encode()}}
}

func issued(run shuffle.RunID, members int) history.Event {
	return history.Event{What: history.Issued, Run: run[:], Count: members, Referenda: []int{0}}
}

func soundVote() *vote {
	var credentials []sig.PublicKey
	for i := range 21 {
		key := plan.Credential("TOWN", i).Key()
		credentials = append(credentials, key.Public())
	}
	roll := must.Get(federation.NewRoll(credentials))
	v := &vote{batch: audit.Batch{Office: town, Run: run, Roll: roll}, Published: Published{
		Totals: map[Place]Total{
			{top, 0}: {Tally: record.Tally{Tokens: 20, Counts: []uint64{19, 1}}}, {town, 0}: {Tally: record.Tally{Tokens: 20, Counts: []uint64{19, 1}}}, {village, 0}: {Tally: record.Tally{Counts: []uint64{0, 0}}},
		},
		Seen: []history.Seal{{At: 30.1, Hash: []byte{1}}, {At: 31, Hash: []byte{1}}}, Came: map[int]uint64{town: 20}, Complete: true,
	}}
	for i := range 20 {
		b := ballot(i, 1-min(i, 1))
		place, _ := roll.Index(credentials[i])
		v.batch.Members, v.batch.Ballots = append(v.batch.Members, place), append(v.batch.Ballots, b)
		v.voters = append(v.voters, &history.Voter{
			Office: town, Resident: i, Credential: credentials[i], Kind: scenario.Honest, Choices: map[int]int{0: b.Choice},
			Events: append([]history.Event{issued(run, 20)}, casting(b)...),
		})
	}
	return v
}

func (v *vote) add(events ...history.Event) {
	v.voters[0].Events = append(v.voters[0].Events, events...)
}

func (v *vote) violations(t *testing.T) []string {
	t.Helper()
	s, err := scenario.Source{
		Text: []byte(`{"offices": "o", "mixing": {"floor": 20},
			"referenda": [{"id": "q", "district": "TOP", "options": {"yes": 1, "no": 0}, "closes_s": 30}]}`),
		Files: map[string][]byte{"o": []byte("id,parent,name,electorate\nTOP,,t,\nTOWN,TOP,t,99\nVILLAGE,TOP,v,99\n")},
	}.Load()
	if err != nil {
		t.Fatal(err)
	}
	logs := NewLogs()
	logs.Add(v.batch)
	var witnesses []*Witness
	for _, voter := range v.voters {
		witnesses = append(witnesses, Testify(s, voter))
	}
	var lines []string
	lines, v.Recount = Voters(s, witnesses, logs, func(Place) bool { return true })
	lost, _ := Lost(s, witnesses, logs, func(Place) bool { return true })
	return slices.Concat(lines, lost, Batches(s, logs, Place{town, 0}), Totals(s, v.Published))
}

func TestASoundVoteHasNoViolation(t *testing.T) {
	v := soundVote()
	v.add(v.voters[0].Events...) // a retry is no fault
	if lines := v.violations(t); len(lines) > 0 {
		t.Error(lines)
	}
}

func TestEachBrokenPromiseIsFound(t *testing.T) {
	first := ballot(0, 1)
	for _, test := range []struct {
		broken promise
		says   string
		plant  func(*vote)
	}{
		{saved, "does not have that ballot", func(v *vote) { v.batch.Ballots = v.batch.Ballots[1:] }},
		{saved, "does not have that ballot", func(v *vote) { v.batch.Ballots[0].Choice = 0 }},
		{saved, "not for their ballot", func(v *vote) { v.add(casting(ballot(5, 1))[1]) }},
		{saved, "refused a ballot that the log has", func(v *vote) {
			v.add(history.Event{What: history.Refused, Final: true, Ballot: first.Append(nil)})
		}},
		{counted, "no ballot of theirs", func(v *vote) { // the voter never heard of the run's end
			v.batch.Ballots, v.voters[0].Events = v.batch.Ballots[1:], v.voters[0].Events[1:2]
		}},
		{once, "got two tokens", func(v *vote) { v.add(issued(otherRun, 20)) }},
		{once, "(ineligible) got a token", func(v *vote) { v.voters[0].Kind = scenario.Ineligible }},
		{once, "receipts for two ballots", func(v *vote) { v.voters[0].Kind = scenario.DoubleCast; v.add(casting(ballot(0, 0))...) }},
		{once, "two ballots in the log", func(v *vote) {
			v.voters[1].Events = append(v.voters[1].Events, casting(ballot(2, 0))[0])
			v.voters = slices.Delete(v.voters, 2, 3)
		}},
		{once, "21 ballots from 20 tokens", func(v *vote) { v.batch.Ballots = append(v.batch.Ballots, first) }},
		{once, "does not have that batch", func(v *vote) { v.batch.Run = otherRun }},
		{once, "19 eligible voters came", func(v *vote) { v.Came[town] = 19 }},
		{exact, "what voters cast into the log", func(v *vote) { v.voters = v.voters[1:] }}, // a stuffed ballot
		{exact, "another choice cast", func(v *vote) { v.voters[0].Choices[0] = 0 }},
		{exact, "its children add up", func(v *vote) { v.Totals[Place{top, 0}] = Total{Tally: record.Tally{Counts: []uint64{38, 2}}} }},
		{exact, "its children add up", func(v *vote) { v.Totals[Place{top, 0}] = Total{Tally: record.Tally{Counts: []uint64{0, 0}}} }},
		{exact, "two seals were seen", func(v *vote) { v.Seen[1].Hash = []byte{2} }},
		{exact, "before the close", func(v *vote) { v.Seen[0].At = 20 }},
		{waits, "leaves out VILLAGE", func(v *vote) {
			v.Totals[Place{top, 0}] = Total{Tally: record.Tally{Counts: []uint64{19, 1}}, Failed: []int{village}}
		}},
		{anonymous, "has only 19 members", func(v *vote) { v.batch.Members = v.batch.Members[1:] }},
		{anonymous, "among only 19", func(v *vote) { v.voters[0].Events[0].Count = 19 }},
		{anonymous, "sent a token by name", func(v *vote) { v.add(history.Event{What: history.Leaked}) }},
		{anonymous, "own office as a relay", func(v *vote) { v.add(history.Event{What: history.Dialled, Server: &history.Server{town, 1}}) }},
		{fair, "was blamed", func(v *vote) { v.add(history.Event{What: history.Refused, Detail: "blamed"}) }},
	} {
		v := soundVote()
		test.plant(v)
		lines := v.violations(t)
		if !slices.ContainsFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, string(test.broken)) && strings.Contains(line, test.says)
		}) {
			t.Errorf("want %q and %q in %q", test.broken, test.says, lines)
		}
	}
}
