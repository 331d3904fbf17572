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
		{"a door sees an ordinary voter before it is asked who is still connecting", roundTrip * 3 / 2, DialTime},
		{"and has that voter's join within the grace", DialTime + roundTrip + Linger, Grace},
		{"a beat that is a tick late is no silence", Beat(0) + Tick, Silence(0)},
		{"a voter is not forgotten while it waits for a leader", LeaderWait + QueuedEvery, Forgotten},
		{"whoever waited at a silent door is back before the close", Silence(time.Hour) + Stagger + 3*roundTrip, TicketWait},
		{"so is whoever waited at a door that is cut off from the leader", Unheard + Tick + Stagger + 3*roundTrip, TicketWait},
		{"so is whoever was pausing", MostPause*5/4 + Stagger + 3*roundTrip, TicketWait},
		{"and whoever was told to come again", RetryAfter*5/4 + Stagger + 3*roundTrip, TicketWait},
		{"voters whose connections broke are back before a short batch starts", 3 * roundTrip, Regather},
		{"holding notes does not use up a step's slack", 2 * Linger, Slack},
		{"an ordinary voter is not slow", 2 * roundTrip, Slow},
		{"keys outlive the slowest run", KeyUse + 2*(2*Slowest+Stall) + 2*MixLimit, KeyLife},
		{"a relay is asked again before its run is given up", 2 * RelayWait, MixLimit},
	} {
		if r.shorter >= r.than {
			t.Errorf("%s: want %v < %v", r.why, r.shorter, r.than)
		}
	}
}
