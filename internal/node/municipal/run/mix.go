package run

import (
	"errors"
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// summed goes on from the answers, or from leaving out spoilt deposits, to the relay.
func (r *run) summed(request []byte, err error) {
	r.stage = mixing
	r.keep(r.shuffle.Members())
	r.n.emit(Collected{r.id, len(r.voters)})
	if err != nil || r.abandoned {
		r.void()
		return
	}
	r.awaitTurn(request, r.n.Host.Now())
}

// awaitTurn sends the request once the line has room for it. If that takes long the run is given
// up, since its key would not last, and its voters wait in the queue instead.
func (r *run) awaitTurn(request []byte, since time.Duration) {
	if now := r.n.Host.Now(); !r.sent && !r.n.hasRoomToSend() {
		if r.n.ownLineCrawls() || now-since >= timing.MixLimit {
			r.void()
		} else {
			r.setTimer(now+timing.Soon, func() { r.awaitTurn(request, since) })
		}
		return
	}
	r.sent = true
	r.n.relays[r.relay].request = len(request)
	r.wait = wait{size: len(request), began: r.n.Host.Now(), limit: timing.MixLimit}
	r.ask(protocol.TopicMix, request)
}

// A wait is the time that a relay has for a request to mix and the question that follows it.
type wait struct {
	size         int // of the request
	began, limit time.Duration
}

func (r *run) ask(topic protocol.Topic, body []byte) {
	r.n.toRelay(r.relay, topic, r.id, body)
	r.await(topic, body, r.n.Host.Now())
}

// await checks on a relay that has not answered yet. The question or its answer is large, so it
// is sent again only if the wait is long enough for it to have been lost.
//
// The time that the two spend on a slow line is added to the limit. A relay
// may only pretend to be slow, so that ends with what the runs would need on the slowest line.
func (r *run) await(topic protocol.Topic, body []byte, sent time.Duration) {
	n, w := r.n, &r.wait
	r.setTimer(n.Host.Now()+timing.RelayWait, func() {
		now := n.Host.Now()
		if n.relays[r.relay].isSlow(now) {
			largest := slices.MaxFunc(n.relays, func(a, b relay) int { return a.request - b.request }).request
			most := timing.MixLimit + time.Duration(2*len(n.runs)*max(largest, w.size))*time.Second/timing.SlowestLine
			sent, w.limit = now, max(w.limit, min(now-w.began+timing.MixLimit, most, timing.SlowMixLimit))
		}
		if now-w.began >= w.limit {
			r.void()
			return
		}
		if now-sent >= timing.Stall {
			r.faultRelay()
			sent = now
			n.toRelay(r.relay, topic, r.id, body)
		}
		n.askKey(r.relay)
		r.await(topic, body, sent)
	})
}

// relayed takes the relay's reply. One that answers an earlier question is passed over.
func (r *run) relayed(d protocol.Dispatch) {
	switch {
	case d.Topic == protocol.TopicSpoilt && r.stage == mixing:
		r.spoilt(d.Body)
	case d.Topic == protocol.TopicPads && r.stage == mixing:
		r.unpad(d.Body)
	case d.Topic == protocol.TopicMixed && r.stage == fetching:
		r.mixed(d.Body)
	case d.Topic == protocol.TopicJammed && r.stage == blaming:
		r.jammed(d.Body)
	case d.Topic == protocol.TopicLost:
		r.void()
	}
}

// spoilt leaves out those whose deposits the relay says it cannot open. It may be
// lying, so they are not blamed.
func (r *run) spoilt(body []byte) {
	in := wire.NewReader(body)
	positions, members := shuffle.ReadPositions(in), r.shuffle.Members()
	if in.Done() != nil || !slices.ContainsFunc(slices.Collect(positions.All()), members.Has) {
		return // it answers a request that has been replaced
	}
	r.faultRelay()
	var request []byte
	var err error
	r.work(func() { request, err = r.shuffle.Shed(positions) }, func() { r.summed(request, err) })
}

// unpad checks the run's sums, and so finds out which of the relay's two final replies it needs.
func (r *run) unpad(pads []byte) {
	var sums sig.Digest
	var err error
	r.work(func() { sums, err = r.shuffle.Unpad(pads) }, func() {
		switch key := r.shuffle.Roster().Key.Mix; {
		case r.abandoned:
			r.void()
		case errors.Is(err, shuffle.ErrJammed):
			r.stage = blaming
			r.ask(protocol.TopicAskOpenings, key[:])
		case err != nil:
			r.distrust(err)
		default:
			r.stage = fetching
			r.ask(protocol.TopicAskEnvelopes, slices.Concat(key[:], sums[:]))
		}
	})
}

func (r *run) mixed(reply []byte) {
	var issue *shuffle.Issue
	var entry []byte
	var err error
	r.work(func() {
		if issue, err = r.shuffle.Mixed(reply); err == nil {
			entry = r.n.Box.IssueEntry(issue)
		}
	}, func() {
		if err != nil {
			r.distrust(err)
			return
		}
		c := &r.n.relays[r.relay]
		c.probation = max(c.probation-1, 0)
		r.n.Box.Trust(&issue.Result)
		r.end(Ended{Entry: entry, Members: r.positions()})
	})
}

var errNobodyJammed = errors.New("its pads jammed a run that no voter had jammed")

// jammed finds the cheats. The evidence alone names them, so the cleared run again
// at once and do not wait for the log.
func (r *run) jammed(reply []byte) {
	var evidence []byte
	var verdict shuffle.Verdict
	var judged *record.Outcome
	var entry []byte
	var err error
	r.work(func() {
		if verdict, evidence, err = r.shuffle.Jammed(reply); err == nil && len(verdict.Cheats) == 0 {
			err = errNobodyJammed
		}
		judged, entry = ballotbox.VerdictOf(verdict, evidence), ballotbox.VerdictEntry(r.id, evidence)
	}, func() {
		if err != nil {
			r.distrust(err)
			return
		}
		r.n.Host.Log().Info("a run was jammed", "run", r.id, "cheats", len(verdict.Cheats))
		r.send(protocol.Void{Run: r.id, Jammed: true}.Frame())
		r.n.Box.TrustVerdict(judged)
		end := Ended{Entry: entry, Void: true}
		for _, v := range r.voters {
			if slices.ContainsFunc(verdict.Cheats, func(c shuffle.Cheat) bool { return c.Credential == v.Credential }) {
				end.Blamed = append(end.Blamed, v.position)
			} else {
				end.Cleared = append(end.Cleared, v.position)
			}
		}
		r.end(end)
	})
}

// distrust voids a run whose relay gave a false reply, and uses that relay no more in this term.
func (r *run) distrust(err error) {
	r.n.Host.Log().Error("a relay gave a false reply", "relay", r.n.manifest.ReplicaName(r.n.office.Relays[r.relay]), "error", err)
	r.n.relays[r.relay].lied = true
	r.void()
}

func (r *run) faultRelay() { r.n.relays[r.relay].probation = probationRuns }

// abandon voids a run. One that is busy finds out when it is done.
func (r *run) abandon() {
	r.abandoned = true
	if !r.busy {
		r.void()
	}
}

// void tells those who have answered that the run comes to nothing, and ends it.
func (r *run) void() {
	if r.sent || r.abandoned {
		r.faultRelay()
	}
	end := Ended{Entry: ballotbox.VoidEntry(r.id), Void: true}
	for _, v := range r.voters {
		if r.shuffle.Members().Has(v.position) {
			end.Cleared = append(end.Cleared, v.position)
		} else {
			end.Restarted = append(end.Restarted, v.position)
		}
	}
	r.n.emit(Send{r.id, end.Cleared, protocol.Void{Run: r.id}.Frame()})
	r.end(end)
}

func (r *run) end(end Ended) {
	r.stopTimer()
	r.n.forget(r)
	end.Run, end.Next = r.id, make([]*shuffle.Offer, len(r.seats))
	for _, v := range r.voters {
		end.Next[v.position] = v.next
	}
	r.n.emit(end)
}
