package setup

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/sig"
)

// classedPlan has a question for all citizens, and one for all who live in M0, which is counted with M1.
var classedPlan = strings.Replace(sharingPlan, "[mixing]", `paper_floor = 7

[[class]]
id = "foreign"
name = "Foreign residents"

[[class]]
id = "citizen"
name = "Citizens"
official_number = "1"

[mixing]`, 1) + `classes = ["citizen"]
paper_closes = 2031-03-03T12:00:00+01:00
official_number = "6770"
level = "federal"

[[referendum]]
id = "well"
question = "Shall a well be dug?"
district = "M0"
classes = ["citizen", "foreign"]
options = ["yes", "no"]
opens = 2031-03-02T08:00:00+01:00
closes = "2031-03-02T19:00:00Z"
`

// classedCeremony has 4 foreign residents among the 19 of M0, and as many among the 39 of M1.
func classedCeremony(t *testing.T) ceremony {
	c := newCeremony(t)
	for i, roll := range c.rolls {
		var keys []sig.PublicKey
		for place := range roll.Len() {
			keys = append(keys, roll.Key(place))
		}
		label := federation.Label{Office: roll.Label().Office, Classes: []string{"CITIZEN", "FOREIGN"}}
		c.rolls[i] = must.Get(federation.NewDividedRoll(label, federation.Division{Electorate: keys[4:]}, federation.Division{Electorate: keys[:4]}))
	}
	c.tree = "id,parent,name,official_number\nTOP,,Office TOP,18\nM0,TOP,Office M0,3921\nM1,TOP,Office M1,\n"
	return c
}

func TestAnOfficialNumberIsSaidToNeedQuotationMarks(t *testing.T) {
	_, err := classedCeremony(t).freeze(t, strings.Replace(classedPlan, `"6770"`, "6770", 1))
	if err == nil || !strings.Contains(err.Error(), "official_number takes quotation marks") {
		t.Error(err)
	}
}

func TestAPlanGivesEachQuestionItsOwnElectorate(t *testing.T) {
	c := classedCeremony(t)
	m := must.Get(c.freeze(t, classedPlan))
	host, rail := must.Get(FindOffice(m, "M1")), m.Referenda[0]
	got := fmt.Sprint(m.Electorate(m.Top, 0), m.Electorate(host, 1), m.Offices[host].Sections(), m.PaperFloor,
		[]string{m.NameIn(host, 1), m.Offices[m.Top].Number, m.Offices[host].Places[0].Number, rail.Number, rail.Level, rail.PaperCloses.Format(time.DateTime)})
	if want := "50 19 [{0 {4 0 0}} {1 {35 0 0}} {2 {4 0 0}} {3 {15 0 0}}] 7 [Office M0 18 3921 6770 federal 2031-03-03 11:00:00]"; got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
	warnings := strings.Join(Warnings(m, time.Time{}, UsualOnlinePercent), "\n")
	for _, want := range []string{"the question well at M1 has 19 voters", `only 4 of the voters of M1 have just the questions "well"`} {
		if !strings.Contains(warnings, want) {
			t.Errorf("%q is not among the warnings:\n%s", want, warnings)
		}
	}
	contents := Contents{Manifest: m, Secrets: must.Get(ReadSecrets(c.files["M1"].Secrets[0])), Roll: must.Get(JoinBox(m, c.rolls))}
	must.Get(Open(must.Get(Write(t.TempDir(), contents)).Path))
	must.Get(CheckEntry(m, must.Get(ReadEntry(c.files["M0"].Entry)), c.rolls...))
}

func TestSharingABoxLetsNobodyVoteOnANeighboursQuestion(t *testing.T) {
	c := newCeremony(t)
	for i, district := range []string{"M0", "M1"} {
		m := must.Get(c.freeze(t, strings.Replace(sharingPlan, `"TOP"`, `"`+district+`"`, 1)))
		host := must.Get(FindOffice(m, "M1"))
		roll := must.Get(JoinBox(m, c.rolls))
		if err := m.CheckRoll(host, roll); err != nil || m.Electorate(host, 0) != uint64(c.rolls[i].Electorate()) {
			t.Fatalf("the question of %s has %d voters: %v", district, m.Electorate(host, 0), err)
		}
		for _, credential := range slices.Concat(c.credentials...) {
			place, _ := roll.Index(new(credential.Key()).Public())
			if own := slices.Contains(c.credentials[i], credential); m.LanesOf(host, credential).Has(0) != own || m.Offices[host].LanesAt(place).Has(0) != own {
				t.Fatalf("%s has the wrong right in the question of %s", credential.Code(), district)
			}
		}
	}
}

func TestAFreezeGuessesNobodysClass(t *testing.T) {
	c := classedCeremony(t)
	for _, edit := range []struct{ from, to, want string }{
		{`classes = ["citizen"]`, "", "must name those that vote on it"},
		{`classes = ["citizen"]`, `classes = ["citzen"]`, `no [[class]] of the plan has the id "citzen"`},
		{`"foreign"`, `"alien"`, "the roll of M0 has the class FOREIGN"},
		{"paper_floor = 7", "paper_floor = 0", "1 or more"},
		{"paper_floor = 7", `second_page = "check.example.org"`, "the address of the second page"},
		// The difference between the two totals would be how the foreign residents voted.
		{"Shall a well be dug?", "Shall the railway be built?", "read the same"},
	} {
		_, err := c.freeze(t, strings.ReplaceAll(classedPlan, edit.from, edit.to))
		wantError(t, err, edit.want)
	}
	_, err := c.freeze(t, sharingPlan)
	wantError(t, err, "which is no [[class]] of the plan")
	_, err = newCeremony(t).freeze(t, classedPlan)
	wantError(t, err, "the roll of M0 has no classes")
}

// An organiser who swapped two classes of one size would give each the other's questions.
func TestAnOfficeNoticesThatItsClassesWereSwapped(t *testing.T) {
	c := classedCeremony(t)
	m := must.Get(c.freeze(t, classedPlan))
	m.Classes[0], m.Classes[1] = m.Classes[1], m.Classes[0]
	_, err := CheckEntry(m, must.Get(ReadEntry(c.files["M1"].Entry)), c.rolls...)
	wantError(t, err, "that has other classes")
}

func TestAQuestionWithFewVotersInALargeBoxMustBeAccepted(t *testing.T) {
	c, plan := classedCeremony(t), strings.Replace(classedPlan, `accept = ["M1"]`, "online_percent = 100", 1)
	_, refusal := c.freeze(t, plan)
	if wantError(t, refusal, "the question well at M1 has 19 voters"); strings.Contains(refusal.Error(), "rail") {
		t.Errorf("the 50 voters of rail are too few as well: %v", refusal)
	}
	proposed := regexp.MustCompile(`(?m)^accept.*$`).FindString(refusal.Error())
	must.Get(c.freeze(t, strings.Replace(plan, "online_percent", proposed+"\nonline_percent", 1)))
}
