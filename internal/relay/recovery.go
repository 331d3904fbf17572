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
	// gatherStep spaces the messages with openings.
	gatherStep = 25 * time.Millisecond
	// maxOpenings is how many are kept for sending again. More are passed on all the
	// same, since only the office can tell junk from the rest.
	maxOpenings = 2 * protocol.MaxBundle
)

// A recovery holds what members hand in for a run that has no tokens yet.
type recovery struct {
	shares    *shuffle.Recovery // nil until there is a status
	openings  [][]byte
	sent      int  // of the openings
	gathering bool // a timer will send the rest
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
	for _, w := range run.watchers {
		if !w.held || shares.Concerns(w.deposit.Place) {
			r.tell(w, run.status)
		}
	}
	return nil
}

// takeShares keeps the shares here. Only whole keys go on to the office.
func (r *Relay) takeShares(run *run, body []byte) bool {
	shares := run.recovery.shares
	if shares == nil {
		return true // they crossed with the outcome
	}
	keys, err := shares.AddShares(body)
	if len(keys) > 0 && shares.Done() {
		r.sendItems(run, protocol.TopicKeys, shares.Keys())
	}
	return err == nil
}

// takeOpening takes one opening from each connection, and only during blame.
func (r *Relay) takeOpening(w *watcher, body []byte) bool {
	if len(body) != shuffle.OpeningSize {
		return false
	}
	run, rec := w.run, &w.run.recovery
	known := slices.ContainsFunc(rec.openings[:min(len(rec.openings), maxOpenings)], func(item []byte) bool { return bytes.Equal(item, body) })
	if run.kind != record.Blame || w.opened || known {
		return true
	}
	w.opened, rec.openings = true, append(rec.openings, body)
	if !rec.gathering {
		rec.gathering = true
		r.host.After(gatherStep, func() {
			r.sendItems(run, protocol.TopicOpenings, rec.openings[rec.sent:])
			rec.gathering, rec.sent = false, min(len(rec.openings), maxOpenings)
			rec.openings = rec.openings[:rec.sent]
		})
	}
	return true
}

// sendRecovered sends the keys and openings again, in case they were lost.
func (r *Relay) sendRecovered(run *run) {
	rec := &run.recovery
	r.sendItems(run, protocol.TopicOpenings, rec.openings[:rec.sent])
	if rec.shares == nil || run.kind != 0 {
		return
	}
	r.sendItems(run, protocol.TopicKeys, rec.shares.Keys())
	if rec.shares.Doubtful() {
		r.send(run.office, run.source, protocol.Dispatch{Topic: protocol.TopicDoubt, Run: run.id})
	}
}

func (r *Relay) sendItems(run *run, topic protocol.Topic, items [][]byte) {
	for part := range slices.Chunk(items, protocol.MaxBundle) {
		r.send(run.office, run.source, protocol.Dispatch{Topic: topic, Run: run.id, Items: part})
	}
}
