package run

import (
	"slices"
	"time"

	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A stage is what a run is waiting for.
type stage uint8

const (
	commits stage = iota
	vectors
	mixing // the relay's answer
)

// A run takes one batch through the shuffle. This file has the steps in which its
// voters answer; mix.go has the rest.
type run struct {
	n        *Runner
	id       shuffle.RunID
	relay    int
	lastCall time.Duration // on the host's clock
	shuffle  *shuffle.Run
	seats    []seat  // by position
	voters   []*seat // those who are still in it

	stage     stage
	busy      bool // with work outside the turn, so it takes no input
	abandoned bool

	pending   int // voters whose answer to this step is awaited
	watch     stopwatch
	deadline  time.Duration
	stopTimer func()
}

// A seat is a Seat in a run. Its pad key is the next one, once it has sent a vector.
type seat struct {
	Seat
	place   int
	pending bool // the step waits for its answer
	gone    bool
}

// Start signs a batch's roster and invites its voters. The Runner must be [Runner.Ready].
func (n *Runner) Start(batch Batch) shuffle.RunID {
	size := len(batch.Seats)
	r := &run{n: n, lastCall: n.Host.Now() + batch.LastCall, seats: make([]seat, size), voters: make([]*seat, size), stopTimer: func() {}}
	pads, credentials := make([]sig.ExchangeKey, size), make([]sig.PublicKey, size)
	for place, v := range batch.Seats {
		r.seats[place] = seat{Seat: v, place: place}
		r.voters[place], pads[place], credentials[place] = &r.seats[place], v.Pad, v.Credential
	}
	keys := n.takeKeys(batch.Seats)
	roster := shuffle.NewRoster(n.Signer, n.Term, batch.Lanes, keys, pads)
	r.id, r.relay, r.shuffle = roster.Run, keys.By.Relay, shuffle.NewRun(n.Signer, n.Roll, roster, credentials)
	n.runs, n.byID[r.id] = append(n.runs, r), r
	r.beginStep(commits, protocol.Frame(protocol.KindInvitation, roster.Encode()))
	return r.id
}

// places returns the positions of all who are still in the run.
func (r *run) places() []int {
	places := make([]int, len(r.voters))
	for i, v := range r.voters {
		places[i] = v.place
	}
	return places
}

func (r *run) send(frame []byte) { r.n.emit(Send{r.id, r.places(), frame}) }

// beginStep sends a frame, and awaits an answer from every voter who is still connected.
func (r *run) beginStep(step stage, frame []byte) {
	r.send(frame)
	now := r.n.Host.Now()
	r.stage, r.pending, r.deadline = step, 0, 0
	r.watch = stopwatch{began: now, final: now >= r.lastCall}
	for _, v := range r.voters {
		if step == vectors {
			v.Pace.Work /= 2 // most of a device's work is in its commit
		}
		v.pending = !v.gone
		if v.pending {
			r.pending++
		}
	}
	r.review()
}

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
	var err error
	switch kind, body := protocol.Split(frame); {
	case r.busy:
		return
	case r.stage == commits && kind == protocol.KindCommit:
		err = r.shuffle.AddCommit(v.place, body)
	case r.stage == vectors && kind == protocol.KindVector:
		var vector protocol.Vector
		if vector, err = protocol.ParseVector(body); err == nil {
			v.Pad, err = vector.Next, r.shuffle.AddVector(v.place, v.Lanes, vector.Body)
		}
	default:
		return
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
	var message []byte
	var err error
	if r.stage == commits {
		r.work(func() { message, err = r.shuffle.CloseCommits() }, func() { r.listed(message, err) })
	} else {
		r.work(func() { message, err = r.shuffle.CloseVectors() }, func() { r.summed(message, err) })
	}
}

func (r *run) listed(list []byte, err error) {
	r.keep(r.shuffle.Committed())
	if err != nil || r.abandoned {
		r.void()
	} else {
		r.beginStep(vectors, protocol.Frame(protocol.KindList, list))
	}
}

// keep goes on with the voters in some places, and drops the rest.
func (r *run) keep(places shuffle.Places) {
	dropped := Dropped{Run: r.id}
	r.voters = slices.DeleteFunc(r.voters, func(v *seat) bool {
		switch {
		case places.Has(v.place):
			return false
		case v.pending:
			dropped.Cut = append(dropped.Cut, v.place)
		default:
			dropped.Lost = append(dropped.Lost, v.place)
		}
		v.pending = false
		return true
	})
	if dropped.Cut != nil || dropped.Lost != nil {
		r.n.emit(dropped)
	}
}
