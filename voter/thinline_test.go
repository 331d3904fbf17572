package voter_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/base/pause"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record/recordtest"
	"referendum/voter"
)

func TestADialHasTimeForTheLongestKeysOnTheThinnestLine(t *testing.T) {
	t.Parallel()
	spec := federationtest.Flat(40)
	spec.Referenda = nil
	for number := range federation.MaxLanes {
		q := federation.DraftReferendum{ID: fmt.Sprint("q", number)}
		for option := range federation.MaxOptions {
			q.Options = append(q.Options, fmt.Sprint("site ", option))
		}
		spec.Referenda = append(spec.Referenda, q)
	}
	f := federationtest.New(spec)
	s := must.Get(voter.NewSession(voter.Config{Manifest: f.Manifest, Key: f.Credentials[0][0].Key(), Choices: voter.Choices{0: 0}}, nil))
	alone := time.Duration(len(recordtest.KeySet(f, 0).Encode())) * time.Second / timing.ThinnestLine
	effects, open := s.Start(0), 0
	for now := time.Duration(0); now <= time.Duration(open)*alone; now += timing.Tick {
		for effects = append(effects, s.Timer(now)...); len(effects) > 0; effects = effects[1:] {
			if e := effects[0]; e.Action == voter.Dial {
				effects, open = append(effects, s.Connected(now, e.Link)...), open+1
			} else if e.Action == voter.Close {
				t.Fatalf("a dial was given up after %v, while %d shared the line, and each needs %v of it", now, open, alone)
			}
		}
	}
}

// A closedOffice says, after three round trips, that voting is over.
type closedOffice struct{ roundTrip time.Duration }

func (o closedOffice) Dial(ctx context.Context, _ federation.ReplicaID, _ []byte) (voter.Conn, error) {
	p := newPipe()
	p.frames <- (&protocol.Briefing{Manifest: lanvale.Manifest.Hash, Clock: federationtest.Closes.Add(24 * time.Hour), OnRoll: true}).Frame()
	return p, pause.For(ctx, 3*o.roundTrip)
}

func TestOnASlowLineTheFoyerHearsAMajorityOut(t *testing.T) {
	for _, c := range []struct {
		roundTrip time.Duration
		pauses    []time.Duration // before each enquiry
	}{
		{timing.SlowLine, []time.Duration{0}},
		{2 * time.Second, []time.Duration{0, 0}},
		{2 * time.Second, []time.Duration{0, 5 * time.Second}},
	} {
		synctest.Test(t, func(t *testing.T) {
			foyer := voter.NewFoyer(configOf(0), closedOffice{c.roundTrip})
			defer foyer.Close()
			var e voter.Enquiry
			var err error
			for _, wait := range c.pauses {
				time.Sleep(wait)
				e, err = foyer.Enquire(t.Context(), nil)
			}
			if err != nil || e.Hours[rail] != voter.AfterClose {
				t.Errorf("%v: the hours %v, and %v", c, e.Hours, err)
			}
		})
	}
}

// longReceipts returns the config of a voter whose office's receipts take a thin line so long, as those of many questions do.
func longReceipts(config voter.Config, takes time.Duration) voter.Config {
	manifest := *config.Manifest
	manifest.Mixing.Largest = int(takes/time.Second) * timing.ThinnestLine / 32 / len(manifest.Offices[home].Referenda)
	config.Manifest = &manifest
	return config
}

func TestLongReceiptsGetThroughAThinLine(t *testing.T) {
	const takes = 25 * time.Second
	d := newDesk()
	d.config = longReceipts(d.config, takes)
	d.visit()
	receipts := protocol.ReceiptsFrame(d.issued(d.offerRun()))
	for link, since := d.dial.Link, d.now; !d.Done(); d.now += timing.Tick {
		if d.note(d.Timer(d.now)); d.dial.Link != link {
			link, since = d.dial.Link, d.now
			d.say(protocol.Ticket{Lanes: bothLanes, Asked: 1}.Frame())
		}
		if d.now >= since+takes {
			d.say(receipts)
		}
		if d.now > 2*takes {
			t.Fatalf("she has no receipts after %d dials", link)
		}
	}
}

// A thinOffice answers a check only after some time.
type thinOffice struct{ takes time.Duration }

func (o thinOffice) Dial(context.Context, federation.ReplicaID, []byte) (voter.Conn, error) {
	p := newPipe()
	p.frames <- (&protocol.Briefing{Manifest: lanvale.Manifest.Hash, Clock: federationtest.Opens, OnRoll: true}).Frame()
	p.sent = func([]byte) { time.AfterFunc(o.takes, func() { p.frames <- protocol.CheckedFrame(0) }) }
	return p, nil
}

func TestACheckHasTimeForLongReceiptsFromEveryReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const takes = 12 * time.Second
		if _, err := voter.Check(t.Context(), longReceipts(configOf(0), takes), thinOffice{3 * takes}); err != nil {
			t.Error(err)
		}
	})
}
