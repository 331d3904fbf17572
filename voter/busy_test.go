package voter_test

import (
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/voter"
)

func startVisit() *voter.Session {
	config := configOf(0)
	config.Choices[rail] = yes
	s := must.Get(voter.NewSession(config, nil))
	s.Start(0)
	return s
}

func waitIn(effects []voter.Effect) time.Duration {
	return effects[slices.IndexFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Report })].Progress.Wait
}

func TestABusyReplicaCostsNoPlaceAtAnother(t *testing.T) {
	s, busy := startVisit(), protocol.Refusal{Code: protocol.Overloaded, RetryAfter: 2 * time.Second}
	s.Timer(time.Second) // the first dial is still queued, so a second starts
	effects := s.Closed(time.Second, 2, busy)
	if slices.ContainsFunc(effects, func(e voter.Effect) bool { return e.Action == voter.Dial || e.Action == voter.Close && e.Link == 1 }) {
		t.Errorf("it dialled again or gave up its place: %+v", effects)
	}
	if wait := waitIn(effects); wait < busy.RetryAfter {
		t.Errorf("it waits only %v", wait)
	}
}

func TestABrowserBacksOffOnceEveryReplicaHasFailed(t *testing.T) {
	s, now, link := startVisit(), time.Duration(0), voter.Link(0)
	for round := 0; now < timing.QuickRounds; round++ {
		var wait time.Duration
		for range 3 {
			link++
			wait = waitIn(s.Closed(now, link, voter.ErrNoReason))
		}
		if want := (timing.Office{}).Pause(now); wait < want*2/3 || wait > want {
			t.Fatalf("after round %d it waits %v, want up to %v", round, wait, want)
		}
		now += wait
		s.Timer(now)
	}
	// From then on each dial is followed by its share of a round's pause.
	for dial := range 24 {
		link++
		wait := waitIn(s.Closed(now, link, voter.ErrNoReason))
		if round := (timing.Office{}).Pause(now); dial > 0 && wait < round/3 || wait > round*2/3 {
			t.Fatalf("after single dial %d it waits %v", dial, wait)
		}
		now += wait
		s.Timer(now)
	}
}

func TestAVoterWhomAFullDoorRefusesHasNotJoined(t *testing.T) {
	d := newDesk()
	joined := func(e voter.Effect) bool { return e.Action == voter.Report && e.Progress.Stage == voter.Joined }
	if d.refuse(protocol.Overloaded); slices.ContainsFunc(d.effects, joined) {
		t.Error("it reports a join for which it has no ticket")
	}
	if !slices.ContainsFunc(d.say(protocol.Ticket{Lanes: 3, Asked: 1}.Frame()), joined) {
		t.Error("it reports no join at a door that gave it a ticket")
	}
}
