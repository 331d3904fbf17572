package setup

import (
	"fmt"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestAPlanGroupsThreeQuestions(t *testing.T) {
	t.Parallel()
	c, plan := newCeremony(t), samplePlan
	for i, options := range []string{`["yes", "no"]`, `["yes", "no"]`, "[\"B\", \"A\"]\nproposal = \"A\""} {
		plan += fmt.Sprintf(`
[[referendum]]
id = "cash%d"
question = "Text %[1]d?"
district = "TOP"
options = %s
opens = 2031-03-02T08:00:00+01:00
closes = "2031-03-02T19:00:00Z"
`, i, options)
	}
	plan += "\n[[group]]\nid = \"cash\"\ninitiative = 'cash0'\ncounter_proposal = 'cash1'\ntie_break = 'cash2'\n"
	m := must.Get(c.freeze(t, plan))
	if got := fmt.Sprint(m.GroupOf(3)); got != "{cash 1} tie_break true" || m.IsTieBreak(2) || m.Referenda[3].Rule.Proposal != 1 {
		t.Errorf("the last question is in %s", got)
	}
	for refusal, change := range map[string][2]string{
		"follow each other":          {"'cash0'", "'rail'"},
		`"cash9" are not`:            {"'cash2'", "'cash9'"},
		"name the one that must win": {`proposal = "A"`, ""},
		"can have no quorum":         {`proposal = "A"`, "proposal = \"A\"\nquorum = \"at least 40%\""},
		"open and close together":    {`proposal = "A"`, "proposal = \"A\"\npaper_closes = 2031-03-03T12:00:00+01:00"},
		"with the same areas":        {`proposal = "A"`, "proposal = \"A\"\nrule = \"double-majority\""},
		"one option for each text":   {`["B", "A"]`, "[\"B\", \"A\", \"C\"]\nblank = []\nrule = \"majority\""},
		"to the same voters":         {"Text 2?\"\ndistrict = \"TOP\"", "Text 2?\"\ndistrict = \"M1\""},
	} {
		if _, err := c.freeze(t, strings.Replace(plan, change[0], change[1], 1)); !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%q gives %v", change, err)
		}
	}
}
