package line

import (
	"testing"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

func TestWhoLosesAVote(t *testing.T) {
	for name, c := range map[string]struct {
		standing
		want decision
	}{
		"nobody is left, or too few":               {standing{calm: true, settled: true}, tooFew},
		"a run is under way":                       {standing{running: true, calm: true, settled: true}, awaitRun},
		"voters may be on their way back":          {standing{}, awaitVoters},
		"one is awaited":                           {standing{calm: true}, awaitVoters},
		"a batch waits for a relay":                {standing{calm: true, settled: true, enough: true}, awaitBatch},
		"a batch waits for its turn":               {standing{calm: true, settled: true, enough: true, relay: true}, awaitBatch},
		"the hard stop, with a run being given up": {standing{stopped: true, running: true}, awaitRun},
		"the hard stop, in trouble":                {standing{stopped: true, enough: true, relay: true}, uncounted},
		"the hard stop, with no relay":             {standing{stopped: true, calm: true, enough: true}, noRelay},
		"the hard stop, with a line":               {standing{stopped: true, calm: true, enough: true, relay: true}, hardStop},
		"the hard stop, with one awaited":          {standing{stopped: true, calm: true}, tooFew},
	} {
		if got := c.decide(); got != c.want {
			t.Errorf("%s: decision %d, want %d", name, got, c.want)
		}
	}
}

func TestTheFateOfALanesLastRun(t *testing.T) {
	for name, c := range map[string]struct {
		lastRun
		want fate
	}{
		"nobody is left":                     {lastRun{settled: true, possible: true}, goOn},
		"somebody is expected":               {lastRun{possible: true}, holdBack},
		"and another is here already":        {lastRun{leftOut: true, possible: true}, holdBack},
		"while its members are answering":    {lastRun{settled: true, leftOut: true, possible: true}, goOn},
		"and the run has its answers":        {lastRun{leftOut: true, answered: true, possible: true}, recall},
		"but was run again once":             {lastRun{leftOut: true, answered: true, again: true, possible: true}, holdBack},
		"until nobody else is expected":      {lastRun{settled: true, leftOut: true, answered: true, again: true, possible: true}, recall},
		"a voter who stayed is left out":     {lastRun{settled: true, leftOut: true, answered: true, possible: true}, recall},
		"another run has been called back":   {lastRun{settled: true, leftOut: true, answered: true, recalled: true, possible: true}, holdBack},
		"with enough others for a batch":     {lastRun{settled: true, leftOut: true, answered: true, enough: true, possible: true}, goOn},
		"unless that would lose its members": {lastRun{settled: true, leftOut: true, answered: true}, goOn},
	} {
		if got := c.fate(); got != c.want {
			t.Errorf("%s: fate %d, want %d", name, got, c.want)
		}
	}
}

func TestAnOfficeIsCalmAWayBackAfterAMajorityOfItsDoors(t *testing.T) {
	span := func(began, ended int) *door.Trouble {
		return &door.Trouble{Began: time.Duration(began) * time.Second, Ended: time.Duration(ended) * time.Second}
	}
	after := func(ended, length int) time.Duration {
		return time.Duration(ended)*time.Second + timing.WayBack(time.Duration(length)*time.Second, timing.Office{Replicas: 3})
	}
	for name, c := range map[string]struct {
		doors []*door.Trouble
		want  time.Duration
	}{
		"one has reported":                 {[]*door.Trouble{span(0, 0)}, never},
		"one is in trouble":                {[]*door.Trouble{span(0, 0), span(1, 1), span(10, 90)}, after(1, 0)},
		"all were down":                    {[]*door.Trouble{span(10, 20), span(10, 21), span(10, 50)}, after(21, 11)},
		"two restarted, and one knows why": {[]*door.Trouble{span(0, 30), span(0, 30), span(29, 30)}, after(30, 1)},
	} {
		var troubles troubles
		copy(troubles.doors[:], c.doors)
		if troubles.reckon(timing.Office{Replicas: 3}); troubles.calmAt != c.want {
			t.Errorf("%s: calm at %v, want %v", name, troubles.calmAt, c.want)
		}
	}
}
