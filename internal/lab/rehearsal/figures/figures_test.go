package figures

import (
	"math"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

const top, province, town, other = 0, 1, 2, 3

// load returns a scenario with the default policy that closes at 108 s, and so
// has its last call at 100 s.
func load(t *testing.T) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Source{
		Text: []byte(`{"offices": "o", "referenda": [{"id": "q", "district": "TOP", "options": {"yes": 1}, "closes_s": 108}],
			"faults": [{"do": "skew", "offices": "TOWN", "by_s": 30}, {"do": "skew", "offices": "TOWN", "by_s": -30}]}`),
		Files: map[string][]byte{"o": []byte("id,parent,name,electorate\nTOP,,t,\nP,TOP,p,\nTOWN,P,t,999\nOTHER,P,o,999\n")},
	}.Load()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func comes(at float64, events ...history.Event) *history.Voter {
	return &history.Voter{Office: town, Kind: scenario.Honest, Choices: map[int]int{0: 0}, Arrival: at, Began: at, Ended: 108, Events: events}
}

func runID(n byte) []byte { return (&shuffle.RunID{31: n})[:] }

// served returns the events of a run of size voters that starts at a given
// time, and whose receipts come a second later in one bundle.
func served(run byte, size int, at float64) []history.Event {
	receipt := record.Receipt{Statement: federation.Statement{Body: make([]byte, 36)}}
	receipt.Cast.Run, receipt.Cast.Token = shuffle.RunID(runID(run)), sig.PublicKey{run}
	return []history.Event{
		{At: at, What: history.Invited, Run: runID(run), Count: size, Referenda: []int{0}, Server: &history.Server{other, 1}},
		{At: at + 0.25, What: history.Mixing, Run: runID(run)},
		{At: at + 0.5, What: history.Issued, Run: runID(run), Count: size, Referenda: []int{0}},
		{At: at + 1, What: history.Receipted, Signed: receipt.Encode()},
	}
}

// batch returns voters who come gap apart, and are served in one run.
func batch(run byte, size int, first, gap, starts float64) (voters []*history.Voter) {
	for i := range size {
		voters = append(voters, comes(first+float64(i)*gap, served(run, size, starts)...))
	}
	return voters
}

// tally deals the voters between two machines, and merges what they find.
func tally(t *testing.T, c Circumstances, voters ...*history.Voter) *Tally {
	t.Helper()
	s, tallies, queues := load(t), []*Tally{NewTally(), NewTally()}, []*Queue{NewQueue(), NewQueue()}
	for i, v := range voters {
		tallies[i%2].AddStory(Tell(s, v), c, queues[i%2])
	}
	tallies[0].Merge(tallies[1])
	queues[0].Merge(queues[1])
	tallies[0].AddQueue(s.Mixing, queues[0])
	return tallies[0]
}

func expectNear(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.003 {
		t.Errorf("%s is %v, want %v", what, got, want)
	}
}

func TestServiceCountsFromWhenTheBatchCouldHaveStarted(t *testing.T) {
	for name, test := range map[string]struct {
		voters []*history.Voter
		worst  float64
	}{
		"a full batch, from its last arrival":         {batch(1, 100, 1, 0.1, 12), 13 - 10.9},
		"a larger one, from the hundredth":            {batch(1, 150, 1, 0.1, 16), 17 - 10.9},
		"a short one, from the end of patience":       {batch(1, 40, 1, 0.1, 14), 15 - 11},
		"a short one that filled after that":          {batch(1, 40, 1, 1, 42), 43 - 40},
		"a short one, from last call":                 {batch(1, 40, 95, 0.1, 103), 104 - 100},
		"an early one, from no later than it started": {batch(1, 40, 1, 0.1, 6), 1},
		"a backlog, from the hundredth then waiting":  {append(batch(1, 100, 1, 0.01, 5), batch(2, 100, 2, 0.01, 9)...), 10 - 2.99},
		// The office passed over 40 who had come by 1 s, and then served them promptly.
		"voters passed over, who count as waiting": {append(batch(1, 100, 1, 0.1, 11), batch(2, 40, 1, 0, 11.5)...), 12 - 6.9},
	} {
		expectNear(t, name, tally(t, Circumstances{}, test.voters...).Of(Service).Max, test.worst)
	}
}

func TestServiceCountsFromTheFirstBatchWhenItIsRerun(t *testing.T) {
	voters := batch(1, 100, 1, 0.01, 2)
	for _, v := range voters {
		v.Events = append(v.Events[:2], history.Event{At: 4, What: history.Voided, Run: runID(1), Detail: "blame"})
		v.Events = append(v.Events, served(2, 100, 5)...)
	}
	got := tally(t, Circumstances{}, voters...)
	expectNear(t, "service", got.Of(Service).Max, 6-1.99)
	sum := 0.0
	for _, step := range Steps {
		sum += got.Of(step).Max
	}
	expectNear(t, "the sum of the steps", sum, 6-1.99)
	if n := got.Counts; n[RunsIssued] != 1 || n[RunsVoid] != 1 || n[RunsBlamed] != 1 || n[TimedOut] != 0 {
		t.Errorf("counts: %v", n)
	}
}

func TestTheWaitAfterALossOfPowerCountsFromItsEnd(t *testing.T) {
	c := Circumstances{Faults: map[int][]history.Fault{town: {
		{Do: scenario.Kill, Replicas: []int{0}, From: 1, To: 3},
		{Do: scenario.PowerOff, Replicas: []int{1}, From: 10, To: 20},
		{Do: scenario.Kill, Replicas: []int{0}, From: 22, To: 30},
	}}}
	before, during, late := comes(1, served(1, 1, 2)...), comes(11, served(2, 1, 12)...), comes(15, served(3, 1, 26)...)
	got := tally(t, c, before, during, late, comes(21, served(4, 1, 23)...)).Of(AfterPower)
	if got.Len() != 2 || got.Percentile(0) != 0 || got.Max != 7 {
		t.Errorf("got %+v, want 0 and 7 s", got)
	}
	expectNear(t, "the wait of one who was never served", tally(t, c, comes(15)).Of(AfterPower).Max, Unserved)
}

func TestARunThatEndsBeforeItsVectorsIsVoid(t *testing.T) {
	voters := batch(1, 100, 1, 0.01, 2)
	for _, v := range voters {
		v.Events = append(append(v.Events[:2], history.Event{At: 4, What: history.Joined}), served(2, 100, 5)...)
	}
	if n := tally(t, Circumstances{}, voters...).Counts; n[RunsIssued] != 1 || n[RunsVoid] != 1 || n[TimedOut] != 0 {
		t.Errorf("counts: %v", n)
	}
}

func TestAVoterWhoJoinsAgainIsCutOnlyIfTheRunServesOthersAlone(t *testing.T) {
	voters, again := batch(1, 100, 1, 0.01, 2), history.Event{At: 2.4, What: history.Joined}
	voters[0].Events = slices.Insert(voters[0].Events, 2, again)
	voters[1].Events = append(append(voters[1].Events[:2], again), served(2, 100, 5)...)
	if n := tally(t, Circumstances{}, voters...).Counts[TimedOut]; n != 1 {
		t.Errorf("%d voters count as cut, want 1", n)
	}
}

func TestWhoCountsWhere(t *testing.T) {
	refused := func(why string) history.Event { return history.Event{At: 105, What: history.Refused, Detail: why} }
	vanished := history.Event{At: 13, What: history.Vanished}
	back := func(at float64) history.Event { return history.Event{At: at, What: history.Returned} }
	invited := served(1, 100, 12)[0]
	jammer := comes(5, refused("blamed"))
	jammer.Kind = scenario.Jammer
	got := tally(t, Circumstances{Peak: []scenario.Window{{From: 0, To: 20}}}, append(batch(1, 100, 1, 0.1, 12),
		jammer,
		comes(101, refused("closed")), // after last call
		comes(99, refused("stranded")),
		comes(99, refused("closed")),
		comes(99),
		comes(11, invited, history.Event{At: 13, What: history.LeftOut}, refused("overloaded")),
		comes(11, invited, history.Event{At: 13, What: history.Joined}, refused("overloaded")),
		comes(11, invited, vanished),
		comes(11, invited, vanished, back(104), refused("closed")),
		comes(11, invited, vanished, back(20), refused("closed")),
		comes(11, append([]history.Event{invited, vanished, back(20)}, served(2, 30, 30)...)...),
	)...)
	for count, want := range map[Count]int64{
		Visitors: 111, Arrived: 109, Voted: 101, Stranded: 1, TimedOut: 2, Dropouts: 4, BlamedHonest: 0, Saved: 101, SavedAtPeak: 100, Alone: 1,
	} {
		if got.Counts[count] != want {
			t.Errorf("%s is %d, want %d", count, got.Counts[count], want)
		}
	}
	if u := got.Unserved; len(u) != 4 || u["closed"] != 2 || u["no_answer"] != 1 || u["overloaded"] != 2 || u["dropped_out"] != 2 {
		t.Errorf("unserved: %v", u)
	}
	if service := got.Of(Service); service.Len() != 105 || service.Percentile(99) != Unserved {
		t.Errorf("service has %d voters, and a p99 of %v", service.Len(), service.Percentile(99))
	}
	expectNear(t, "return", got.Of(Return).Max, 31-20)
	if few := tally(t, Circumstances{TooFew: true}, comes(99, refused("stranded"))); few.Counts[Stranded] != 1 || few.Of(Service).Len() != 0 {
		t.Error("a voter who could have had no batch counts as unserved")
	}
	if failed := tally(t, Circumstances{Failed: true}, comes(5)); failed.Counts[Arrived] != 0 {
		t.Error("a voter of a failed office counts as arrived")
	}
}

func TestOnlyAFaultThatAVoterMetExcusesTheirWait(t *testing.T) {
	for name, test := range map[string]struct {
		fault history.Fault
		want  Measure
	}{
		"at their office":          {history.Fault{Office: town, Replicas: []int{2}, From: 0, To: 6}, ServiceFaulted},
		"at their relay":           {history.Fault{Office: other, Replicas: []int{1}, From: 12, To: 20}, ServiceFaulted},
		"beside their relay":       {history.Fault{Office: other, Replicas: []int{0}, From: 0, To: 20}, Service},
		"at the parent":            {history.Fault{Office: province, Replicas: []int{0}, From: 0, To: 20}, Service},
		"over before they came":    {history.Fault{Office: town, Replicas: []int{0}, From: 0, To: 4.9}, Service},
		"after their last receipt": {history.Fault{Office: town, Replicas: []int{0}, From: 13.1, To: 20}, Service},
	} {
		c := Circumstances{Faults: map[int][]history.Fault{test.fault.Office: {test.fault}}}
		if tally(t, c, batch(1, 1, 5, 0, 12)...).Of(test.want).Len() != 1 {
			t.Errorf("%s: the voter is not in %s", name, test.want)
		}
	}
}

func TestIdealFill(t *testing.T) {
	for name, test := range map[string]struct {
		voters            int
		first, gap, worst float64
	}{
		"full batches":          {200, 0, 0.05, 99 * 0.05},
		"patience":              {50, 0, 0.1, 10},
		"the floor":             {30, 0, 1, 29},
		"too few":               {5, 40, 1, 60},
		"last call comes first": {50, 96, 0.05, 4},
	} {
		arrivals, got := make([]scenario.Arrival, test.voters), NewTally()
		for i := range arrivals {
			arrivals[i] = scenario.Arrival{At: test.first + float64(i)*test.gap, Resident: i}
		}
		got.AddIdealFill(load(t), town, arrivals)
		if expectNear(t, name, got.Of(IdealFill).Max, test.worst); got.Of(IdealFill).Len() != int64(test.voters) {
			t.Errorf("%s: %d voters were counted", name, got.Of(IdealFill).Len())
		}
	}
}

func TestATotalCountsFromAHealOnlyIfItHadToWaitForIt(t *testing.T) {
	type fault = history.Fault
	one, two, all := []int{0}, []int{0, 1}, []int{0, 1, 2}
	for name, test := range map[string]struct {
		faults []fault
		failed []int
		want   float64
	}{
		"no fault":               {want: 12},
		"a leader killed":        {faults: []fault{{Do: scenario.Kill, Office: town, Replicas: one, From: 107, To: 110}}, want: 12},
		"a majority killed":      {faults: []fault{{Do: scenario.Kill, Office: town, Replicas: two, From: 107, To: 110}}, want: 10},
		"healed before":          {faults: []fault{{Do: scenario.Kill, Office: town, Replicas: all, From: 90, To: 100}}, want: 12},
		"after the seal went":    {faults: []fault{{Do: scenario.Kill, Office: town, Replicas: all, From: 109, To: 118}}, want: 12},
		"an uplink cut":          {faults: []fault{{Do: scenario.CutUplink, Office: province, Replicas: all, From: 90, To: 119}}, want: 1},
		"slow":                   {faults: []fault{{Do: scenario.Slow, Office: town, Replicas: all, From: 90, To: 110}}, want: 12},
		"clocks ahead":           {faults: []fault{{Number: 0, Do: scenario.Skew, Office: town, Replicas: all, From: 90, To: 110}}, want: 12},
		"clocks behind":          {faults: []fault{{Number: 1, Do: scenario.Skew, Office: town, Replicas: all, From: 90, To: 110}}, want: 10},
		"a needless declaration": {faults: []fault{{Do: scenario.DeclareFailed, Office: town, From: 112, To: 112}}, want: 12},
		"a declaration":          {faults: []fault{{Do: scenario.DeclareFailed, Office: town, From: 112, To: 112}}, failed: []int{town}, want: 8},
		"two faults make a majority": {faults: []fault{
			{Do: scenario.Kill, Office: town, Replicas: one, From: 50, To: history.Never},
			{Do: scenario.Pause, Office: town, Replicas: []int{2}, From: 107, To: 111},
		}, want: 9},
	} {
		total := Total{District: top, Failed: test.failed, Faults: test.faults, Seen: map[int]float64{province: 115, top: 120}}
		expectNear(t, name, total.Delay(load(t)), test.want)
	}
}

func TestPercentilesAreNeverRoundedDown(t *testing.T) {
	var h Histogram
	for i := 1; i <= 200; i++ {
		h.Add(float64(i) + 0.001)
	}
	for percent, want := range map[int64]float64{0: 1.01, 1: 2.01, 50: 101, 99: 199, 100: 200.001} {
		if got := h.Percentile(percent); got != want {
			t.Errorf("p%d is %v, want %v", percent, got, want)
		}
	}
}

func TestAPagesWaitForItsOfficeIsNoLagOfTheGenerator(t *testing.T) {
	for name, c := range map[string]struct {
		enquiries []history.Enquiry
		want      float64
	}{
		"no enquiry":         {nil, 7},
		"a silent office":    {[]history.Enquiry{{At: 17, Took: 12}}, 0},
		"a late start":       {[]history.Enquiry{{At: 17, Took: 1}}, 6},
		"one after the vote": {[]history.Enquiry{{At: 30, Took: 10}}, 7},
	} {
		v := comes(10)
		v.Began, v.Enquiries = 17, c.enquiries
		if got := Tell(load(t), v).lag; got != c.want {
			t.Errorf("%s: the lag is %g s, want %g", name, got, c.want)
		}
	}
}
