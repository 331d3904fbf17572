package check

import (
	"slices"
	"testing"

	"referendum/audit"
	"referendum/elgamal"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
)

const (
	top, town, village = 0, 1, 2
	members            = 20
	// The scenario's times.
	opens, lastCall, closes, hardStop = 2, 22, 30, 60
)

var (
	run, otherRun = shuffle.RunID{1}, shuffle.RunID{2}
	threeOffices  = []federationtest.Office{{ID: "TOP"}, {ID: "TOWN", Parent: "TOP", Voters: 99}, {ID: "VILLAGE", Parent: "TOP", Voters: 99}}
	offices       = federationtest.New(federationtest.Spec{Offices: threeOffices})
)

// A vote is all that the checks look at. It starts with every promise kept: 20
// voters in the town, the first of whom chose "no", and one in the village, who was stranded.
// Its faults strike both.
type vote struct {
	manifest   *federation.Manifest
	voters     []*history.Voter
	batch      audit.Batch
	verdicts   []record.Outcome
	notServed  []sig.PublicKey
	notices    []record.KeptOut
	failed     bool   // the total leaves both out
	uncounted  uint64 // in the village
	cutShort   uint64 // the same
	answers    []history.Answer
	serverLog  string
	moreFields string // of the scenario
	Published
}

// ballot stands in for an encrypted one, and has its choice in its last byte.
func ballot(voter, choice int) record.Ballot {
	encrypted := append([]byte{1, byte(voter)}, make([]byte, elgamal.BallotSize(record.Choices(offices.Manifest, 0))-3)...)
	return record.Ballot{Run: run, Token: sig.PublicKey(encrypted), Encrypted: string(append(encrypted, byte(choice)))}
}

func deposit(b record.Ballot) history.Event {
	return history.Event{At: 5, What: history.Cast, Ballot: b.Append(nil), Choice: int(b.Encrypted[len(b.Encrypted)-1])}
}

// receipts returns the receipts of ballots that were saved together.
func receipts(ballots ...record.Ballot) (events []history.Event) {
	bundle := record.NewBundle(run, federation.Lane(0), shuffle.AllPositions(len(ballots)), ballots...)
	signed := record.Receipts{Bundle: bundle, Signatures: offices.Majority(town, record.PurposeReceipt, bundle.Body()).Signatures}
	must.Do(signed.Check(offices.Manifest, town, nil))
	for _, cast := range ballots {
		receipt, _ := signed.Of(cast)
		events = append(events, history.Event{At: 6, What: history.Receipted, Signed: receipt.Encode()})
	}
	return events
}

func inRun(what history.What, run shuffle.RunID) history.Event {
	return history.Event{At: 5, What: what, Run: run[:], Count: members, Referenda: []int{0}}
}

func credential(resident int) sig.PublicKey { return offices.Rolls[town].Key(resident) }

func refused(resident int, code protocol.Code, at float64) history.Event {
	return refusedAt(town, resident, code, at)
}

func refusedAt(office, resident int, code protocol.Code, at float64) history.Event {
	signed := protocol.Refusal{Code: code, Subject: credential(resident), Referenda: []int{0}}.Sign(offices.Signer(office, 0))
	return history.Event{At: at, What: history.Refused, Detail: history.RefusalName(code), Final: !code.Temporary(), Referenda: []int{0}, Signed: signed}
}

func total(yes, no uint64, failed ...int) Total {
	return Total{Tally: record.Tally{Tokens: yes + no, Counts: []uint64{yes, no, 0}}, Failed: failed}
}

// The places of a served voter's events.
const joined, invited, deposited, mixing, issued, receipted = 0, 1, 2, 3, 4, 5

func soundVote() *vote {
	v := &vote{manifest: offices.Manifest, batch: audit.Batch{Office: town, Run: run, Roll: offices.Rolls[town]}, Published: Published{
		Totals: map[Place]Total{{top, 0}: total(19, 1), {town, 0}: total(19, 1), {village, 0}: total(0, 0)},
		Seen:   []history.Seal{{At: 30.1, Hash: []byte{1}}, {At: 31, Hash: []byte{1}}}, Complete: true,
	}}
	for i := range members + 1 {
		v.voters = append(v.voters, &history.Voter{
			Office: town, Resident: i, Credential: credential(i), Kind: scenario.Honest, Arrival: 3, Began: 3, Ended: 31,
			Choices: map[int]int{0: 1 - min(i, 1)}, Events: []history.Event{{At: 4, What: history.Joined}},
		})
	}
	for i := range members {
		v.batch.Members, v.batch.Ballots = append(v.batch.Members, i), append(v.batch.Ballots, ballot(i, v.voters[i].Choices[0]))
	}
	for i, receipt := range receipts(v.batch.Ballots...) {
		v.voters[i].Events = append(v.voters[i].Events,
			inRun(history.Invited, run), deposit(v.batch.Ballots[i]), inRun(history.Mixing, run), inRun(history.Issued, run), receipt)
	}
	v.voters[members].Office = village
	v.refuseLast(protocol.Stranded, 29)
	v.notServed = []sig.PublicKey{credential(members)}
	return v
}

// add gives the first voter more events.
func (v *vote) add(events ...history.Event) {
	v.voters[0].Events = append(v.voters[0].Events, events...)
}

