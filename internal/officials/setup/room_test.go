package setup

import (
	"strings"
	"testing"
)

const secondPage = "second_page = 'https://check.example.net/'\n"

func TestThePagesAddressGivesEveryTownAWaitingRoom(t *testing.T) {
	m, err := classedCeremony(t).freeze(t, strings.ReplaceAll(classedPlan, "paper_floor = 7", secondPage+`page = "https://vote.example.org/2031/"`))
	if err != nil {
		t.Fatal(err)
	}
	for _, office := range m.Offices {
		if has := office.WaitingRoom == "https://vote.example.org/2031/turns"; has != office.Municipal() {
			t.Errorf("%s has the waiting room %q", office.ID, office.WaitingRoom)
		}
	}
}

// Nobody sees a voter who awaits her turn, so she must be able to leave the room in good time without trusting anyone.
func TestAPlanWithAShortLastCallHasNoWaitingRoom(t *testing.T) {
	for lastCall, want := range map[string]bool{"8s": false, "3m59s": false, "4m": true} {
		plan := strings.NewReplacer("paper_floor = 7", secondPage+`page = "https://vote.example.org/"`, "[mixing]", "[mixing]\nlast_call = \""+lastCall+`"`).Replace(classedPlan)
		m, err := classedCeremony(t).freeze(t, plan)
		if err != nil {
			t.Fatal(err)
		}
		for _, office := range m.Offices {
			if office.Municipal() && office.WaitingRoom != "" != want {
				t.Errorf("with a last call of %s, %s has the waiting room %q", lastCall, office.ID, office.WaitingRoom)
			}
		}
	}
}

func TestTheWaitingRoomLiesBesideThePageHoweverThatIsNamed(t *testing.T) {
	for _, ending := range []string{"", "/", "/index.html", "/?lang=it", "/index.html?lang=it", "/#start"} {
		if got := waitingRoomAt("https://vote.example.org/2031" + ending); got != "https://vote.example.org/2031/turns" {
			t.Errorf("a page that ends in %q has its room at %s", ending, got)
		}
	}
}
