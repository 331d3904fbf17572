package timing

import (
	"testing"
	"time"
)

func TestRelations(t *testing.T) {
	const roundTrip = 200 * time.Millisecond // of the slowest ordinary voter
	for _, r := range []struct {
		why           string
		shorter, than time.Duration
	}{
		{"an ordinary voter dials only one replica", 3 * roundTrip, Stagger},
		{"a dial has time for the slowest line that is promised service", 3 * SlowLine, LeastDial},
		{"an outage that is not watched for is made up by last call", WayBack(time.Hour, Office{Replicas: 7, Doors: 2, Large: true}) + Detour(time.Hour), LongWait},
		{"a call that is answered makes no silence", 2 * Pulse, Unheard},
		{"a door sees an ordinary voter before it is asked who is still connecting", roundTrip * 3 / 2, DialTime},
		{"and has that voter's join within the grace", DialTime + roundTrip + Linger, Grace},
		{"a beat that just missed the door's look is no silence", Beat(0) + DoorLook, Silence(0)},
		{"a door looks at a voter whom it has invited before the quicker beat is due", Tick, RunBeat},
		{"a voter keeps its door though a confirmation is lost, and the next is behind a large invitation", ConfirmEvery + 2*QueuedEvery + Slowest, Unconfirmed},
		{"a voter is not forgotten while it waits for a leader", LeaderWait + QueuedEvery, Forgotten},
		{"a silence is noticed no later than the most patient voter would", Silence(time.Hour), MostSilence},
		{"whoever waited at a silent door is back before the close", MostSilence + Reach, WayBack(Unnoticed, Office{Replicas: 3})},
		{"so is whoever waited at a door that is cut off from the leader", Unheard + Tick + Reach, WayBack(Unnoticed, Office{Replicas: 3})},
		{"and whoever a full line told to come again", RetryAfter*5/4 + Stagger + Reach, WayBack(RetryAfter, Office{Replicas: 3})},
		{"a browser that asks by fetch first is within reach", 11 * roundTrip / 2, Reach},
		{"a quick failover costs about two seconds", WayBack(100*time.Millisecond, Office{Replicas: 3}), 2200 * time.Millisecond},
		{"voters whose connections broke are back before a short batch starts", 3 * roundTrip, Regather},
		{"holding notes does not use up a step's slack", 2 * Linger, Slack},
		{"an ordinary voter is not slow", 2 * roundTrip, Slow},
		{"keys outlive the slowest run", KeyUse + 2*StepLimit + 2*MixLimit, KeyLife},
		{"a relay is asked again before its run is given up", 2 * RelayWait, MixLimit},
	} {
		if r.shorter >= r.than {
			t.Errorf("%s: want %v < %v", r.why, r.shorter, r.than)
		}
	}
}
