package relay

import (
	"bytes"
	"slices"
	"time"

	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

const (
	// gatherStep spaces the messages with openings, and with keys that were not
	// complete by the time in the status.
	gatherStep = 50 * time.Millisecond
	// maxOpenings is how many are kept for sending again. More are passed on all the
	// same, since only the office can tell junk from the rest.
	maxOpenings = 2 * protocol.MaxBundle
)

// A recovery holds what members hand in for a run that has no tokens yet.
type recovery struct {
	shares    *shuffle.Recovery // nil until there is a status
	keys      gathered
	openings  gathered
	gathering bool // a timer will send what is new
}

type gathered struct {
	items [][]byte
	sent  int
}

// takeStatus passes a status to the watchers who have something to do about it.
func (r *Relay) takeStatus(run *run, signed []byte) error {
	if run.recovery.shares != nil {
		return nil
	}
	shares, err := shuffle.NewRecovery(r.manifest, run.office.index, signed)
	if err != nil {
		return err
	}
	if shares.Run() != run.id {
		return errOtherRun
	}
	if err := r.fixMembers(run, shares.Members()); err != nil {
		return err
	}
	run.recovery.shares, run.status = shares, protocol.Frame(protocol.KindStatus, signed)
	run.askAt = r.host.Now() + askEvery
	// The office knows each member's round trip, so the time at which a key was
	// complete would tell it which neighbours were still there. Keys therefore
	// wait for a time that the office itself chose.
	r.gather(run, shares.Gather())
	for _, w := range run.watchers {
		if !w.held || shares.Concerns(w.deposit.Place) {
			r.tell(w, run.status)
		}
	}
	return nil
}

// takeShares keeps the shares here. Only a whole key goes on to the office.
func (r *Relay) takeShares(run *run, body []byte) bool {
	if run.recovery.shares == nil {
		return true // they crossed with the outcome
	}
	keys, err := run.recovery.shares.AddShares(body)
	if len(keys) > 0 {
		run.recovery.keys.items = append(run.recovery.keys.items, keys...)
		r.gather(run, r.untilNext(gatherStep))
	}
	return err == nil
}

// takeOpening takes one opening from each connection, and only during blame.
func (r *Relay) takeOpening(w *watcher, body []byte) bool {
	if len(body) != shuffle.OpeningSize {
		return false
	}
	openings := &w.run.recovery.openings
	known := slices.ContainsFunc(openings.items[:min(len(openings.items), maxOpenings)], func(item []byte) bool { return bytes.Equal(item, body) })
	if w.run.kind == record.Blame && !w.opened && !known {
		w.opened = true
		openings.items = append(openings.items, body)
		r.gather(w.run, r.untilNext(gatherStep))
	}
	return true
}

// gather sends what is new after a wait, unless it is to be sent already.
func (r *Relay) gather(run *run, wait time.Duration) {
	if run.recovery.gathering {
		return
	}
	run.recovery.gathering = true
	r.host.After(wait, func() {
		run.recovery.gathering = false
		r.sendRecovered(run, false)
	})
}

// sendRecovered sends the new keys and openings. With again it sends those that
// went before, in case they were lost.
func (r *Relay) sendRecovered(run *run, again bool) {
	r.sendGathered(run, protocol.TopicKeys, &run.recovery.keys, again)
	r.sendGathered(run, protocol.TopicOpenings, &run.recovery.openings, again)
	if shares := run.recovery.shares; again && run.kind == 0 && shares != nil && shares.Doubtful() {
		r.send(run.office, run.source, protocol.Dispatch{Topic: protocol.TopicDoubt, Run: run.id})
	}
}

func (r *Relay) sendGathered(run *run, topic protocol.Topic, g *gathered, again bool) {
	items := g.items[:g.sent]
	if !again {
		items, g.sent = g.items[g.sent:], min(len(g.items), maxOpenings)
		g.items = g.items[:g.sent]
	}
	// Sorting forgets the order in which they came.
	for part := range slices.Chunk(slices.SortedFunc(slices.Values(items), bytes.Compare), protocol.MaxBundle) {
		r.send(run.office, run.source, protocol.Dispatch{Topic: topic, Run: run.id, Items: part})
	}
}
