package ballotbox

import (
	"testing"

	"referendum/federation"
)

// One desk works for A and for C, which lacks A's second question.
func TestAnotherTownsRegistrationIsRefused(t *testing.T) {
	c := newTownHall(deskTowns, 2)
	order := c.desk.Registration(0)
	order.Office, order.Register.Lanes = 0, federation.Lane(1)
	order.Register.Cards[0] = deskTowns.Rolls[0].Key(0)
	if c.ComesTooLate(order) || c.Cards(order) != nil || c.CheckOrder(order) == nil {
		t.Error("it is answered as if it were this town's")
	}
}
