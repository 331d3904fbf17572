package scenario

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const (
	testOffices = "id,parent,name,electorate\nF,,Top,\nR,F,Region,\nP,R,Province,\nA,P,Large,300000\nB,P,Small,100000\n"
	testCounts  = "id,no,yes\nA,70,30\nB,0,5\n"
	question    = `"referenda": [{"id": "q", "district": "F", "options": {"yes": 0.7, "no": 0.3}, "closes_s": 30}]`
)

func sourceOf(fields string) Source {
	return Source{
		Text:  []byte(`{"offices": "o.csv", ` + fields + `}`),
		Files: map[string][]byte{"o.csv": []byte(testOffices), "c.csv": []byte(testCounts)},
	}
}

func mustLoad(t *testing.T, source Source) *Scenario {
	t.Helper()
	s, err := source.Load()
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func public(t *testing.T, name string) *Scenario {
	t.Helper()
	source, err := Read(filepath.Join("..", "..", "..", "..", "scenarios", name+".json"))
	if err != nil {
		t.Fatal(err)
	}
	return mustLoad(t, source)
}

// expectAbout allows four standard deviations of a Poisson count.
func expectAbout(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 4*math.Sqrt(want) {
		t.Errorf("%s: %d, want about %.0f", what, got, want)
	}
}

func TestThePublicScenariosLoad(t *testing.T) {
	for name, offices := range map[string]int{"town": 12, "gauntlet": 12, "capital": 11, "region": 164, "storm": 164, "molise": 140, "lanvale": 1953} {
		if s := public(t, name); len(s.Offices) != offices {
			t.Errorf("%s has %d offices, want %d", name, len(s.Offices), offices)
		}
	}
}

func TestEveryPublicScenarioLoads(t *testing.T) {
	for _, folder := range []string{"", "faults", "checks"} {
		files, _ := filepath.Glob(filepath.Join("..", "..", "..", "..", "scenarios", folder, "*.json"))
		if len(files) == 0 {
			t.Errorf("there are no scenarios in %q", folder)
		}
		for _, file := range files {
			if _, err := Read(file); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestOnlyBrowsersAreSlowAndNoOtherDrawChanges(t *testing.T) {
	const voters = 4000
	plain := mustLoad(t, sourceOf(question+`, "voters": {"rtt_ms": [20, 200]}`))
	s := mustLoad(t, sourceOf(question+`, "voters": {"rtt_ms": [20, 200], "browsers": 0.75, "slowdown": [1, 9]}`))
	var browsers, underThree int
	for resident := range voters {
		v := s.Voter(3, resident)
		if v.Browser != (1 <= v.Slowdown && v.Slowdown <= 9) {
			t.Fatalf("got %+v", v)
		}
		if v.Browser {
			browsers++
		}
		if v.Browser && v.Slowdown < 3 {
			underThree++
		}
		if v.Browser, v.Slowdown = false, 0; !reflect.DeepEqual(v, plain.Voter(3, resident)) {
			t.Fatalf("voter %d is another person without browsers", resident)
		}
	}
	expectAbout(t, "browsers", browsers, 0.75*voters)
	expectAbout(t, "browsers under the geometric mean", underThree, 0.375*voters)
}

func TestDefaults(t *testing.T) {
	s := mustLoad(t, sourceOf(question+`, "mixing": {"floor": 25}, "voters": {"dropout": 0.1}`))
	if s.Replicas != 3 || s.Mixing != (Mixing{100, 25, 10, 8, 30}) || s.Voters.Silent != 0.5 || !slices.Equal(s.Voters.Return, []float64{2, 10}) {
		t.Errorf("got %+v", s)
	}
	if never := mustLoad(t, sourceOf(question+`, "voters": {"return_s": null}`)); never.Voters.Return != nil {
		t.Errorf("null became %v", never.Voters.Return)
	}
}

var faulty = map[string]string{
	question + `, "colour": 1`:                                                                     `unknown field "colour"`,
	question + `, "voters": {"jammer": 1}`:                                                         `unknown field "jammer"`,
	question + `, "voters": {"dropout": 2}`:                                                        "not from 0 to 1",
	question + `, "voters": {"rtt_ms": [9, 1]}`:                                                    "rtt_ms",
	question + `, "voters": {"slowdown": [0, 6]}`:                                                  "slowdown",
	question + `, "voters": {"browsers": 90}`:                                                      "not from 0 to 1",
	question + `, "links_ms": {"office": -4}`:                                                      "links_ms",
	question + `, "replicas": 4`:                                                                   "3 or 5",
	question + `, "arrivals": [[5, 1], [2, 1]]`:                                                    "in order of time",
	question + `, "surges": [{"district": "X"}]`:                                                   `no office "X"`,
	question + `, "faults": [{"do": "melt", "offices": "A"}]`:                                      "do must be",
	question + `, "faults": [{"do": "kill"}]`:                                                      "offices must be",
	question + `, "faults": [{"do": "kill", "offices": ["A", "X"]}]`:                               `no office "X"`,
	question + `, "faults": [{"do": "kill", "offices": {"over": "A"}}]`:                            `unknown field "over"`,
	question + `, "faults": [{"do": "kill", "offices": {"level": "city"}}]`:                        "level must be",
	question + `, "faults": [{"do": "rewind", "offices": "A"}]`:                                    "copy_at_s",
	question + `, "faults": [{"do": "kill", "offices": "A", "replicas": "oldest"}]`:                "replicas must be",
	question + `, "faults": [{"do": "kill", "offices": "A", "machines": [1]}]`:                     "takes machines",
	question + `, "faults": [{"do": "power_off", "machines": [1]}]`:                                "needs a for_s",
	question + `, "faults": [{"do": "power_off", "machines": [1], "for_s": 1, "offices": "A"}]`:    "neither offices",
	question + `} {"more": 1`:                                                                      "more after",
	`"referenda": []`:                                                                              "no referenda",
	`"referenda": [{"district": "F", "options": ["a", "b"], "closes_s": 9}]`:                       "unless there are counts",
	`"referenda": [{"district": "F", "options": {"a": 1}}]`:                                        "closes_s",
	`"referenda": [{"district": "A", "options": ["yes", "no"], "counts": "c.csv", "closes_s": 9}]`: "not a municipal office of the district",
	`"referenda": [{"district": "F", "options": ["yes", "no"], "counts": "c.csv", "closes_s": 9}]`: "a replay needs a rate",
}

func TestAFaultyScenarioIsRefusedWithTheReason(t *testing.T) {
	for fields, want := range faulty {
		if _, err := sourceOf(fields).Load(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fields, err, want)
		}
	}
	for rows, want := range map[string]string{
		"F,,Top,\nA,F,a,1\nA,F,a,1": "repeated", "F,,Top,5\nG,,Top,5": "exactly one", "F,,Top,\nA,F,a,many": "electorate",
		"F,,Top,5\nA,F,a,1": "cannot have an electorate", "F,,Top,5\nA,B,a,\nB,A,b,": "own ancestor", "../F,,Top,5": "must start with",
	} {
		source := sourceOf(question)
		source.Files["o.csv"] = []byte("id,parent,name,electorate\n" + rows)
		if _, err := source.Load(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", rows, err, want)
		}
	}
}

func FuzzLoad(f *testing.F) {
	for fields := range faulty {
		f.Add(sourceOf(fields).Text, []byte(testOffices), []byte(testCounts))
	}
	f.Add(sourceOf(question+`, "faults": [{"do": "kill", "offices": {"under": "P"}}]`).Text, []byte(testOffices), []byte{})
	f.Fuzz(func(t *testing.T, text, offices, counts []byte) {
		s, err := Source{Text: text, Files: map[string][]byte{"o.csv": offices, "c.csv": counts}}.Load()
		if err != nil {
			return
		}
		s.Peak()
		for fault := range s.Faults {
			for _, office := range s.Targets(fault) {
				if len(s.Victims(fault, office, 0)) == 0 {
					t.Error("a fault has no victim")
				}
			}
		}
	})
}

func TestArrivalsFollowTheRateTheElectorateAndTheSurges(t *testing.T) {
	source := sourceOf(question + `, "arrivals": [[0, 0], [10, 800], [20, 800]], "voters": {"ineligible": 0.1},
		"surges": [{"district": "B", "from_s": 12, "to_s": 20, "factor": 2}, {"district": "P", "from_s": 16, "to_s": 99, "factor": 1.5}]`)
	s := mustLoad(t, source)
	schedule := s.Schedule()
	between := func(office int, from, to float64, onRoll bool) (n int) {
		for _, a := range schedule[office] {
			if from <= a.At && a.At < to && onRoll == (a.Resident < s.Offices[office].Electorate) {
				n++
			}
		}
		return n
	}
	const a, b = 3, 4
	expectAbout(t, "the start of the ramp", between(a, 0, 5, true), 750)
	expectAbout(t, "its end", between(a, 5, 10, true), 2250)
	expectAbout(t, "beside a surge", between(a, 12, 16, true), 2400)
	expectAbout(t, "in a surge", between(b, 12, 16, true), 1600)
	expectAbout(t, "in two surges", between(b, 16, 20, true), 2400)
	expectAbout(t, "after the last point", between(a, 20, 99, true), 0)
	expectAbout(t, "strangers", between(a, 0, 20, false), 0.1*float64(between(a, 0, 20, true)))
	if got := s.Peak(); !slices.Equal(got, []Window{{16, 20}}) {
		t.Errorf("the peak is %v", got)
	}
	source.Seed = new(int64(2))
	if !reflect.DeepEqual(schedule, s.Schedule()) || reflect.DeepEqual(schedule, mustLoad(t, source).Schedule()) {
		t.Error("the seed does not fix the arrivals")
	}
}

func TestAPeakThatIsOnlyTouched(t *testing.T) {
	s := mustLoad(t, sourceOf(question+`, "arrivals": [[0, 0], [10, 100], [30, 0]]`))
	if got := s.Peak(); !slices.Equal(got, []Window{{9, 10}, {10, 12}}) {
		t.Errorf("the peak is %v", got)
	}
}

func TestEachResidentComesOnce(t *testing.T) {
	source := sourceOf(question + `, "arrivals": [[0, 1000], [20, 1000]]`)
	source.Files["o.csv"] = []byte("id,parent,name,electorate\nF,,Top,\nA,F,a,500\nB,F,b,70\n")
	s := mustLoad(t, source)
	for office, arrivals := range s.Schedule() {
		came := map[int]bool{}
		for _, a := range arrivals {
			came[a.Resident] = true
		}
		if want := s.Offices[office].Electorate; len(arrivals) != want || len(came) != want {
			t.Errorf("%d arrivals of %d residents, want %d", len(arrivals), len(came), want)
		}
	}
}

func TestAReplayHasExactlyItsCounts(t *testing.T) {
	s := public(t, "molise")
	totals := map[string][4]int{}
	for office, arrivals := range s.Schedule() {
		for _, a := range arrivals {
			province := s.Offices[s.Offices[office].Parent].ID
			counts := totals[province]
			counts[s.Voter(office, a.Resident).Choices[0]]++
			totals[province] = counts
		}
	}
	if totals["019"] != [4]int{40448, 52120, 289, 464} || totals["094"] != [4]int{17118, 17397, 157, 192} {
		t.Errorf("the voters add up to %v", totals)
	}
}

func TestVotersFollowTheShares(t *testing.T) {
	s := mustLoad(t, sourceOf(question+`, "voters": {"rtt_ms": [10, 1000], "jammers": 0.01, "double_request": 0.02, "double_cast": 0.04}`))
	kinds, yes, near := map[Kind]int{}, 0, 0
	for resident := range 50_000 {
		v := s.Voter(3, resident)
		kinds[v.Kind]++
		yes += 1 - v.Choices[0]
		if v.RoundTrip < Duration(0.1) {
			near++
		}
	}
	expectAbout(t, "jammers", kinds[Jammer], 500)
	expectAbout(t, "double requests", kinds[DoubleRequest], 1000)
	expectAbout(t, "double casts", kinds[DoubleCast], 2000)
	expectAbout(t, "yes", yes, 35_000)
	expectAbout(t, "round trips below the geometric mean", near, 25_000)
}

func TestFaultsHitWhomTheyName(t *testing.T) {
	s := public(t, "storm")
	for fault, want := range map[int]int{0: 1, 1: 15, 10: 30, 11: 6} {
		if got := s.Targets(fault); len(got) != want {
			t.Errorf("fault %d hits %d offices, want %d", fault, len(got), want)
		}
	}
	if slices.Equal(s.Targets(1), s.Targets(3)) {
		t.Error("two faults drew the same offices")
	}
	under := s.Targets(4)
	if len(under) < 3 || s.Offices[under[0]].ID != "P003" || s.Offices[under[1]].Parent != under[0] {
		t.Errorf("under P003 are %v", under)
	}
	s.Replicas = 5
	for victims, want := range map[Victims]int{Leader: 1, Follower: 1, Majority: 3, All: 5} {
		s.Faults[0].Replicas = victims
		if got := s.Victims(0, 20, 2); len(got) != want || slices.Contains(got, 2) == (victims == Follower) {
			t.Errorf("%s: %v", victims, got)
		}
	}
}
