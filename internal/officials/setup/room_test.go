package setup

import (
	"strings"
	"testing"
)

func TestThePagesAddressGivesEveryTownAWaitingRoom(t *testing.T) {
	m, err := classedCeremony(t).freeze(t, strings.ReplaceAll(classedPlan, "paper_floor = 7", `page = "https://vote.example.org/2031/"`))
	if err != nil {
		t.Fatal(err)
	}
	for _, office := range m.Offices {
		if has := office.WaitingRoom == "https://vote.example.org/2031/turns"; has != office.Municipal() {
			t.Errorf("%s has the waiting room %q", office.ID, office.WaitingRoom)
		}
	}
}
