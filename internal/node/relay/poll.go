package relay

import (
	"errors"
	"maps"
	"slices"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/wire"
)

// maxPolls bounds the polls that one office has waiting.
const maxPolls = 1024

var errBothEnds = errors.New("the office has signed both the hold and the void of a run, so one of its replicas lies")

// A poll asks the office's other relays to make the pledge that this one has made.
// Each relay pledges before it asks, so two contrary polls cannot both succeed.
type poll struct {
	run     shuffle.RunID
	pledge  *pledge
	waiting []federation.ReplicaID
	// answers are kept for each replica that has asked, so that none can divert another's.
	answers [federation.MaxReplicas]func()
	stop    func()
}

// whenAgreed pledges one end of a run, and answers a replica once no other relay objects.
func (r *Relay) whenAgreed(o *office, from federation.ReplicaID, run shuffle.RunID, proposed *pledge, answer func()) error {
	pledged, p := o.book.take(run, proposed), o.polls[run]
	switch {
	case pledged == nil:
		return errors.New("the run may be among the voids that were dropped, or too many are held")
	case pledged.void != proposed.void:
		return errBothEnds
	case pledged.agreed:
		answer()
		return nil
	case p == nil && len(o.polls) == maxPolls:
		return errors.New("too many polls are waiting")
	case p == nil:
		p = &poll{run: run, pledge: pledged, waiting: slices.Clone(o.fellows)}
		o.polls[run], p.stop = p, r.host.After(timing.PledgeWait, func() { o.agree(p) })
		r.askPledge(run, pledged, o.fellows)
	}
	p.answers[from.Replica] = answer
	return nil
}

func (r *Relay) askPledge(run shuffle.RunID, own *pledge, fellows []federation.ReplicaID) {
	r.tell(protocol.Dispatch{Topic: protocol.TopicAskPledge, Run: run, Body: own.proof.Append(nil)}, fellows...)
}

func (r *Relay) tell(d protocol.Dispatch, fellows ...federation.ReplicaID) {
	for _, fellow := range fellows {
		r.host.Send(fellow, host.KindToRelay, d.Encode())
	}
}

// greet keeps the links to the office's other relays open, so that no poll passes
// one over for the time that a handshake takes.
func (r *Relay) greet(o *office) {
	if now := r.host.Now(); now >= o.nextGreeting {
		o.nextGreeting = now + timing.KeyUse
		r.tell(protocol.Dispatch{Topic: protocol.TopicGreeting}, o.fellows...)
	}
}

// fromFellow takes another relay's poll, or its answer to one.
func (r *Relay) fromFellow(from federation.ReplicaID, d protocol.Dispatch) error {
	in := wire.NewReader(d.Body)
	proof := federation.ReadStatement(in)
	if err := in.Done(); err != nil {
		return err
	}
	o := r.office(proof.Office)
	if o == nil || !slices.Contains(o.fellows, from) {
		return errors.New("the two are not both relays of that office")
	}
	if d.Topic == protocol.TopicPledged {
		return r.answered(o, from, d.Run, proof)
	}
	proposed, err := readPledge(r.manifest, d.Run, proof)
	if err != nil {
		return err
	}
	if pledged := o.book.take(d.Run, proposed); pledged != nil {
		proof = pledged.proof
	}
	r.tell(protocol.Dispatch{Topic: protocol.TopicPledged, Run: d.Run, Body: proof.Append(nil)}, from)
	return nil
}

// answered counts any answer as a pledge but a majority's statement of the run's
// other end, so that a lying relay can stop no poll.
func (r *Relay) answered(o *office, from federation.ReplicaID, run shuffle.RunID, proof federation.Statement) error {
	p := o.polls[run]
	if p == nil {
		return nil
	}
	if !slices.Equal(proof.Body, p.pledge.proof.Body) {
		if theirs, err := readPledge(r.manifest, run, proof); err == nil && theirs.void != p.pledge.void {
			o.end(p)
			return errBothEnds
		}
	}
	o.pass(p, from)
	return nil
}

// LinkDown goes on without a relay that cannot be reached.
func (r *Relay) LinkDown(peer federation.ReplicaID) {
	for _, index := range slices.Sorted(maps.Keys(r.offices)) {
		o := r.offices[index]
		for _, run := range slices.SortedFunc(maps.Keys(o.polls), compareRuns) {
			o.pass(o.polls[run], peer)
		}
	}
}

func (o *office) pass(p *poll, fellow federation.ReplicaID) {
	if p.waiting = slices.DeleteFunc(p.waiting, func(other federation.ReplicaID) bool { return other == fellow }); len(p.waiting) == 0 {
		o.agree(p)
	}
}

func (o *office) agree(p *poll) {
	o.end(p)
	p.pledge.agreed = true
	for _, answer := range p.answers {
		if answer != nil {
			answer()
		}
	}
}

func (o *office) end(p *poll) {
	p.stop()
	delete(o.polls, p.run)
}
