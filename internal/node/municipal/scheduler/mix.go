package scheduler

import (
	"errors"
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/wire"
)

// summed goes on from the vectors, or from leaving out spoilt deposits, to the relay.
func (r *run) summed(request []byte, err error) {
	r.stage = mixing
	r.keep(r.shuffle.Members())
	r.s.policy.losses.observe(r.shuffle.Size, r.shuffle.Size-len(r.voters))
	if err != nil || r.lost {
		r.void()
		return
	}
	r.s.toRelay(r.relay, protocol.TopicMix, r.id, request)
	r.awaitMix(request, r.s.Host.Now(), r.s.Host.Now())
}

// awaitMix checks on a relay that has not answered yet. The request is large, so it
// is sent again only if the wait is long enough for it to have been lost.
func (r *run) awaitMix(request []byte, first, sent time.Duration) {
	s := r.s
	r.setTimer(s.Host.Now()+timing.RelayWait, func() {
		now := s.Host.Now()
		if now-first >= timing.MixLimit {
			r.void()
			return
		}
		if now-sent >= timing.Stall {
			sent = now
			s.toRelay(r.relay, protocol.TopicMix, r.id, request)
		}
		s.askKeys(r.relay)
		r.awaitMix(request, first, sent)
	})
}

// relayed takes the relay's answer to the request to mix.
func (r *run) relayed(d protocol.Dispatch) {
	switch d.Topic {
	case protocol.TopicSpoilt:
		r.spoilt(d.Body)
	case protocol.TopicMixed:
		r.mixed(d.Body)
	case protocol.TopicJammed:
		r.jammed(d.Body)
	case protocol.TopicLost:
		r.void()
	}
}

// spoilt leaves out those whose deposits the relay says it cannot open. It may be
// lying, so they are not blamed.
func (r *run) spoilt(body []byte) {
	in := wire.NewReader(body)
	places, members := shuffle.ReadPlaces(in), r.shuffle.Members()
	if in.Done() != nil || !slices.ContainsFunc(slices.Collect(places.All()), members.Has) {
		return // it answers a request that has been replaced
	}
	// After last call they may find no other batch, so another relay is heard first. That
	// is done once for a voter, or cheats who took turns could void run after run.
	if r.watch.final && !slices.ContainsFunc(r.voters, func(v *voter) bool { return v.doubts != nil }) {
		for _, v := range r.voters {
			v.doubts = &r.s.relays[r.relay]
		}
		r.void()
		return
	}
	var request []byte
	var err error
	r.work(func() { request, err = r.shuffle.Shed(places) }, func() { r.summed(request, err) })
}

func (r *run) mixed(answer []byte) {
	var hold *ballotbox.Hold
	var entry []byte
	var err error
	r.work(func() {
		transcript, result, spare, failure := r.shuffle.Mixed(answer)
		if err = failure; err == nil {
			hold, entry = ballotbox.NewHold(spare, transcript, &result), ballotbox.HoldEntry(spare, transcript)
		}
	}, func() {
		if err != nil {
			r.distrust(err)
			return
		}
		r.s.Box.Trust(hold)
		r.end(entry, r.voters)
	})
}

var errNobodyJammed = errors.New("it called a run jammed that nobody had jammed")

// jammed finds the cheats. The evidence alone names them, so the cleared run again
// at once and do not wait for the log.
func (r *run) jammed(answer []byte) {
	var secret [32]byte
	var evidence []byte
	var verdict shuffle.Verdict
	var err error
	r.work(func() {
		if secret, evidence, err = r.shuffle.Jammed(answer); err == nil {
			verdict, err = shuffle.Blame(r.s.manifest, evidence)
		}
		if err == nil && len(verdict.Cheats) == 0 {
			err = errNobodyJammed
		}
	}, func() {
		if err != nil {
			r.distrust(err)
			return
		}
		r.s.Host.Log().Info("a run was jammed", "run", r.id, "cheats", len(verdict.Cheats))
		r.s.note(door.Tell, protocol.Frame(protocol.KindJammed, secret[:]), r.voters...)
		r.clear(verdict.Cheats)
		r.s.Box.TrustVerdict(ballotbox.VerdictOf(verdict, evidence))
		r.end(ballotbox.VerdictEntry(r.id, evidence), nil)
	})
}

// clear queues all of a jammed run but its cheats, who stay present until the log names them.
func (r *run) clear(cheats []shuffle.Cheat) {
	var cleared []*voter
	r.voters = slices.DeleteFunc(r.voters, func(v *voter) bool {
		if slices.ContainsFunc(cheats, func(c shuffle.Cheat) bool { return c.Credential == v.request.Credential }) {
			r.s.dismiss(v, protocol.Refusal{Code: protocol.Blamed})
			return false
		}
		r.s.release(v)
		v.rerun, cleared = true, append(cleared, v)
		return true
	})
	r.s.readmit(cleared)
}

// distrust voids a run whose relay gave a false answer, and uses that relay no more in this term.
func (r *run) distrust(err error) {
	r.s.Host.Log().Error("a relay gave a false answer", "relay", r.s.manifest.ReplicaName(r.s.office.Relays[r.relay]), "error", err)
	r.s.relays[r.relay].lied = true
	r.void()
}

// loseRelay voids a run whose relay has failed. One that is busy finds out when it is done.
func (r *run) loseRelay() {
	if r.lost = true; !r.busy && r.stage != logging {
		r.void()
	}
}

// void ends a run that will not be held. Voters who have sent a vector wait for the
// proof of that, and the rest join again at once.
func (r *run) void() {
	var followers, restarted []*voter
	var longest time.Duration
	for _, v := range r.voters {
		if r.shuffle.Members().Has(v.place) {
			v.pending, v.rerun, followers = false, true, append(followers, v)
			continue
		}
		restarted, longest = append(restarted, v), max(longest, v.allowed(commits))
		r.s.pastOf(v).rerun = r.s.seated(v)
		r.s.release(v)
	}
	r.s.unseat(door.Restart, nil, restarted...)
	r.s.expect(min(longest, timing.Stall))
	r.end(ballotbox.VoidEntry(r.id), followers)
}

// end puts the run's last word in the log, and has some voters follow it there.
func (r *run) end(entry []byte, followers []*voter) {
	r.stage, r.shuffle = logging, nil // which holds megabytes
	if len(followers) > 0 {
		r.s.follow(r.id, followers...)
	}
	r.propose(entry)
}

// propose insists for as long as this replica leads. After that the next term voids the run.
func (r *run) propose(entry []byte) {
	r.stopTimer()
	if r.s.Log.Propose(entry) != nil {
		r.setTimer(r.s.Host.Now()+timing.Hold, func() { r.propose(entry) })
	}
}

// Applied says that the log has taken a run to a new stage. It frees the run's voters.
func (s *Scheduler) Applied(id shuffle.RunID) {
	s.stale = true
	if s.Box.Run(id).Stage == ballotbox.Held {
		s.lastHeld = s.Host.Now()
	}
	r := s.byID[id]
	if r == nil || r.stage != logging {
		return
	}
	for _, v := range r.voters {
		if v.run == r {
			s.release(v)
		}
	}
	delete(s.byID, id)
	s.runs = slices.DeleteFunc(s.runs, func(other *run) bool { return other == r })
}
