package figures

import (
	"crypto/sha256"
	"math"
	"slices"

	"referendum/federation"
	"referendum/internal/rehearsal/history"
	"referendum/internal/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
)

// A Story is one voter's events, boiled down to what the figures need.
type Story struct {
	office                int
	kind                  scenario.Kind
	arrival, began, ended float64
	bytes                 int64
	// owed are the referenda that they must get a receipt in to have voted:
	// those that were open to them in time, and any that they got a token for.
	owed     []int
	inTime   bool    // they came by last call
	lastCall float64 // the latest of their referenda's

	stays    []Stay
	runs     map[RunKey]Run
	relays   []federation.ReplicaID
	members  []int // of each token's batch
	receipts []receipt
	refusals []string
	timedOut int

	// The last time that each of these happened, but for firstInvited.
	firstInvited, invited, mixing, issued, returned float64

	vanished, away bool // ever, and at the end
	blamed         bool
	cause          string // the last thing that went wrong

	waiting bool    // the last stay is still going on
	inRun   bool    // the last stay's run is, and they are answering
	since   float64 // their arrival, or their return
	late    bool    // they vanished after their last vector
}

type receipt struct {
	at     float64
	bundle BundleKey
	token  [32]byte
	onTime bool
}

// Tell reads a voter's record.
func Tell(s *scenario.Scenario, v *history.Voter) *Story {
	story := &Story{
		office: v.Office, kind: v.Kind, arrival: v.Arrival, began: v.Began, ended: v.Ended, bytes: v.Bytes,
		runs: map[RunKey]Run{}, since: v.Arrival, cause: "no_answer",
	}
	for referendum := range v.Choices {
		lastCall := s.LastCall(referendum)
		story.inTime, story.lastCall = story.inTime || v.Arrival <= lastCall, max(story.lastCall, lastCall)
		if s.Referenda[referendum].Opens <= v.Arrival && v.Arrival <= lastCall {
			story.owed = append(story.owed, referendum)
		}
	}
	story.startWaiting(v.Arrival)
	for i := range v.Events {
		story.followQueue(s, &v.Events[i])
		story.followVote(v, &v.Events[i])
	}
	story.stopWaiting(v.Ended)
	return story
}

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
	case history.Vanished:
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

// followVote keeps track of what the voter got.
func (story *Story) followVote(v *history.Voter, e *history.Event) {
	switch e.What {
	case history.Dialled:
		story.relays = append(story.relays, federation.ReplicaID{Office: e.Server[0], Replica: e.Server[1]})
	case history.Mixing:
		story.mixing, story.late = e.At, false
	case history.Issued:
		story.addTokens(v, e)
	case history.Receipted:
		story.addReceipt(e)
	case history.Refused:
		story.refusals, story.cause = append(story.refusals, e.Detail), e.Detail
		story.blamed = story.blamed || e.IsRefusal(protocol.Blamed)
	case history.Failed:
		story.cause = "client_error"
	case history.Vanished:
		story.vanished, story.away, story.late = true, true, true
	case history.Returned:
		story.returned, story.away = e.At, false
	}
}

func (story *Story) addTokens(v *history.Voter, e *history.Event) {
	if story.issued > 0 {
		return // the same tokens, seen again or by a second device
	}
	story.issued, story.cause = e.At, "no_receipt"
	for _, referendum := range e.Referenda {
		story.members = append(story.members, e.Count)
		if _, chosen := v.Choices[referendum]; chosen && !slices.Contains(story.owed, referendum) {
			story.owed = append(story.owed, referendum)
		}
	}
}

func (story *Story) addReceipt(e *history.Event) {
	signed, err := record.ParseReceipt(e.Signed)
	if err != nil {
		return // package check reports it
	}
	if slices.ContainsFunc(story.receipts, func(r receipt) bool { return r.token == signed.Cast.Token }) {
		return
	}
	root := sha256.Sum256(signed.Statement.Body)
	story.receipts = append(story.receipts, receipt{
		at: e.At, token: signed.Cast.Token, onTime: !story.late,
		bundle: BundleKey{RunKey(keyOf(signed.Cast.Run[:])), signed.Cast.Referendum, keyOf(root[:])},
	})
}

// voted reports whether the voter has a receipt for every ballot.
func (story *Story) voted() bool {
	return len(story.receipts) > 0 && !slices.ContainsFunc(story.owed, func(referendum int) bool {
		return !slices.ContainsFunc(story.receipts, func(r receipt) bool { return r.bundle.Referendum == referendum })
	})
}

func (story *Story) lastReceipt() float64 { return story.receipts[len(story.receipts)-1].at }

// failure names the cause for which a voter has not voted.
func (story *Story) failure() string {
	turnedAway := story.cause == history.RefusalName(protocol.Closed) || story.cause == history.RefusalName(protocol.Stranded)
	if story.away || story.vanished && story.returned > story.lastCall && turnedAway {
		return "dropped_out"
	}
	return story.cause
}
