package setup

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

const zonedPlan = `version = 4
name = "Lanvale"
time_zone = "Europe/Zurich"

[[referendum]]
id = "rail"
question = "Build the railway?"
district = "TOP"
options = ["yes", "no"]
opens = 2031-03-10T08:00:00
closes = 2031-03-30T12:00:00
`

func freezePlan(f *federationtest.Federation, text string) (*federation.Manifest, error) {
	p, err := parsePlan([]byte(text))
	if err != nil {
		return nil, err
	}
	return p.freeze(f.Draft.Offices, rollsInMemory(f), f.Organiser)
}

func rollsInMemory(f *federationtest.Federation) handedRolls {
	rolls := handedRolls{}
	for i, roll := range f.Rolls {
		if id := f.Draft.Offices[i].ID; roll != nil {
			read := func() (*federation.Roll, error) { return federation.ParseRoll(labelled(federation.FoldID(id), roll)) }
			rolls[id] = handedRoll{file: id, divisions: roll.Divisions(), read: read}
		}
	}
	return rolls
}

// The sizes were worked out apart from the program, in exact fractions.
func TestARollMustReachTheFloorAtTheExpectedOnlineShare(t *testing.T) {
	for _, c := range []struct{ floor, percent, safe int }{{30, 8, 545}, {30, 20, 213}, {30, 100, 30}, {200, 1, 23419}} {
		outlook := NewOutlook(c.floor, float64(c.percent))
		if outlook.Risk("A", c.safe) != "" || outlook.Risk("A", c.safe-1) == "" {
			t.Errorf("%+v: a roll is safe from %d voters", c, outlook.safeRoll)
		}
	}
}

func TestAnOlderPlanIsRefusedOnlyWhereItAlwaysWas(t *testing.T) {
	older := strings.Replace(zonedPlan, "version = 4", "version = 3", 1)
	f := federationtest.New(federationtest.Flat(150, 600))
	must.Get(freezePlan(f, older))
	must.Get(freezePlan(f, zonedPlan+"[small_rolls]\nonline_percent = 30"))
	for _, plan := range []string{zonedPlan, older + "[small_rolls]\nonline_percent = 12.5"} {
		_, err := freezePlan(f, plan)
		wantError(t, err, `count_with.M0 = "M1"`)
	}
	_, err := freezePlan(federationtest.New(federationtest.Flat(149)), older)
	wantError(t, err, `accept = ["M0"]`)
	for _, percent := range []string{"0", "101", "nan"} {
		_, err = freezePlan(f, zonedPlan+"[small_rolls]\nonline_percent = "+percent)
		wantError(t, err, "from 1 to 100")
	}
}

func TestAPlanThatTakesTheProposedLinesIsFrozen(t *testing.T) {
	_, rail, _ := strings.Cut(zonedPlan, "\n\n")
	plan := zonedPlan + strings.NewReplacer("rail", "tram", "TOP", "O-0-00").Replace(rail) + "[small_rolls]\nonline_percent = 50\n"
	proposed := regexp.MustCompile(`(?m)^(count_with|accept)\b.*$`)
	for seed, largest := range []int{2, 10, 60, 120} {
		spec, random := federationtest.Tree(1, 2, 40), rand.New(rand.NewPCG(uint64(seed), 0))
		for i := range spec.Offices {
			spec.Offices[i].Voters *= 1 + random.IntN(largest)
		}
		f := federationtest.New(spec)
		_, refusal := freezePlan(f, plan)
		lines := proposed.FindAllString(fmt.Sprint(refusal), -1)
		if _, err := freezePlan(f, plan+strings.Join(lines, "\n")); len(lines) < 2 || err != nil {
			t.Errorf("with rolls of up to %d, %q gave %v", largest, lines, err)
		}
	}
}
