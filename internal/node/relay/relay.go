// Package relay is what a replica does for other offices: it mixes their runs. No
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
)

// A Relay serves the offices that list this replica.
type Relay struct {
	host     host.Host
	signer   *federation.Signer
	manifest *federation.Manifest
	stocks   map[federation.ReplicaID]*stock
}

// New returns a relay that has made no keys.
func New(h host.Host, signer *federation.Signer) *Relay {
	return &Relay{host: h, signer: signer, manifest: signer.Manifest(), stocks: map[federation.ReplicaID]*stock{}}
}

// stock returns nil for a replica whose office does not list this relay.
func (r *Relay) stock(of federation.ReplicaID) *stock {
	if r.stocks[of] == nil && r.manifest.HasOffice(of.Office) && slices.Contains(r.manifest.Offices[of.Office].Relays, r.signer.ID()) {
		r.stocks[of] = &stock{owner: of}
	}
	return r.stocks[of]
}

// Peer takes a message of host.KindToRelay.
func (r *Relay) Peer(from federation.ReplicaID, body []byte) {
	d, err := protocol.ParseDispatch(body)
	switch s := r.stock(from); {
	case err != nil, s == nil:
	case d.Topic == protocol.TopicAskKey:
		r.makeKey(s)
	case d.Topic == protocol.TopicMix:
		r.mix(s, d)
	case d.Topic == protocol.TopicAskEnvelopes, d.Topic == protocol.TopicAskOpenings:
		err = r.conclude(s, d)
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
