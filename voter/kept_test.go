package voter_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
)

// A darkOffice takes no connection, and tells of each join.
type darkOffice func(protocol.Join)

func (heard darkOffice) Dial(_ context.Context, _ federation.ReplicaID, first []byte) (voter.Conn, error) {
	_, body := protocol.Split(first)
	heard(must.Get(protocol.ParseJoin(body)))
	return nil, errors.New("down")
}

func TestALaterVisitIsDatedFromCast(t *testing.T) {
	for name, c := range map[string]struct {
		anew   voter.Choices
		ticket protocol.Ticket
		waited time.Duration
	}{
		"a reload":              {waited: time.Minute},
		"another option":        {anew: voter.Choices{rail: no}, waited: time.Minute},
		"one more question":     {anew: voter.Choices{rail: yes, park: no}},
		"a ticket":              {ticket: protocol.Ticket{Lanes: 1 << rail, Asked: 1}},
		"another lane's ticket": {ticket: protocol.Ticket{Lanes: 1 << park, Asked: 1}, waited: time.Minute},
	} {
		first, later, anew := configOf(0), configOf(0), configOf(0)
		synctest.Test(t, func(t *testing.T) {
			first.Choices[rail] = yes
			first.CastOver(&later, time.Now())
			time.Sleep(time.Minute)
			must.Do(later.RecallChoices(first.EncodeChoices()))
			if anew.Choices = c.anew; c.anew != nil {
				anew.CastOver(&later, time.Now())
				later = anew
			}
			ctx, leave := context.WithCancel(t.Context())
			var once sync.Once
			office := darkOffice(func(join protocol.Join) {
				once.Do(func() {
					if leave(); join.Waited != c.waited {
						t.Errorf("after %s the join says that it has waited %v, want %v", name, join.Waited, c.waited)
					}
				})
			})
			wallet := voter.Wallet{Owner: later.WalletID(), Ticket: c.ticket}
			if _, err := voter.Vote(ctx, later, office, &voter.Memory{Wallet: wallet.Encode()}, nil); !errors.Is(err, context.Canceled) {
				t.Errorf("after %s: %v", name, err)
			}
		})
	}
}
