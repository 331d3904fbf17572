package timeline

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/rehearsal/figures"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
)

// The built-in scenario closes at 24 s. Its offices from 6 to 11 are towns, and the last one is in the province P003.
const closes, firstTown, lastTown = 24, 6, 11

func town() *scenario.Scenario { return must.Get(must.Get(scenario.Read("")).Load()) }

func line(at float64, step Step, more string) string {
	return fmt.Sprintf(`{"time":%q,"level":"INFO","msg":%q,%s}`+"\n", time.Unix(0, 0).Add(scenario.Duration(at)).Format(time.RFC3339Nano), step, more)
}

func near(a, b float64) bool { return math.Abs(a-b) < 1e-3 }

func phaseOf(t Timeline, name string) Phase {
	return t.Phases[slices.IndexFunc(t.Phases, func(p Phase) bool { return p.Name == name })]
}

func TestAStepCountsWhenItIsFirstLoggedInTheMainReferendum(t *testing.T) {
	o := newOffice()
	o.AddLog(line(-3, Led, `"term":1`)+line(20, Closed, `"referendum":"q-r01"`)+"panic: no JSON\n"+line(25, Closed, `"referendum":"q-lv"`)+
		line(30, Closed, `"referendum":"q-lv"`)+line(31, Led, `"term":2`), "q-lv", history.NewClock(time.Unix(0, 0)))
	if len(o.Steps) != 2 || !near(o.Steps[Led], -3) || !near(o.Steps[Closed], 25) || o.elections(closes, 40) != 1 {
		t.Errorf("%+v", o)
	}
}

func TestTheLastOfficeIsNamedWithWhatSetsItApart(t *testing.T) {
	parts := make([]Part, 2)
	for office := firstTown; office <= lastTown; office++ {
		o := parts[0].Office(office)
		o.Machines, o.Steps[Closed], o.Steps[Sealed] = []int{0}, closes+0.5, closes+1
	}
	late := parts[0].Office(lastTown)
	late.Steps[Closed], late.Interruptions = closes+31, []Interruption{{"down", closes - 2, closes + 1}}
	delete(late.Steps, Sealed)
	parts[1].Office(lastTown).Steps[Closed] = closes + 30 // another of its replicas was quicker
	parts[1].Office(firstTown).Machines = []int{1}
	fault := history.Fault{Do: scenario.Kill, Office: lastTown, Replicas: []int{0}, From: closes - 2, To: closes}
	made := Make(town(), parts, figures.NewTally(), []history.Fault{fault})

	closed := phaseOf(made, "close logged")
	if closed.Offices != (Finish{0.5, 30, 30, 6}) || closed.Machines != (Finish{0.5, 30, 30, 2}) {
		t.Errorf("%+v", closed)
	}
	want := []string{"a fault (kill at -2.00)", "an interruption (down from -2.00 to 1.00)"}
	if last := closed.Tail.Last[0]; last.Office != "M0006" || !slices.Equal(last.Reasons, want) || closed.Tail.Others["nothing seen"] != 5 {
		t.Errorf("%+v", closed.Tail)
	}
	if sealed := phaseOf(made, "seal").Offices; sealed.Half != 1 || sealed.Last != figures.Unserved {
		t.Errorf("an office that never sealed is hidden: %+v", sealed)
	}
	var text strings.Builder
	if err := made.Print(&text); err != nil || !strings.Contains(text.String(), "waited for a child (M0006 sealed at never)") {
		t.Error(text.String(), err)
	}
}

func TestAMachineWhoseHostTakesItsTimeIsSlow(t *testing.T) {
	parts := []Part{{Trace: Trace{{At: 0, Cores: 1}, {At: 40, Cores: 1, Idle: 20, Stolen: 20}}}}
	o := parts[0].Office(firstTown)
	o.Machines, o.Steps[Closed] = []int{0}, closes+1
	if tail := phaseOf(Make(town(), parts, figures.NewTally(), nil), "close logged").Tail; tail.Others["a slow machine"] != 1 {
		t.Errorf("%+v", tail)
	}
}

func TestTimeIsDividedWithinItsSpanAndByCores(t *testing.T) {
	small := Trace{{At: 0, Cores: 1}, {At: 2, Cores: 1, Idle: 2}, {At: 4, Cores: 1, Idle: 2, Replicas: 2, User: 1, ForCore: 2}}
	large := Trace{{At: 0, Cores: 3}, {At: 4, Cores: 3, Disk: 4, Stolen: 4}}
	want := Spent{Computing: 0.0625, Kernel: 0.0625, Others: 0.25, Disk: 0.25, Idle: 0.125, Stolen: 0.25, ForCore: 0.25}
	if got := spent(1, 3, small, large, nil); got != want {
		t.Errorf("%#v", got)
	}
	if got := spent(5, 6, small); got != (Spent{}) {
		t.Errorf("after the last sample: %#v", got)
	}
}

func TestTheSlowestVotersAreFoundByOffice(t *testing.T) {
	s, tally := town(), figures.NewTally()
	for office, receipts := range map[int][]figures.Millis{firstTown: slices.Repeat([]figures.Millis{500}, 199), lastTown: {9000}} {
		q := figures.NewQueue()
		q.Office = office
		for _, receipt := range receipts {
			q.Stays = append(q.Stays, figures.Stay{Arrived: 12_000, Measure: figures.Service, Receipt: receipt, Path: figures.AtOnce})
			tally.Of(figures.SteadyWait).Add(2 * float64(receipt) / 1000)
		}
		tally.AddQueue(s.Mixing, q)
	}
	v := votersOf(s, tally)
	if !slices.Equal(v.ByOffice, []Group{{"M0006", 1, 1, 9, 9}}) || v.BySecond[0].Name != "from 10 s" || !near(v.Waited[company], 0.5) {
		t.Errorf("%+v", v)
	}
}
