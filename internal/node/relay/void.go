package relay

import (
	"bytes"
	"errors"
	"slices"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
)

// maxPolls bounds the voids that one office has waiting.
const maxPolls = 1024

// A poll asks each of an office's replicas to pledge never to sign a run's hold.
// A majority's void is not enough: a lying leader is in both majorities, and may
// have got the follower that did not sign the void to sign the hold.
type poll struct {
	run     shuffle.RunID
	void    protocol.Void
	askers  []federation.ReplicaID // all get the answer, so that none can divert it
	waiting []int                  // replicas that have not answered
	stop    func()
}

func (o *office) poll(run shuffle.RunID) *poll {
	if i := slices.IndexFunc(o.polls, func(p *poll) bool { return p.run == run }); i >= 0 {
		return o.polls[i]
	}
	return nil
}

func (r *Relay) void(o *office, from federation.ReplicaID, d protocol.Dispatch) error {
	if p := o.poll(d.Run); p != nil {
		if !slices.Contains(p.askers, from) {
			p.askers = append(p.askers, from)
		}
		return nil
	}
	if len(o.polls) == maxPolls {
		return errors.New("too many voids are waiting")
	}
	void, err := protocol.OpenVoid(r.manifest, o.index, d.Run, d.Body, nil)
	if err != nil {
		return err
	}
	p := &poll{run: d.Run, void: void, askers: []federation.ReplicaID{from}}
	for replica := range r.manifest.Offices[o.index].Replicas {
		// To sign a void is to pledge, so only the others need asking.
		if !slices.ContainsFunc(void.Statement.Signatures, func(s federation.ReplicaSignature) bool { return s.Replica == replica }) {
			p.waiting = append(p.waiting, replica)
			r.send(federation.ReplicaID{Office: o.index, Replica: replica}, protocol.TopicAskPledge, d.Run, d.Body)
		}
	}
	o.polls, p.stop = append(o.polls, p), r.host.After(timing.PledgeWait, func() { r.countersign(o, p) })
	if len(p.waiting) == 0 {
		r.countersign(o, p)
	}
	return nil
}

func (r *Relay) pledged(o *office, run shuffle.RunID, replica int) {
	p := o.poll(run)
	if p == nil {
		return
	}
	if p.waiting = slices.DeleteFunc(p.waiting, func(other int) bool { return other == replica }); len(p.waiting) == 0 {
		r.countersign(o, p)
	}
}

// LinkDown goes on without a replica that cannot be reached.
func (r *Relay) LinkDown(peer federation.ReplicaID) {
	if o := r.offices[peer.Office]; o != nil {
		for _, p := range slices.Clone(o.polls) {
			r.pledged(o, p.run, peer.Replica)
		}
	}
}

// held takes a refusal to pledge. It counts only with two replicas' signatures on
// the run's hold, so that one liar cannot keep voters from voting again.
func (r *Relay) held(o *office, replica int, d protocol.Dispatch) error {
	p := o.poll(d.Run)
	if p == nil {
		return nil
	}
	hold, err := readStatement(d.Body)
	if err != nil || hold.Office != o.index || !bytes.HasPrefix(hold.Body, d.Run[:]) || len(hold.Signatures) < 2 ||
		r.manifest.CheckSigned(protocol.PurposeHold, hold, nil) != nil {
		r.pledged(o, d.Run, replica)
		return errors.New("it refused to pledge, with no proof of a hold")
	}
	o.end(p)
	return errors.New("its office has signed both the hold and the void of run " + d.Run.String())
}

func (r *Relay) countersign(o *office, p *poll) {
	o.end(p)
	p.void.By = new(shuffle.SignAsRelay(r.signer, o.index, protocol.PurposeCountersign, p.void.Statement.Body))
	for _, asker := range p.askers {
		r.send(asker, protocol.TopicCountersigned, p.run, p.void.Append(nil))
	}
}

func (o *office) end(p *poll) {
	p.stop()
	o.polls = slices.DeleteFunc(o.polls, func(other *poll) bool { return other == p })
}
