package gate

import (
	"testing"
	"time"
)

func TestTheGateStandsAsideOnlyForAsManyAsAreCalled(t *testing.T) {
	var c called
	reserved := func(dialsPerSecond int, after time.Duration) int {
		for range 5 * dialsMemory / tick {
			c.review(observation{span: tick, accepted: dialsPerSecond / int(time.Second/tick)}, leastWindow, time.Now().Add(after))
		}
		return c.Reserved()
	}
	if reserved(100, 0) != 0 {
		t.Error("it has reserved seats before any call")
	}
	if c.Expect(200, 150); reserved(100, 0) != 200 {
		t.Error("it holds back voters who were called")
	}
	if reserved(1000, 0) != 0 {
		t.Error("it stands aside for a flood")
	}
	if reserved(100, expectFor) != 0 {
		t.Error("it stands aside for a leader that has stopped calling")
	}
}
