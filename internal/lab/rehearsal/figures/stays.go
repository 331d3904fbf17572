package figures

import (
	"math"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
)

// followQueue keeps track of when the voter waited, and of the runs they were in.
func (story *Story) followQueue(s *scenario.Scenario, e *history.Event) {
	switch e.What {
	case history.Joined:
		if story.inRun {
			story.stays[len(story.stays)-1].Dropped = story.kind == scenario.Honest
		}
		story.startWaiting(e.At)
	case history.Invited:
		story.enterRun(s, e)
	case history.Issued:
		story.inRun = false
		story.learn(e, func(run *Run) { run.Issued = true })
		for i := range story.stays {
			if stay := &story.stays[i]; stay.Run == RunKey(keyOf(e.Run)) {
				stay.Dropped = false // they had only joined again to hear how it ended
			}
		}
	case history.Voided:
		story.learn(e, func(run *Run) { run.Void, run.Blamed = true, run.Blamed || e.Detail != "" })
		story.startWaiting(e.At)
	case history.LeftOut:
		if story.inRun {
			story.timedOut++
		}
		story.startWaiting(e.At)
	case history.Refused:
		if e.IsRefusal(protocol.TimedOut) {
			story.timedOut++
			story.startWaiting(e.At)
		}
	case history.Vanished, history.Lodging, history.Held:
		story.inRun = false
		story.stopWaiting(e.At)
	case history.Returned:
		story.since = e.At
		story.startWaiting(e.At)
	case history.Resumed:
		story.stopWaiting(e.At)
	}
}

func (story *Story) startWaiting(at float64) {
	if !story.waiting {
		arrived := floorMillis(story.since)
		story.stays = append(story.stays, Stay{Arrived: arrived, Began: floorMillis(at) - arrived})
	}
	story.waiting, story.inRun = true, false
}

func (story *Story) stopWaiting(at float64) {
	if stay := &story.stays[len(story.stays)-1]; story.waiting {
		stay.Left = floorMillis(at) - stay.Arrived
	}
	story.waiting = false
}

func (story *Story) enterRun(s *scenario.Scenario, e *history.Event) {
	lastCall := math.Inf(1)
	for _, referendum := range e.Referenda {
		lastCall = min(lastCall, s.LastCall(referendum))
	}
	story.learn(e, func(run *Run) { run.Start, run.Size, run.LastCall = floorMillis(e.At), e.Count, floorMillis(lastCall) })
	story.startWaiting(e.At)
	story.stays[len(story.stays)-1].Run = RunKey(keyOf(e.Run))
	story.waiting, story.inRun = false, true
	if story.invited = e.At; story.firstInvited == 0 {
		story.firstInvited = e.At
	}
}

func (story *Story) learn(e *history.Event, change func(*Run)) {
	key := RunKey(keyOf(e.Run))
	run := story.runs[key]
	change(&run)
	story.runs[key] = run
}
