// Package relay is what a replica does for other offices: it mixes their runs,
// gives the key of a spare once a majority holds it, and countersigns voids. No
// voter talks to it.
//
// An office that both read a batch and ran it again could subtract. A lying leader
// can have one follower sign a run's hold and the other its void, so the office's
// relays pledge to each other which of the two they act on.
//
// It stores nothing. A restart loses its pledges, and the keys of the runs under
// way, which costs each a rerun. It runs in host turns.
package relay

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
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

	fellows []federation.ReplicaID // the office's other relays, from the next one on

	stocks       [federation.MaxReplicas]stock
	mixed        map[shuffle.RunID]bool // by this relay, a moment ago
	book         book
	polls        map[shuffle.RunID]*poll
	nextGreeting time.Duration
}

// New returns a relay that has made no keys.
func New(h host.Host, signer *federation.Signer) *Relay {
	key := signer.Key()
	return &Relay{host: h, signer: signer, manifest: signer.Manifest(), exchange: key.Exchange(), offices: map[int]*office{}}
}

// office returns nil for an office that does not list this relay.
func (r *Relay) office(index int) *office {
	if r.offices[index] == nil && index < len(r.manifest.Offices) {
		served := &r.manifest.Offices[index]
		if position := slices.Index(served.Relays, r.signer.ID()); position >= 0 {
			r.offices[index] = &office{
				index: index, position: position, fellows: slices.Concat(served.Relays[position+1:], served.Relays[:position]),
				mixed: map[shuffle.RunID]bool{}, book: newBook(r.manifest, served), polls: map[shuffle.RunID]*poll{},
			}
		}
	}
	return r.offices[index]
}

// Peer takes a message of host.KindToRelay.
func (r *Relay) Peer(from federation.ReplicaID, body []byte) {
	d, err := protocol.ParseDispatch(body)
	switch o := r.office(from.Office); {
	case err != nil, d.Topic == protocol.TopicGreeting:
	case d.Topic == protocol.TopicAskPledge, d.Topic == protocol.TopicPledged:
		err = r.fromFellow(from, d)
	case o == nil:
	case d.Topic == protocol.TopicAskKeys:
		r.makeKeys(o, from)
		r.greet(o)
	case d.Topic == protocol.TopicMix:
		r.mix(o, from, d)
	case d.Topic == protocol.TopicReveal:
		err = r.reveal(o, from, d)
	case d.Topic == protocol.TopicVoid:
		err = r.void(o, from, d)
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
	run := v.Cover.Run
	hold, err := readPledge(r.manifest, run, federation.Statement{Office: o.index, Body: v.Cover.Name(), Signatures: v.Signatures})
	if err != nil {
		return err
	}
	key, ok := v.Cover.Unwrap(o.index, o.position, &r.exchange)
	if !ok {
		r.send(from, protocol.TopicUnopened, run, shuffle.SignAsRelay(r.signer, o.index, protocol.PurposeUnopened, v.Cover.Name()).Append(nil))
		return nil
	}
	// An ordinary run waits for no poll. The relay that has just mixed it has been up for
	// all of it, so any poll for its void has asked this relay too. It only tells a few
	// others, who keep the pledge if this one fails.
	if hold.agreed = o.mixed[run]; hold.agreed && o.book.take(run, hold) == hold {
		r.askPledge(run, hold, o.fellows[:federation.MinRelays-1])
	}
	return r.whenAgreed(o, from, run, hold, func() { r.send(from, protocol.TopicKey, run, key[:]) })
}

// void countersigns a majority's void, which frees the run's voters to vote again.
func (r *Relay) void(o *office, from federation.ReplicaID, d protocol.Dispatch) error {
	void, err := protocol.OpenVoid(r.manifest, o.index, d.Run, d.Body, nil)
	if err != nil {
		return err
	}
	countersign := func() {
		void.By = new(shuffle.SignAsRelay(r.signer, o.index, protocol.PurposeCountersign, void.Statement.Body))
		r.send(from, protocol.TopicCountersigned, d.Run, void.Append(nil))
	}
	if void.RelayLied { // such a run was held, and its key may have been given
		countersign()
		return nil
	}
	return r.whenAgreed(o, from, d.Run, &pledge{void: true, proof: void.Statement}, countersign)
}
