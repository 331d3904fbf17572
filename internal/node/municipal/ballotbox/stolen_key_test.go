package ballotbox

import (
	"fmt"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

// The thief has seen one card, and takes the credentials from the public roll. A lying leader logs all that he sends.
func TestAStolenDeskKeyCostsNobodyTheOnlineVote(t *testing.T) {
	a := newTownHall(deskTowns, 0)
	everybody, copies := make([]int, a.Electorate(0)), make([]sig.Signature, a.Electorate(0))
	for place := range everybody {
		everybody[place], copies[place] = place, a.desk.Registration(0).Waivers[0]
	}
	for _, waivers := range [][]sig.Signature{nil, copies[:1], copies} {
		order := a.desk.Registration(everybody...)
		order.Waivers = waivers
		a.takes(order)
	}
	a.takes(a.desk.Revocation())
	if lost := len(everybody) - a.Electorate(0); lost > 0 {
		t.Errorf("%d of %d residents can no longer vote online", lost, len(everybody))
	}
}

// Every key of 0.9.0 is such a one, and its logs must replay.
func TestAKeyThatNeedsNoCardsRegistersWithoutWaivers(t *testing.T) {
	a := newTownHall(deskTowns, 0)
	desk := recordtest.NewDesk(deskTowns, 0, 1)
	a.takes(recordtest.Signed(deskTowns, must.Get(record.NewDelegation(deskTowns.Manifest, 0, record.Delegation{Desk: desk.Key.Public(), Name: "old"}))))
	order := desk.Registration(0)
	order.Waivers = nil
	if !a.takes(order) {
		t.Error("it is refused")
	}
	order = a.desk.Registration(1)
	order.Waivers = nil
	if err := a.CheckOrder(order); !strings.Contains(fmt.Sprint(err), "--without-cards") {
		t.Errorf("the usual key's refusal names no way out: %v", err)
	}
}
