package unlinkability

import (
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
	voids   int // that it told voters of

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

// A member is a person who answered in a run.
type member struct {
	*person
	*shuffle.Answer
	sent       time.Duration
	commitment sig.Digest // its first
}

// A run is one whose voters were invited.
type run struct {
	id      shuffle.RunID
	key     shuffle.RunKey
	places  map[int]member
	members shuffle.Positions // of the last request to mix
	mixed   []byte            // the reply with its envelopes, if that came
	opened  time.Duration     // when it did
}

// A batch is one lane of a run that was mixed.
type batch struct {
	run     shuffle.RunID
	lane    int
	size    int // of its ring
	opened  time.Duration
	members []member
	ballots []ballot // in the order of the relay's reply
}

type ballot struct {
	record.Ballot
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

// readRuns reads the recording as far as the relays' replies.
func (v *vote) readRuns() *officeView {
	o := &officeView{sim: v.Simulation,
		gateway: sig.NewExchange(v.Federation.Secrets[office][0].Gateway),
		people:  map[int]*person{}, byID: map[shuffle.RunID]*run{}, joins: map[sig.PublicKey][]time.Duration{},
	}
	for _, e := range v.atOffice {
		switch {
		case e.Kind == world.Received && e.Message == host.KindToOffice, e.Kind == world.Sent && e.Message == host.KindToRelay:
			o.withRelay(e, must.Get(protocol.ParseDispatch(e.Body)))
		case e.Conn != 0:
			o.withVoter(v.Manifest, e)
		}
	}
	for _, p := range o.people {
		p.joins = o.joins[p.credential]
	}
	return o
}

func (v *vote) readOffice() *officeView {
	o := v.readRuns()
	for _, r := range o.runs {
		if r.mixed != nil {
			o.batches = append(o.batches, o.open(r)...)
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
		if key := must.Get(shuffle.InvitationHeader(body)).Key; !slices.ContainsFunc(o.runs, func(r *run) bool { return r.key == key }) {
			r := &run{id: must.Get(shuffle.ParseRoster(m, body, o.sim.Memo)).Run, key: key, places: map[int]member{}}
			o.byID[r.id], o.runs = r, append(o.runs, r)
		}
	case protocol.KindAnswer:
		const commitmentAt = 32 + 2 + 4
		body = must.Get(protocol.ParseAnswer(body)).Body
		a := must.Get(shuffle.ParseAnswer(body))
		p.roundTrip, o.byID[a.Run].places[a.Position] = e.At-p.invited, member{p, a, e.At, sig.Digest(body[commitmentAt:])}
	case protocol.KindVoid:
		o.voids++
	}
}

func (o *officeView) withRelay(e world.Event, d protocol.Dispatch) {
	switch r := o.byID[d.Run]; d.Topic {
	case protocol.TopicMix:
		request := wire.NewReader(d.Body)
		request.Bytes(len(d.Body)) // the roster
		r.members = shuffle.ReadPositions(request)
	case protocol.TopicMixed:
		r.mixed, r.opened = d.Body, cmp.Or(r.opened, e.At)
	}
}

// split takes the relay's reply apart. A lane that is not issued has no envelopes.
func (r *run) split(m *federation.Manifest) (signature []byte, envelopes [2][]shuffle.Envelope) {
	signature = r.mixed
	for _, lane := range []int{name, rail} {
		if n, size := len(r.in(lane)), shuffle.EnvelopeSize(m, lane); n >= m.Mixing.Floor {
			at := len(signature) - n*size
			signature, envelopes[lane] = signature[:at], slices.Collect(slices.Chunk(signature[at:], size))
		}
	}
	if len(signature) != len(sig.Signature{}) {
		panic("the relay has given more than the lanes that have a floor of members")
	}
	return signature, envelopes
}

// open opens a run's envelopes.
func (o *officeView) open(r *run) (batches []*batch) {
	_, lanes := r.split(o.sim.Manifest)
	for lane, envelopes := range lanes {
		b := &batch{run: r.id, lane: lane, size: r.members.Size(), opened: r.opened, members: r.in(lane)}
		for order, cipher := range o.gateway.CiphersOf(envelopes) {
			if encrypted, ok := record.OpenEnvelope(o.sim.Manifest, office, lane, envelopes[order], cipher); ok {
				cast := record.Ballot{Run: r.id, Referendum: lane, Token: encrypted.Token(), Encrypted: string(encrypted)}
				b.ballots = append(b.ballots, ballot{Ballot: cast, tag: cast.Tag(o.sim.Manifest, office), envelope: envelopes[order], order: order})
			}
		}
		if envelopes != nil {
			batches = append(batches, b)
		}
	}
	return batches
}

// in returns the members who take part in a lane.
func (r *run) in(lane int) (members []member) {
	for place := range r.members.All() {
		if m := r.places[place]; m.Lanes.Has(lane) {
			members = append(members, m)
		}
	}
	return members
}

// issued returns the batches that are in the sealed log.
func (o *officeView) issued() []*batch {
	return slices.DeleteFunc(slices.Clone(o.batches), func(b *batch) bool {
		_, err := simulation.NodeOn(o.sim.Offices[office][0]).Transcript(b.run)
		return err != nil
	})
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

// openDeposit returns a member's pad secret and envelopes, or nil.
func (m member) openDeposit(key *sig.Exchange) []byte {
	plain, _ := key.Open(sig.Hash(m.Run, "deposit", wire.AppendU16(nil, m.Position)), m.Deposit)
	return plain
}
