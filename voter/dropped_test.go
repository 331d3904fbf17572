package voter_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

// A gatedOffice drops every dial until some time, and counts the packets that a kernel would send for those.
type gatedOffice struct {
	farOffice
	opens   time.Time
	packets atomic.Int32
	refuses bool // in place of dropping
}

func (o *gatedOffice) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	for time.Now().Before(o.opens) {
		if o.packets.Add(1); o.refuses {
			return nil, voter.ErrNoReason
		}
		if err := pause.For(ctx, time.Second); err != nil {
			return nil, err
		}
	}
	return o.farOffice.Dial(ctx, to, first)
}

// signInAtALargeOffice starts an enquiry, and returns what casts and waits until the voter is in line.
func signInAtALargeOffice(t *testing.T, dropsFor time.Duration) (o *gatedOffice, cast func()) {
	config := configOf(0)
	large := *config.Manifest
	large.Offices = append([]federation.Office(nil), large.Offices...)
	large.Mixing.LastCall = 10 * time.Minute
	large.Offices[config.Office].Electorate = protocol.LargeOffice
	config.Manifest, config.Choices[rail] = &large, yes
	o = &gatedOffice{farOffice: farOffice{manifest: &large, roundTrip: 100 * time.Millisecond}, opens: time.Now().Add(dropsFor)}
	foyer := voter.NewFoyer(config, o)
	_, _ = foyer.Enquire(t.Context(), nil)
	return o, func() {
		ctx, leave := context.WithCancel(t.Context())
		defer leave()
		_, _ = foyer.Vote(ctx, config, new(voter.Memory), func(p voter.Progress) {
			if p.Stage == voter.Queued {
				leave()
			}
		})
	}
}

func TestAnEnquiryThatWasDroppedCountsAsTheFirstRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		o, cast := signInAtALargeOffice(t, 10*time.Second)
		cast()
		if packets, took := o.packets.Load(), time.Since(began); packets > 9 || took > timing.Quiet+timing.Reach {
			t.Errorf("the voter sent %d packets in vain, and joined after %v", packets, took)
		}
	})
}

func TestAVoterWhoseOwnNetworkDroppedItsEnquiryJoinsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, cast := signInAtALargeOffice(t, 7*time.Second)
		time.Sleep(4 * time.Second)
		began := time.Now()
		if cast(); time.Since(began) > timing.Reach {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestAVoterWhoHasLostItsDoorDialsAnotherFirst(t *testing.T) {
	for range 20 { // since its order of the doors is random
		synctest.Test(t, func(t *testing.T) {
			o, cast := signInAtALargeOffice(t, 0)
			door := func(seen string) byte { return seen[len(seen)-1] }
			lost := o.seen[0]
			o.pipes[0].close()
			synctest.Wait()
			if join := o.during(cast); door(join) == door(lost) {
				t.Errorf("after %q came %q", lost, join)
			}
		})
	}
}