// retryLast has the voter without a token give up on a connection, shortly before the hard stop.
func (v *vote) retryLast(server *history.Server) {
	last := v.voters[members]
	last.Events = append(last.Events, history.Event{At: 40, What: history.Retrying, Server: server})
}

// strandFloor has a whole floor stranded, whom the log lists.
func (v *vote) strandFloor() {
	for i := members + 1; i < 2*members; i++ {
		other := *v.voters[members]
		other.Resident, other.Credential, other.Events = i, credential(i), []history.Event{other.Events[joined], refusedAt(village, i, protocol.Stranded, 29)}
		v.voters, v.notServed = append(v.voters, &other), append(v.notServed, credential(i))
	}
}

// beginLast has the voter without a token begin at another time, on another line.
func (v *vote) beginLast(at, roundTripMS float64) {
	last := v.voters[members]
	last.Arrival, last.Began, last.Events[joined].At, last.RoundTripMS = at, at, at+3, roundTripMS
}

// joinFirst has the voter without a token stand in the town's line long before the run.
func (v *vote) joinFirst() {
	v.voters[members].Office = town
	v.refuseLast(protocol.Stranded, 29)
	v.voters[members].Began, v.voters[members].Events[joined].At = opens, opens
	for _, other := range v.voters[:members] {
		other.Events[invited].At = 9
	}
}

// leaveLast has the voter without a token vanish and come back, and takes them off the log's list.
func (v *vote) leaveLast(back float64) {
	last := v.voters[members]
	last.Events = slices.Insert(last.Events, 1, history.Event{At: 5, What: history.Vanished}, history.Event{At: back, What: history.Returned})
	v.unlist()
}

// unlist takes the voter without a token off the log's list. Only those on it are told "stranded".
func (v *vote) unlist() {
	last := v.voters[members]
	v.notServed, last.Events[len(last.Events)-1] = nil, refusedAt(village, members, protocol.HardStop, hardStop)
}

// refuseLast sets what the voter without a token was told.
func (v *vote) refuseLast(code protocol.Code, at float64) *history.Event {
	last := v.voters[members]
	last.Events = append(last.Events[:1], refusedAt(last.Office, members, code, at))
	return &last.Events[1]
}

func (v *vote) scenario() *scenario.Scenario {
	return must.Get(scenario.Source{
		Text: []byte(`{"offices": "o", "mixing": {"floor": 20}, ` + v.moreFields + `"referenda":
			[{"id": "q", "district": "TOP", "options": {"yes": 1, "no": 0, "blank": 0}, "opens_s": 2, "closes_s": 30}]}`),
		Files: map[string][]byte{"o": []byte("id,parent,name,electorate\nTOP,,t,\nTOWN,TOP,t,99\nVILLAGE,TOP,v,99\n")},
	}.Load())
}

func (v *vote) judge(t *testing.T) (violations []string, lost int64) {
	t.Helper()
	s := v.scenario()
	c, logs := New(s, v.manifest), NewLogs()
	if v.batch.Members != nil {
		logs.Add(v.batch)
	}
	logs.AddVerdicts(town, v.verdicts)
	logs.AddVerdicts(village, nil)
	for _, credential := range v.notServed {
		logs.AddNotServed(town, 0, credential)
		logs.AddNotServed(village, 0, credential)
	}
	for range s.Replicas {
		logs.AddNotices(Place{town, 0}, v.notices)
		logs.AddNotices(Place{village, 0}, v.notices)
	}
	var witnesses []*Witness
	for _, voter := range v.voters {
		witnesses = append(witnesses, c.Testify(voter))
	}
	inVillage := slices.Clone(v.Faults)
	for i := range inVillage {
		inVillage[i].Office = village
	}
	j := c.Voters(witnesses, Evidence{
		Logs: logs, Faults: map[int][]history.Fault{town: v.Faults, village: inVillage},
		Audited: func(Place) bool { return true }, Failed: func(Place) bool { return v.failed },
	})
	v.Recount = j.Recount
	sealed := map[Place]*record.SignedSeal{{town, 0}: sealOf(19, 1).Seal}
	totals := map[Place]Total{
		{town, 0}:    {Listed: logs.NotServed(Place{town, 0})},
		{village, 0}: {Listed: logs.NotServed(Place{village, 0}), Tally: record.Tally{Uncounted: v.uncounted, CutShort: v.cutShort}},
	}
	_, unkept := Claims(s, j.Claims, j.TurnedAway, totals, slices.Concat(v.Faults, inVillage))
	unkept = append(unkept, CutShort(s, j.Troubled, totals, slices.Concat(v.Faults, inVillage))...)
	return slices.Concat(
		j.Violations, unkept, c.Batches(logs, Place{town, 0}), Totals(s, v.Published),
		c.Answers(v.answers, sealed), c.ServerLogs(map[int][]string{town: {v.serverLog}}, witnesses),
	), j.Lost
}

func sealOf(yes, no uint64) record.Filling { return recordtest.Sealed(offices, 0, town, yes, no, 0) }

func (v *vote) answer(at float64, office, referendum int, name string, body []byte) {
	v.answers = append(v.answers, history.Answer{At: at, Server: history.Server{office, 0}, Referendum: referendum, Name: name, Body: body})
}

func encoded(s federation.Statement) []byte { return s.Append(nil) }
