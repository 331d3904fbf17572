// Package relay is what a replica does for other offices: it mixes their runs,
// gives the key of a spare once a majority holds it, and countersigns voids. No
// voter talks to it.
//
// It stores nothing. A restart loses the keys of the runs under way, which costs
// each a rerun. It runs in host turns.
package relay

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Relay serves the offices that list this replica.
type Relay struct {
	host     host.Host
	signer   *federation.Signer
	manifest *federation.Manifest
	exchange sig.Exchange // to which spares' keys are sealed
	offices  map[int]*office
}

// An office is one that the relay serves.
type office struct {
	index    int
	position int // of this relay among the office's

	stocks [federation.MaxReplicas]stock
	polls  []*poll
}

// New returns a relay that has made no keys.
func New(h host.Host, signer *federation.Signer) *Relay {
	key := signer.Key()
	return &Relay{host: h, signer: signer, manifest: signer.Manifest(), exchange: key.Exchange(), offices: map[int]*office{}}
}

// office returns nil for an office that does not list this relay.
func (r *Relay) office(index int) *office {
	if r.offices[index] == nil {
		if position := slices.Index(r.manifest.Offices[index].Relays, r.signer.ID()); position >= 0 {
			r.offices[index] = &office{index: index, position: position}
		}
	}
	return r.offices[index]
}

// Peer takes a message of host.KindToRelay.
func (r *Relay) Peer(from federation.ReplicaID, body []byte) {
	o := r.office(from.Office)
	d, err := protocol.ParseDispatch(body)
	if o == nil || err != nil {
		return
	}
	switch d.Topic {
	case protocol.TopicAskKeys:
		r.makeKeys(o, from)
	case protocol.TopicMix:
		r.mix(o, from, d)
	case protocol.TopicReveal:
		err = r.reveal(o, from, d)
	case protocol.TopicVoid:
		err = r.void(o, from, d)
	case protocol.TopicPledged:
		r.pledged(o, d.Run, from.Replica)
	case protocol.TopicHeld:
		err = r.held(o, from.Replica, d)
	default:
		err = fmt.Errorf("unknown topic %d", d.Topic)
	}
	if err != nil {
		r.warn(from, err)
	}
}

func (r *Relay) warn(from federation.ReplicaID, err error) {
	r.host.Log().Warn("the relay refused a message", "from", r.manifest.ReplicaName(from), "error", err)
}

func (r *Relay) send(to federation.ReplicaID, topic protocol.Topic, run shuffle.RunID, body []byte) {
	r.host.Send(to, host.KindToOffice, protocol.Dispatch{Topic: topic, Run: run, Body: body}.Encode())
}

// reveal gives the key of a spare, but only once a majority has signed that its
// log holds it. The office then cannot crash in a way that would rerun the batch.
func (r *Relay) reveal(o *office, from federation.ReplicaID, d protocol.Dispatch) error {
	v, err := protocol.ParseReveal(d.Body)
	if err != nil {
		return err
	}
	hold := federation.Statement{Office: o.index, Body: protocol.HoldBody(&v.Cover.Mixed, from.Replica), Signatures: v.Signatures}
	if err := r.manifest.CheckMajority(protocol.PurposeHold, hold, nil); err != nil {
		return err
	}
	if key, ok := v.Cover.Unwrap(o.index, o.position, &r.exchange); ok {
		r.send(from, protocol.TopicKey, v.Cover.Run, key[:])
	} else {
		r.send(from, protocol.TopicUnopened, v.Cover.Run, shuffle.SignAsRelay(r.signer, o.index, protocol.PurposeUnopened, v.Cover.Name()).Append(nil))
	}
	return nil
}

func readStatement(body []byte) (federation.Statement, error) {
	in := wire.NewReader(body)
	statement := federation.ReadStatement(in)
	return statement, in.Done()
}
