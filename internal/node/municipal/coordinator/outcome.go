package coordinator

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/queue"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/wire"
)

// A decoded run waits for its relay's spare.
type decoded struct {
	claim  ballotbox.Claim
	result shuffle.Result
}

// summed goes on from the vectors: to the relay if a key is missing, and
// otherwise straight to the sum.
func (r *run) summed(status []byte, err error) {
	// Members send no vector until the relay has their ballots.
	r.lost = r.lost || err != nil && r.pending > len(r.members)/2 || r.wouldStrand()
	if r.cut(); err != nil || r.lost {
		r.propose(ballotbox.Claim{Kind: record.Void})
		return
	}
	r.c.News.Summed(r.id, r.shuffle.Members(), status)
	if status == nil {
		r.decode()
		return
	}
	now := r.c.Host.Now()
	r.stage, r.keysDue = keys, now+2*(r.shuffle.Gather+r.link+r.slack)
	r.setTimer(now+2*r.allAnswer()+busyRelay, r.decode)
}

// wouldStrand reports whether going on would leave out voters whom the relay has
// failed, and for whom no later batch is likely. A voter has that said of it once,
// and only while there is time for two more runs, since it may be a cheat.
func (r *run) wouldStrand() bool {
	c, now, failed := r.c, r.c.now(), 0
	for _, v := range r.members {
		if p := c.pasts[v.index]; v.pending && v.stuck && (p == nil || p.cuts == 0) {
			failed++
		}
	}
	return failed > 0 && c.queue.PastLastCall(r.lanes, now) < c.manifest.Mixing.LastCall-2*rerunTime &&
		!c.queue.Promises(r.lanes, failed, now, c.absent())
}

// Relayed takes what a relay has for a run. An item that is false, or that comes
// out of turn, is passed over.
func (c *Coordinator) Relayed(from federation.ReplicaID, d protocol.Dispatch) {
	r := c.runs[d.Run]
	switch {
	case r == nil:
	case r.stage == keys && d.Topic == protocol.TopicKeys:
		for _, item := range d.Items {
			_ = r.shuffle.AddKey(item)
		}
		if r.shuffle.Recovered() {
			r.decode()
		}
	case r.stage == keys && d.Topic == protocol.TopicDoubt:
		// After last call there is no time to wait for a dealer of false shares. Keys
		// that are only late are still waited for, since a rerun adds to an overload.
		if c.Host.Now() >= r.keysDue && c.queue.PastLastCall(r.lanes, c.now()) >= 0 {
			r.decode()
		}
	case r.stage == spare && d.Topic == protocol.TopicPacked && from == c.relays()[r.relay]:
		r.packed(d.Items)
	case r.stage == openings && d.Topic == protocol.TopicOpenings:
		for _, item := range d.Items {
			_ = r.shuffle.AddOpening(item)
		}
		r.opened()
	}
}

func (r *run) decode() {
	d := decoded{claim: ballotbox.Claim{Run: r.id, Kind: record.Issued}}
	var err error
	r.work(func() {
		d.claim.Proof, d.result, err = r.shuffle.Decode(r.c.Roll)
		d.claim.Seating = r.shuffle.Roster().Seating()
	}, func() {
		switch {
		case r.lost:
			r.propose(ballotbox.Claim{Kind: record.Void})
		case err != nil:
			r.propose(ballotbox.Claim{Kind: record.Blame})
		default:
			r.stage, r.decoded = spare, d
			r.setTimer(r.c.Host.Now()+2*r.link+busyRelay, r.loseRelay)
			r.askSpare()
		}
	})
}

func (r *run) askSpare() { r.toRelay(protocol.TopicPack, r.shuffle.Members().Append(nil)) }

// packed issues the run, now that its ballots no longer depend on one relay.
func (r *run) packed(items [][]byte) {
	// A relay that started after the invitations may have taken only some deposits.
	if len(items) != 2 || wire.NewReader(items[1]).Duration() < r.c.Host.Now()-r.invited {
		r.loseRelay()
		return
	}
	// With a false spare the ballots would be lost, and no other relay could say so.
	if _, err := protocol.CheckSpare(r.c.manifest, r.c.Signer.ID().Office, r.id, r.shuffle.Members(), items[0]); err != nil {
		r.c.Host.Log().Error("a relay sent a false spare", "relay", r.c.manifest.ReplicaName(r.c.relays()[r.relay]))
		r.loseRelay()
		return
	}
	claim := r.decoded.claim
	if claim.Spare = items[0]; r.tooLate() {
		claim = ballotbox.Claim{Kind: record.Void}
	} else {
		r.c.Box.TrustIssue(claim, r.decoded.result)
	}
	r.propose(claim)
}

// tooLate reports whether the ballots could not reach the log before one of the
// run's referenda closes. Such tokens are better not issued.
func (r *run) tooLate() bool {
	cast := r.c.now().Add(r.link + castMargin)
	for _, referendum := range queue.Pick(r.lanes, r.c.referenda) {
		if cast.After(r.c.manifest.Referenda[referendum].Closes) {
			return true
		}
	}
	return false
}

// propose puts a claim in the log. Members wait for an outcome, so it insists
// for as long as this replica leads; after that the next term voids the run.
func (r *run) propose(claim ballotbox.Claim) {
	r.stopTimer()
	r.stopWatching()
	r.stage, claim.Run = busy, r.id
	if r.c.Log.Propose(claim.Entry()) != nil {
		r.setTimer(r.c.Host.Now()+retrySoon, func() { r.propose(claim) })
	}
}

// applied takes the run's outcome from the log.
func (r *run) applied(kind record.Kind) {
	switch kind {
	case record.Blame:
		r.beginBlame()
		return
	case record.Issued:
		r.issued()
	case record.Void:
		r.expectBack()
		r.rerun()
	case record.Verdict:
		r.rerun()
	}
	r.end()
}

func (r *run) issued() {
	r.c.awaitBundle(r)
	for place, v := range r.members {
		if r.shuffle.Members().Has(place) {
			delete(r.c.pasts, v.index)
		} else {
			r.drop(v)
		}
	}
}

// toRelay sends the run's first relay a message.
func (r *run) toRelay(topic protocol.Topic, items ...[]byte) {
	r.c.News.Send(r.c.relays()[r.relay], protocol.Dispatch{Topic: topic, Run: r.id, Items: items})
}

// How a run notices that its relay has gone silent.
const (
	firstCheck = time.Second
	checkEvery = 250 * time.Millisecond
	// silentChecks in a row find it so. Counting them spares a relay the blame for this process's own pause.
	silentChecks = 3
)

// watchRelay gives up the run if its relay has not answered a probe for a while,
// or once it is too late for the run to be issued.
func (r *run) watchRelay(last Health, silent int) {
	health := r.c.Relays.Probe(r.relay)
	if silent++; health.Well || health.Since != last.Since {
		silent = 0
	}
	if silent == silentChecks || r.tooLate() {
		r.loseRelay()
		return
	}
	if r.stage == spare {
		r.askSpare() // in case a message was lost
	}
	r.stopWatching = r.c.after(checkEvery, func() { r.watchRelay(health, silent) })
}

// loseRelay voids a run whose deposits may be lost. A step that is at work finds out when it is done.
func (r *run) loseRelay() {
	r.lost = true
	switch r.stage {
	case commits, vectors:
		r.endStep()
	case keys, spare:
		r.propose(ballotbox.Claim{Kind: record.Void})
	case busy, openings:
	}
}
