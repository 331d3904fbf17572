//go:build tworounds

package unlinkability

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// An officeView is what an office's replicas know when they pool their
// recordings and their gateway key. It reads nothing else.
type officeView struct {
	sim     *simulation.Simulation
	batches []*batch // all that it can read, issued or not
	runs    []*run
	voids   map[string]bool // that it told voters of

	gateway sig.Exchange
	people  map[int]*person // by address
	byID    map[shuffle.RunID]*run
	joins   map[sig.PublicKey][]time.Duration
}

// A person is all that a voter has shown the office.
type person struct {
	address    int
	credential sig.PublicKey
	roundTrip  time.Duration
	invited    time.Duration   // most recently
	joins      []time.Duration // of its credential, from any address
	hangUps    []time.Duration
}

// A member is a person who sent a vector in a run.
type member struct {
	*person
	*shuffle.Vector
	sent time.Duration
}

// A run is one whose voters were invited.
type run struct {
	id      shuffle.RunID
	keys    shuffle.RunKeys
	places  map[int]member
	escrows map[int]shuffle.Escrow
	spare   *shuffle.Spare // if one came
	key     *sig.Cipher    // if the spare's came
	opened  time.Duration  // when it did
}

// A batch is one lane of a run whose spare is open.
type batch struct {
	run     shuffle.RunID
	lane    int
	size    int // of its ring
	opened  time.Duration
	members []member
	ballots []ballot // in the order of the spare
}

type ballot struct {
	record.Ballot
	Choice   int // as the office and a holder together could decrypt it
	tag      shuffle.Tag
	envelope shuffle.Envelope
	order    int
	// mentions are the frames from voters that hold its token, tag or envelope.
	mentions []world.Event
}

// lastSeen is when the office last came across a ballot.
func (b *batch) lastSeen(x ballot) time.Duration {
	if len(x.mentions) == 0 {
		return b.opened
	}
	return x.mentions[len(x.mentions)-1].At
}

func (v *vote) readOffice() *officeView {
	o := &officeView{sim: v.Simulation,
		gateway: sig.NewExchange(v.Federation.Secrets[office][0].Gateway),
		people:  map[int]*person{}, byID: map[shuffle.RunID]*run{}, voids: map[string]bool{}, joins: map[sig.PublicKey][]time.Duration{},
	}
	for _, e := range v.atOffice {
		switch {
		case e.Kind == world.Received && e.Message == host.KindToOffice:
			o.fromRelay(e, must.Get(protocol.ParseDispatch(e.Body)))
		case e.Conn != 0:
			o.withVoter(v.Manifest, e)
		}
	}
	for _, p := range o.people {
		p.joins = o.joins[p.credential]
	}
	for _, r := range o.runs {
		if r.key != nil {
			o.batches = append(o.batches, o.open(r, *r.key)...)
		}
	}
	o.findMentions(v.atOffice)
	return o
}

func (o *officeView) withVoter(m *federation.Manifest, e world.Event) {
	if o.people[e.Address] == nil {
		o.people[e.Address] = &person{address: e.Address}
	}
	p := o.people[e.Address]
	if e.Kind == world.Disconnected {
		p.hangUps = append(p.hangUps, e.At)
	}
	switch kind, body := protocol.Split(e.Body); kind {
	case protocol.KindJoin:
		p.credential = must.Get(protocol.ParseJoin(body)).Credential
		o.joins[p.credential] = append(o.joins[p.credential], e.At)
	case protocol.KindInvitation:
		p.invited = e.At
		if header := must.Get(shuffle.InvitationHeader(body)); !slices.ContainsFunc(o.runs, func(r *run) bool { return r.keys == header.Keys }) {
			r := &run{id: must.Get(shuffle.ParseRoster(m, body, nil)).Run, keys: header.Keys, places: map[int]member{}, escrows: map[int]shuffle.Escrow{}}
			o.byID[r.id], o.runs = r, append(o.runs, r)
		}
	case protocol.KindCommit:
		commit := must.Get(shuffle.ParseCommit(body))
		p.roundTrip, o.byID[commit.Run].escrows[commit.Place] = e.At-p.invited, commit.Escrow
	case protocol.KindVector:
		vector := must.Get(shuffle.ParseVector(must.Get(protocol.ParseVector(body)).Body))
		o.byID[vector.Run].places[vector.Place] = member{p, vector, e.At}
	case protocol.KindVoid:
		o.voids[string(body)] = true
	}
}

func (o *officeView) fromRelay(e world.Event, d protocol.Dispatch) {
	switch r := o.byID[d.Run]; d.Topic {
	case protocol.TopicMixed:
		r.spare = must.Get(shuffle.ParseSpare(d.Body[spareAt(d):]))
	case protocol.TopicKey:
		r.key, r.opened = new(sig.Cipher(d.Body)), cmp.Or(r.opened, e.At)
	}
}

// spareAt finds the spare in a relay's answer. It starts with a version and its run.
func spareAt(d protocol.Dispatch) int { return bytes.Index(d.Body, d.Run[:]) - 1 }

// open reads a run's spare.
func (o *officeView) open(r *run, key sig.Cipher) (batches []*batch) {
	envelopes := must.Get(r.spare.Open(o.sim.Manifest, office, key))
	for i, lane := range slices.Collect(r.spare.Lanes.All()) {
		b := &batch{run: r.id, lane: lane, size: r.spare.Members.Size(), opened: r.opened, members: r.members(lane)}
		for order, envelope := range envelopes[i] {
			if encrypted, ok := record.OpenEnvelope(o.sim.Manifest, office, lane, envelope, o.gateway.CipherOf(envelope)); ok {
				cast := record.Ballot{Run: r.id, Referendum: lane, Token: encrypted.Token(), Encrypted: string(encrypted)}
				b.ballots = append(b.ballots, ballot{Ballot: cast, Choice: o.sim.Choice(cast), tag: cast.Tag(o.sim.Manifest, office), envelope: envelope, order: order})
			}
		}
		batches = append(batches, b)
	}
	return batches
}

func (r *run) members(lane int) (members []member) {
	for place := range r.spare.Members.All() {
		if m := r.places[place]; m.Lanes.Has(lane) {
			members = append(members, m)
		}
	}
	return members
}

func (o *officeView) findMentions(events []world.Event) {
	marks := finder[*ballot]{}
	for _, b := range o.batches {
		for i := range b.ballots {
			x := &b.ballots[i]
			marks[mark(x.Token[:])], marks[mark(x.tag[:])], marks[mark(x.envelope)] = x, x, x
		}
	}
	for _, e := range events {
		if e.Kind == world.FrameIn {
			for _, x := range marks.in(e.Body) {
				x.mentions = append(x.mentions, e)
			}
		}
	}
}

// A finder looks for many random strings at once, by their first bytes.
type finder[T any] map[uint64]T

func mark(b []byte) uint64 { return binary.LittleEndian.Uint64(b) }

// in yields each find, with its offset.
func (f finder[T]) in(b []byte) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		for at := range len(b) - 7 {
			if found, ok := f[mark(b[at:])]; ok && !yield(at, found) {
				return
			}
		}
	}
}

// openDeposit returns a member's salt and envelopes, or nil.
func (m member) openDeposit(key *sig.Exchange) []byte {
	plain, _ := key.Open(sig.Hash(m.Run, "deposit", wire.AppendU16(nil, m.Place)), m.Deposit)
	return plain
}
