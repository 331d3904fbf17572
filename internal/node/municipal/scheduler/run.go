package scheduler

import (
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/door"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// A stage is what a run is waiting for.
type stage uint8

const (
	commits stage = iota
	vectors
	mixing  // the relay's answer
	logging // its entry
)

// A run takes one batch through the shuffle. This file has the steps in which its
// voters answer; mix.go has the rest.
type run struct {
	s       *Scheduler
	id      shuffle.RunID
	lanes   federation.Lanes
	relay   int
	shuffle *shuffle.Run
	voters  []*voter // those who are still in it, by place

	stage stage
	busy  bool // with work outside the turn, so it takes no input
	lost  bool // its relay has failed

	pending   int // voters whose answer to this step is awaited
	watch     stopwatch
	deadline  time.Duration
	stopTimer func()
}

// start signs a batch's roster and invites its voters.
func (s *Scheduler) start(batch []*voter, lanes federation.Lanes) {
	// Voters must not choose their neighbours, and those who fail together are best apart.
	rand.New(rand.NewChaCha8(sig.Random(s.Host.Rand()))).Shuffle(len(batch), func(i, j int) { batch[i], batch[j] = batch[j], batch[i] })
	r := &run{s: s, lanes: lanes, voters: batch, stopTimer: func() {}}
	pads, credentials := make([]sig.ExchangeKey, len(batch)), make([]sig.PublicKey, len(batch))
	for place, v := range batch {
		v.run, v.place, v.rerun, pads[place], credentials[place] = r, place, false, v.pad, v.request.Credential
	}
	keys := s.takeKeys(batch)
	roster := shuffle.NewRoster(s.Signer, s.Term, lanes, keys, pads)
	r.id, r.relay, r.shuffle = roster.Run, keys.By.Relay, shuffle.NewRun(s.Signer, s.Roll, roster, credentials)
	s.runs, s.byID[r.id] = append(s.runs, r), r
	r.beginStep(commits, protocol.Frame(protocol.KindInvitation, roster.Encode()))
}

// beginStep sends a frame, and awaits an answer from every voter who is still connected.
func (r *run) beginStep(step stage, frame []byte) {
	r.s.note(door.Tell, frame, r.voters...)
	r.stage, r.pending, r.deadline = step, 0, 0
	r.watch = stopwatch{step: step, began: r.s.Host.Now(), final: !r.s.now().Before(r.s.firstLastCall(r.lanes))}
	for _, v := range r.voters {
		if v.pending = r.s.seated(v); v.pending {
			r.pending++
		}
	}
	r.review()
}

func (r *run) answer(v *voter, frame []byte) {
	var err error
	switch kind, body := protocol.Split(frame); {
	case r.busy:
		return
	case r.stage == commits && kind == protocol.KindCommit:
		err = r.shuffle.AddCommit(v.place, body)
	case r.stage == vectors && kind == protocol.KindVector:
		var vector protocol.Vector
		if vector, err = protocol.ParseVector(body); err == nil {
			v.pad, err = vector.Next, r.shuffle.AddVector(v.place, v.lanes, vector.Body)
		}
	default:
		return
	}
	if err != nil {
		r.s.Host.Log().Debug("a voter's answer was refused", "error", err)
	}
	r.watch.answered(v, r.s.Host.Now())
	r.stopAwaiting(v)
}

// stopAwaiting takes a voter off the list of those whom the step waits for.
func (r *run) stopAwaiting(v *voter) {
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
	} else if deadline := r.watch.deadline(r.voters); r.deadline == 0 || deadline < r.deadline {
		r.setTimer(deadline, r.expire)
	}
}

func (r *run) setTimer(deadline time.Duration, fn func()) {
	r.stopTimer()
	now := r.s.Host.Now()
	r.deadline = max(deadline, now)
	r.stopTimer = r.s.Host.After(r.deadline-now, fn)
}

func (r *run) expire() {
	now := r.s.Host.Now()
	r.watch.overslept(now, now-r.deadline)
	if deadline := r.watch.deadline(r.voters); deadline > now {
		r.setTimer(deadline, r.expire)
	} else {
		r.endStep()
	}
}

// work runs the costly part of a step outside the turn.
func (r *run) work(work, done func()) {
	r.stopTimer()
	r.busy = true
	r.s.Host.Compute(work, func() {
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
	if err != nil || r.lost {
		r.void()
	} else {
		r.beginStep(vectors, protocol.Frame(protocol.KindList, list))
	}
}

// keep goes on with the voters in some places. The rest will get nothing from the
// run, and are free to join again at once.
func (r *run) keep(places shuffle.Places) {
	r.voters = slices.DeleteFunc(r.voters, func(v *voter) bool {
		if places.Has(v.place) {
			return false
		}
		r.s.strike(v)
		r.s.unseat(door.Restart, []byte(protocol.TooLate), v)
		r.s.release(v)
		return true
	})
}
