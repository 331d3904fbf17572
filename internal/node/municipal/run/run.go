package run

import (
	"slices"
	"time"

	"referendum/protocol"
	"referendum/shuffle"
)

// A stage is what a run is waiting for.
type stage uint8

const (
	answering stage = iota // its voters' answers
	mixing                 // the relay's reply to the request to mix
	fetching               // the envelopes
	blaming                // the openings
)

// A run takes one batch through the shuffle. This file has the step in which its
// voters answer; mix.go has the rest.
type run struct {
	n       *Runner
	id      shuffle.RunID
	relay   int
	shuffle *shuffle.Run
	seats   []seat  // by position
	voters  []*seat // those who are still in it

	stage     stage
	busy      bool // with work outside the turn, so it takes no input
	sent      bool // its request to mix has gone
	abandoned bool

	pending   int // voters whose answer is awaited
	watch     stopwatch
	deadline  time.Duration
	stopTimer func()
	wait      wait
}

// A seat is a Seat in a run.
type seat struct {
	Seat
	position int
	pending  bool           // the run waits for its answer
	next     *shuffle.Offer // as it came with that
}

// Start signs a batch's roster and invites its voters. The Runner must be [Runner.Ready].
func (n *Runner) Start(batch Batch) shuffle.RunID {
	size := len(batch.Seats)
	r := &run{n: n, seats: make([]seat, size), voters: make([]*seat, size), stopTimer: func() {}}
	draft := shuffle.Draft{Term: n.Term, Lanes: batch.Lanes, Key: n.takeKey(), KeySet: n.Box.Keys().Hash()}
	for position, v := range batch.Seats {
		r.seats[position] = seat{Seat: v, position: position, pending: true}
		r.voters[position] = &r.seats[position]
		draft.Offers, draft.Credentials = append(draft.Offers, v.Offer), append(draft.Credentials, v.Credential)
	}
	draft.Replacements = n.Box.Replacements(draft.Credentials)
	r.shuffle = shuffle.NewRun(n.Signer, n.Roll, &draft)
	r.id, r.relay = r.shuffle.Roster().Run, draft.Key.By.Relay
	n.runs, n.byID[r.id] = append(n.runs, r), r
	r.send(protocol.Frame(protocol.KindInvitation, r.shuffle.Roster().Encode()))
	r.pending, r.watch = size, stopwatch{began: n.Host.Now(), left: batch.Left}
	r.review()
	return r.id
}

// positions returns the positions of all who are still in the run.
func (r *run) positions() []int {
	positions := make([]int, len(r.voters))
	for i, v := range r.voters {
		positions[i] = v.position
	}
	return positions
}

func (r *run) send(frame []byte) { r.n.emit(Send{r.id, r.positions(), frame}) }

// due returns the step's deadline, as things stand.
func (r *run) due() time.Duration {
	pending := make([]Pace, 0, r.pending)
	for _, v := range r.voters {
		if v.pending {
			pending = append(pending, v.Pace)
		}
	}
	return r.watch.deadline(pending, len(r.voters))
}

func (r *run) answer(v *seat, frame []byte) {
	kind, body := protocol.Split(frame)
	if r.busy || kind != protocol.KindAnswer {
		return
	}
	answer, err := protocol.ParseAnswer(body)
	if err == nil {
		v.next, err = answer.Next, r.shuffle.Add(v.position, v.Lanes, answer.Body)
	}
	if err != nil {
		r.n.Host.Log().Debug("a voter's answer was refused", "error", err)
	}
	r.watch.answered(v.Pace, r.n.Host.Now())
	r.stopAwaiting(v)
}

// stopAwaiting takes a voter off the list of those whom the step waits for.
func (r *run) stopAwaiting(v *seat) {
	if v.pending && !r.busy {
		v.pending = false
		if r.pending--; r.pending <= len(r.voters)/4 {
			r.review()
		}
	}
}

// review ends the step if nobody is left to wait for, and otherwise makes sure
// that it is looked at again by its deadline.
func (r *run) review() {
	if r.pending == 0 {
		r.endStep()
	} else if deadline := r.due(); r.deadline == 0 || deadline < r.deadline {
		r.setTimer(deadline, r.expire)
	}
}

func (r *run) setTimer(deadline time.Duration, fn func()) {
	r.stopTimer()
	now := r.n.Host.Now()
	r.deadline = max(deadline, now)
	r.stopTimer = r.n.Host.After(r.deadline-now, fn)
}

func (r *run) expire() {
	now := r.n.Host.Now()
	r.watch.overslept(now, now-r.deadline)
	if deadline := r.due(); deadline > now {
		r.setTimer(deadline, r.expire)
	} else {
		r.endStep()
	}
}

// work runs the costly part of a step outside the turn.
func (r *run) work(work, done func()) {
	r.stopTimer()
	r.busy = true
	r.n.Host.Compute(work, func() {
		r.busy = false
		done()
	})
}

func (r *run) endStep() {
	var request []byte
	var err error
	r.work(func() { request, err = r.shuffle.Close() }, func() { r.summed(request, err) })
}

// keep goes on with the voters in some positions, and drops the rest.
func (r *run) keep(positions shuffle.Positions) {
	dropped := Dropped{Run: r.id}
	r.voters = slices.DeleteFunc(r.voters, func(v *seat) bool {
		switch {
		case positions.Has(v.position):
			return false
		case v.pending:
			dropped.Cut = append(dropped.Cut, v.position)
		default:
			dropped.Lost = append(dropped.Lost, v.position)
		}
		v.pending = false
		return true
	})
	if dropped.Cut != nil || dropped.Lost != nil {
		r.n.emit(dropped)
	}
}
