package figures

import (
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
)

// Circumstances are what a voter's figures depend on, besides their own story.
type Circumstances struct {
	Peak   []scenario.Window
	Faults map[int][]history.Fault // by office
	Failed bool                    // a total names their office, or one above it, as failed
	TooFew bool                    // fewer than the floor ever came to their office
	Pinned bool                    // their office has cores of its own, and may be meant to have too few
	// FloorCame is when a floor of voters had arrived there, by the schedule.
	FloorCame float64
	// InNoTotal has the referenda whose totals lack their office's ballots, or never came.
	InNoTotal []int
}

// AddStory adds one voter. What depends on the office's other voters goes into
// its Queue, for [Tally.AddQueue].
func (t *Tally) AddStory(story *Story, c Circumstances, q *Queue) {
	q.Office = story.office
	t.Counts[Visitors]++
	t.Counts[Bytes] += story.bytes
	t.Counts[Enquiries] += story.enquiries
	t.Counts[Unheard] += story.unheard
	t.Of(Lag).Add(story.lag)
	t.addBallots(story, c.Peak, q)
	for key, run := range story.runs {
		q.addRun(key, run)
	}
	if story.kind == scenario.Ineligible {
		return
	}
	stays := slices.Clone(story.stays)
	if story.kind == scenario.Honest {
		t.addHonest(story, c, &stays[0])
	}
	q.Stays = append(q.Stays, stays...)
}

func (t *Tally) addBallots(story *Story, peak []scenario.Window, q *Queue) {
	for _, r := range story.receipts {
		t.Counts[Saved]++
		t.Timeline[int(r.at)]++
		t.countIf(SavedAtPeak, slices.ContainsFunc(peak, func(w scenario.Window) bool { return w.From <= r.at && r.at < w.To }))
		if r.lodged {
			t.Counts[Lodged]++
			continue
		}
		bundle := Bundle{Ballots: 1}
		if r.onTime {
			bundle.OnTime = 1
		}
		q.addBundle(r.bundle, bundle)
	}
}

func (t *Tally) addHonest(story *Story, c Circumstances, first *Stay) {
	t.Counts[TimedOut] += int64(story.timedOut)
	t.countIf(Unanswered, story.unanswered)
	t.countIf(BlamedHonest, story.blamed)
	for _, name := range story.refusals {
		t.Refusals[name]++
	}
	if story.inTime {
		t.addFlow(story, c)
	}
	if !story.inTime || c.Failed {
		return
	}
	t.Counts[Arrived]++
	t.countIf(Dropouts, story.vanished)
	t.countIf(AwaitedTurn, story.awaitedTurn)
	if !c.TooFew && !c.Pinned {
		t.Counts[Servable]++
		t.countIf(KeptOut, !story.voted() && !ChoseToLeave(story.failure()))
	}
	if at, ever := story.mayLeave(); ever && !story.vanished {
		t.Of(Leave).Add(at - story.arrival)
	}
	if !story.vanished {
		t.addAfterPower(story, c)
	}
	switch cause := story.failure(); {
	case story.voted():
		t.addVoted(story, c, first)
	case cause == history.RefusalName(protocol.Stranded):
		t.Counts[Stranded]++
		if !story.vanished && !c.TooFew {
			t.addService(c.measure(story, story.ended), story.office, story.arrival, Unserved)
		}
	default:
		t.Unserved[cause]++
		if !story.vanished {
			t.addService(c.measure(story, story.ended), story.office, story.arrival, Unserved)
		}
	}
}

func (t *Tally) addVoted(story *Story, c Circumstances, first *Stay) {
	done := story.lastReceipt()
	t.Counts[Voted]++
	t.Of(Wait).Add(done - story.arrival)
	if story.vanished {
		t.Of(Return).Add(done - story.returned)
		return
	}
	t.Of(SteadyWait).Add(done - story.arrival)
	first.Measure, first.Receipt = c.measure(story, done), ceilMillis(done)-first.Arrived
	first.Lodged, first.Path = story.lodged(), story.path()
	first.FirstCalled, first.Called = floorMillis(story.firstCalled)-first.Arrived, floorMillis(story.called)-first.Arrived
	if story.held {
		first.Floor = floorMillis(max(c.FloorCame, story.heldFrom))
	}
	if first.Measure == Service && !first.Lodged {
		t.Of(StepRerun).Add(story.invited - story.firstInvited)
		t.Of(StepCommit).Add(story.mixing - story.invited)
		t.Of(StepOutcome).Add(story.issued - story.mixing)
		t.Of(StepReceipt).Add(done - story.issued)
	}
}

// addAfterPower counts how long after the power's return a voter still had to wait, if they met its loss.
func (t *Tally) addAfterPower(story *Story, c Circumstances) {
	left, ever := story.mayLeave()
	until := story.ended
	if story.voted() {
		until = story.lastReceipt()
	}
	met := c.faultsMet(story, until)
	switch first := slices.IndexFunc(met, func(f history.Fault) bool { return f.Do == scenario.PowerOff }); {
	case first < 0:
	case ever:
		t.Of(AfterPower).Add(max(left-met[first].To, 0))
	default:
		t.Of(AfterPower).Add(Unserved)
	}
}

// measure says which service time a voter counts in.
func (c Circumstances) measure(story *Story, until float64) Measure {
	if len(c.faultsMet(story, until)) > 0 {
		return ServiceFaulted
	}
	return Service
}

// faultsMet returns the faults that were in force, at some time between a voter's
// arrival and until, at any replica of their office or at the relay of one of
// their runs. The recovery that follows a fault's end is not part of it.
func (c Circumstances) faultsMet(story *Story, until float64) (met []history.Fault) {
	for _, f := range c.Faults[story.office] {
		if f.During(story.arrival, until) {
			met = append(met, f)
		}
	}
	for _, relay := range story.relays {
		for _, f := range c.Faults[relay.Office] {
			if f.During(story.arrival, until) && slices.Contains(f.Replicas, relay.Replica) {
				met = append(met, f)
			}
		}
	}
	return met
}
