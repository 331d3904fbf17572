package figures

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"referendum/federation"
	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
)

// A Story is one voter's events, boiled down to what the figures need.
type Story struct {
	office                int
	kind                  scenario.Kind
	arrival, began, ended float64
	lag                   float64 // by how much the generator was late, apart from the page's wait for its office
	bytes, dials          int64
	enquiries, unheard    int64
	inTime                bool // they came by the last call of some referendum
	// owed are the referenda that they still need a receipt in to have voted:
	// those that were open to them in time, and any that they got a token for.
	owed map[int]claim

	stays     []Stay
	runs      map[RunKey]Run
	relays    []federation.ReplicaID // of their runs
	tokenRuns []RunKey               // a lane that one run left out may be served by another
	receipts  []receipt
	refusals  []string
	timedOut  int

	taken    map[int]float64 // by referendum, when their ballot was first held or saved
	held     bool            // some ballot was
	heldFrom float64         // the latest opening of a referendum in which one was

	// The last time that each of these happened, but for firstInvited.
	firstInvited, invited, mixing, issued, returned float64
	// These are the same for joins, and for calls to a run or to lodge.
	firstJoined, firstCalled, called float64

	vanished, away bool   // ever, and at the end
	awayAs         string // the cause that they are unserved for, while they are away
	blamed         bool
	unanswered     bool
	awaitedTurn    bool // in the waiting room

	waiting bool    // the last stay is still going on
	inRun   bool    // the last stay's run is, and they are answering
	since   float64 // their arrival, or their return
	late    bool    // they vanished after their last vector
}

// A claim is a voter's to a receipt in one referendum.
type claim struct {
	lastCall float64
	cause    string // the last thing that went wrong
}

// The causes for which a voter is unserved, besides the name of a refusal.
const (
	droppedOut  = "dropped_out"
	beganLate   = "began_late" // they were due by last call, and their generator got to them after it
	noAnswer    = "no_answer"
	notOffered  = "not_in_batch" // their batch had no lane for the referendum
	noReceipt   = "no_receipt"
	clientError = "client_error"
)

type receipt struct {
	at         float64
	referendum int
	bundle     BundleKey
	token      [32]byte
	onTime     bool
	lodged     bool // it then has no bundle
}

// Tell reads a voter's record.
func Tell(s *scenario.Scenario, v *history.Voter) *Story {
	story := &Story{
		office: v.Office, kind: v.Kind, arrival: v.Arrival, began: v.Began, ended: v.Ended, bytes: v.Bytes, dials: v.Dials,
		runs: map[RunKey]Run{}, since: v.Arrival, owed: map[int]claim{}, taken: map[int]float64{}, awaitedTurn: v.Uncalled != 0,
	}
	story.addClaims(s, v)
	story.startWaiting(v.Arrival)
	for i := range v.Events {
		story.followQueue(s, &v.Events[i])
		story.followVote(s, v, &v.Events[i])
	}
	story.stopWaiting(v.Ended)
	story.lag = v.Began - v.Arrival
	for _, enquiry := range v.Enquiries {
		if enquiry.At <= v.Began {
			story.lag = max(story.lag-enquiry.Took, 0)
		}
		if story.enquiries++; enquiry.Error != "" {
			story.unheard++
		}
	}
	story.unanswered = len(v.Unanswered(s)) > 0
	return story
}

// addClaims notes what is owed on arrival. Whoever comes before anything is
// open is owed what opens first.
func (story *Story) addClaims(s *scenario.Scenario, v *history.Voter) {
	from := math.Inf(1)
	for referendum := range v.Choices {
		if v.Arrival <= s.LastCall(referendum) {
			from = min(from, max(s.Referenda[referendum].Opens, v.Arrival))
		}
	}
	for referendum := range v.Choices {
		if v.Arrival <= s.LastCall(referendum) && s.Referenda[referendum].Opens <= from {
			story.inTime, story.owed[referendum] = true, claim{s.LastCall(referendum), noAnswer}
		}
	}
}

// followVote keeps track of what the voter got.
func (story *Story) followVote(s *scenario.Scenario, v *history.Voter, e *history.Event) {
	switch e.What {
	case history.Joined:
		story.firstJoined = cmp.Or(story.firstJoined, e.At)
	case history.Lodging:
		story.call(e.At)
	case history.Invited:
		story.call(e.At)
		story.relays = append(story.relays, federation.ReplicaID{Office: e.Server[0], Replica: e.Server[1]})
	case history.Mixing:
		story.mixing, story.late = e.At, false
	case history.Issued:
		story.addTokens(s, v, e)
	case history.Held:
		story.take(e.Referenda[0], e.At)
		story.held, story.heldFrom = true, max(story.heldFrom, s.Referenda[e.Referenda[0]].Opens)
	case history.Receipted:
		story.addReceipt(e)
	case history.Refused:
		story.refusals = append(story.refusals, e.Detail)
		story.setBack(e.Detail, e.Referenda)
		story.blamed = story.blamed || e.IsRefusal(protocol.Blamed)
	case history.Failed:
		story.setBack(clientError, nil)
	case history.Vanished:
		story.vanished, story.away, story.late = true, true, true
		story.awayAs = droppedOut
		if ChoseToLeave(e.Detail) {
			story.awayAs = e.Detail
		}
	case history.Returned:
		story.returned, story.away = e.At, false
	}
}

