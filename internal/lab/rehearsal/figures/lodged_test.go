package figures

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/record"
	"referendum/sig"
)

// lodges returns the events of a lodgement that is sent at one time, and saved at another.
func lodges(sent, saved float64, between ...history.Event) []history.Event {
	receipt := record.LodgedReceipt{Statement: federation.Statement{Body: make([]byte, 36)}}
	events := append([]history.Event{{At: sent, What: history.Lodging, Referenda: []int{0}}}, between...)
	return append(events, history.Event{At: saved, What: history.Receipted, Token: sig.PublicKey{1}, Signed: receipt.Encode()})
}

var heldAt11 = history.Event{At: 11, What: history.Held, Referenda: []int{0}}

func TestALodgersTimes(t *testing.T) {
	for name, test := range map[string]struct {
		events               []history.Event
		service, wait, leave float64
	}{
		"at once":               {lodges(10.2, 10.5), 0.5, 0.5, 0.5},
		"after all of patience": {lodges(20, 20.5), 10.5, 10.5, 10.5},
		"held until the floor":  {lodges(10.2, 41, heldAt11), 1, 31, 1},
		"after a void run":      {append(served(1, 40, 21)[:2], lodges(23, 24)...), 4, 14, 14},
	} {
		got := tally(t, Circumstances{FloorCame: 40}, comes(10, test.events...))
		expectNear(t, name+": service", got.Of(Service).Max, test.service)
		expectNear(t, name+": the wait", got.Of(SteadyWait).Max, test.wait)
		expectNear(t, name+": the wait to leave", got.Of(Leave).Max, test.leave)
		if n := got.Counts; n[Voted] != 1 || n[Saved] != 1 || n[Lodged] != 1 || n[Alone] != 0 || got.Of(StepStart).Len() != 0 {
			t.Errorf("%s: %v", name, n)
		}
	}
}

func TestTheLegsOfAPathAddUpToItsServiceTime(t *testing.T) {
	joined := []history.Event{{At: 10.1, What: history.Joined}}
	for path, test := range map[Path]struct {
		events []history.Event
		legs   [3]float64
	}{
		AtOnce:   {slices.Concat(joined, lodges(10.2, 10.5)), [3]float64{0.2, 0, 0.3}},
		InVain:   {slices.Concat(joined, lodges(20, 20.5)), [3]float64{10, 0, 0.5}},
		HeldBack: {slices.Concat(joined, lodges(10.2, 41, heldAt11)), [3]float64{0, 0, 1}},
		AfterRun: {slices.Concat(served(1, 40, 21)[:2], lodges(23, 24)), [3]float64{1, 2, 1}},
	} {
		got := tally(t, Circumstances{FloorCame: 40}, comes(10, test.events...))
		expectNear(t, string(path), got.Of(Service.On(path)).Max, got.Of(Service).Max)
		for i, leg := range Legs {
			expectNear(t, string(Service.On(path).Leg(leg)), got.Of(Service.On(path).Leg(leg)).Max, test.legs[i])
		}
	}
}

func TestAHeldBallotIsNoVote(t *testing.T) {
	got := tally(t, Circumstances{}, comes(10, lodges(10.2, 41, heldAt11)[:2]...))
	if n := got.Counts; n[Voted] != 0 || n[Saved] != 0 || n[KeptOut] != 1 || got.Of(Service).Max != Unserved {
		t.Errorf("counts: %v", n)
	}
}

func TestADropoutHasNoSteadyWait(t *testing.T) {
	got := tally(t, Circumstances{}, comes(10, lodges(10.2, 20, history.Event{At: 11, What: history.Vanished}, history.Event{At: 19, What: history.Returned})...))
	if got.Of(Wait).Len() != 1 || got.Of(SteadyWait).Len()+got.Of(Leave).Len() != 0 {
		t.Errorf("measures: %v", got.Measures)
	}
}

func TestAnImpatientVoterIsNotKeptOut(t *testing.T) {
	leaves := func(how string) history.Event { return history.Event{At: 12, What: history.Vanished, Detail: how} }
	got := tally(t, Circumstances{}, comes(10, leaves(history.GaveUp)), comes(10, heldAt11, leaves(history.LeftHeld)))
	if u := got.Unserved; u["gave_up"] != 1 || u["left_held"] != 1 || got.Counts[KeptOut] != 0 {
		t.Errorf("unserved: %v, and counts %v", u, got.Counts)
	}
}