// setBack records what went wrong in some referenda, or in all if none is named.
// A stranded voter stays so, though the office says "closed" if they ask again.
func (story *Story) setBack(cause string, referenda []int) {
	for referendum, owed := range story.owed {
		named := len(referenda) == 0 || slices.Contains(referenda, referendum)
		if named && owed.cause != history.RefusalName(protocol.Stranded) {
			story.owed[referendum] = claim{owed.lastCall, cause}
		}
	}
}

func (story *Story) addTokens(s *scenario.Scenario, v *history.Voter, e *history.Event) {
	if slices.Contains(story.tokenRuns, RunKey(keyOf(e.Run))) {
		return // the same tokens, seen again or by a second device
	}
	story.issued, story.tokenRuns = e.At, append(story.tokenRuns, RunKey(keyOf(e.Run)))
	for referendum, owed := range story.owed {
		if !turnedAway(owed.cause) {
			story.owed[referendum] = claim{owed.lastCall, notOffered}
		}
	}
	for _, referendum := range e.Referenda {
		if _, chosen := v.Choices[referendum]; chosen {
			story.owed[referendum] = claim{s.LastCall(referendum), noReceipt}
		}
	}
}

func (story *Story) addReceipt(e *history.Event) {
	signed, err := record.ParseReceipt(e.Signed)
	if err != nil {
		return // package check reports it
	}
	got := receipt{at: e.At, referendum: signed.Cast.Referendum, token: e.Token, lodged: signed.Lodged != nil}
	if !got.lodged {
		root := sha256.Sum256(signed.Statement.Body)
		got.token, got.onTime = signed.Cast.Token, !story.late
		got.bundle = BundleKey{RunKey(keyOf(signed.Cast.Run[:])), signed.Cast.Referendum, keyOf(root[:])}
	}
	if slices.ContainsFunc(story.receipts, func(r receipt) bool { return r.token == got.token }) {
		return
	}
	delete(story.owed, signed.Cast.Referendum)
	story.take(signed.Cast.Referendum, e.At)
	story.receipts = append(story.receipts, got)
}

func (story *Story) take(referendum int, at float64) {
	if _, before := story.taken[referendum]; !before {
		story.taken[referendum] = at
	}
}

// mayLeave returns when every ballot of the voter's was saved or held, if that ever was.
func (story *Story) mayLeave() (at float64, ever bool) {
	for referendum := range story.owed {
		if _, held := story.taken[referendum]; !held {
			return 0, false
		}
	}
	for _, taken := range story.taken {
		at = max(at, taken)
	}
	return at, true
}

func (story *Story) lodged() bool {
	return slices.ContainsFunc(story.receipts, func(r receipt) bool { return r.lodged })
}

// voted reports whether the voter has a receipt for every ballot.
func (story *Story) voted() bool { return len(story.owed) == 0 }

func (story *Story) lastReceipt() float64 { return story.receipts[len(story.receipts)-1].at }

// failure names the cause for which a voter has not voted. A dropout has only
// themselves to blame if they never came back, or were turned away after coming
// back past last call.
func (story *Story) failure() string {
	if story.away {
		return story.awayAs
	}
	for _, referendum := range slices.Sorted(maps.Keys(story.owed)) {
		owed := story.owed[referendum]
		cameBackLate := story.vanished && story.returned > owed.lastCall
		foundItClosed := turnedAway(owed.cause) || owed.cause == history.RefusalName(protocol.Unheard)
		if !cameBackLate || !foundItClosed {
			if story.began > owed.lastCall && owed.cause == history.RefusalName(protocol.Closed) {
				return beganLate
			}
			return owed.cause
		}
	}
	return droppedOut
}

// ChoseToLeave reports whether a cause for being unserved is the voter's own doing.
func ChoseToLeave(cause string) bool {
	return cause == droppedOut || cause == history.GaveUp || cause == history.LeftHeld
}

func turnedAway(cause string) bool {
	return cause == notOffered || cause == history.RefusalName(protocol.Closed) || cause == history.RefusalName(protocol.Stranded)
}
