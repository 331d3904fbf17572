package unlinkability

import (
	"cmp"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// An officeView is what an office's replicas know when they pool their
// recordings, their gateway key and the public record. It reads nothing else.
type officeView struct {
	batches []*batch
	strays  int                        // tokens that came of runs which were not issued
	queries map[sig.PublicKey]*arrival // for proofs, by token

	manifest *federation.Manifest
	gateway  *ohttp.Gateway
	people   map[int]*person // by address
	opened   map[line]time.Duration
	hello    map[line]time.Duration
	runs     map[shuffle.RunID]*batch
	bundles  map[uint64]int
	last     int // numbers arrivals
}

// A line is a connection to one of the office's replicas.
type line struct {
	replica int
	conn    host.Conn
}

// A person is all that a voter has shown the office.
type person struct {
	address    int
	credential sig.PublicKey
	roundTrip  time.Duration
	invited    time.Duration   // most recently
	contacts   []time.Duration // connections and frames from its address
	said       []byte
	vector     time.Duration   // when its last one came
	hangUps    []time.Duration // when connections ended, but for those of a visit before
	visit      time.Duration   // when it opened the connection of its last join
}

// A member is a person in a batch.
type member struct {
	*person
	place int
}

// An arrival is how an envelope reached the office.
type arrival struct {
	at      time.Duration
	order   int
	address int // of the sender, or -1 if a relay stood between
	relay   federation.ReplicaID
	bundle  int // numbers the bundles; one that is sent again keeps its number
}

type ballot struct {
	record.Cast
	arrival            // the first
	arrivals []arrival // one for each bundle that it came in
}

func (x ballot) last() arrival { return x.arrivals[len(x.arrivals)-1] }

// A batch is an issued run.
type batch struct {
	run     shuffle.RunID
	size    int // of its ring
	members []member
	ballots []ballot              // in order of arrival
	index   map[sig.PublicKey]int // in ballots, by token

	status  time.Duration         // when the followers' pledges of the status left, a hop after it
	gather  time.Duration         // how long the status has the relay keep keys back
	packed  time.Duration         // when the spare came
	keys    map[int]time.Duration // when each missing place's key came
	helpers map[int]bool          // places whose shares the office saw
}

func (v *vote) officeView() *officeView {
	gateway := must.Get(ohttp.NewGateway(v.Federation.Secrets[office][0].Gateway))
	o := &officeView{
		manifest: v.Manifest, gateway: gateway, queries: map[sig.PublicKey]*arrival{}, people: map[int]*person{},
		opened: map[line]time.Duration{}, hello: map[line]time.Duration{}, runs: map[shuffle.RunID]*batch{}, bundles: map[uint64]int{},
	}
	for _, e := range v.atOffice {
		switch e.Kind {
		case world.Connected, world.FrameIn, world.FrameOut:
			o.fromVoter(e)
		case world.Disconnected:
			if p := o.people[e.Address]; p != nil && o.opened[line{e.Machine.Replica, e.Conn}] >= p.visit {
				p.hangUps = append(p.hangUps, e.At)
			}
		case world.Sent, world.Received:
			if d, err := protocol.ParseDispatch(e.Body); err == nil && (e.Message == host.KindToOffice || e.Message == host.KindToRelay) {
				o.fromRelay(e, d)
			}
		}
	}
	byCredential := map[sig.PublicKey]*person{}
	for _, p := range o.people {
		byCredential[p.credential] = p
	}
	for _, b := range o.runs {
		if len(b.ballots) == 0 {
			continue
		}
		if _, err := v.source().Transcript(b.run); err != nil {
			o.strays += len(b.ballots)
			continue
		}
		result := v.result(b.run)
		for i, place := range slices.Collect(result.Members.All()) {
			b.members = append(b.members, member{byCredential[v.Federation.Rolls[office].Key(result.Voters[i])], place})
		}
		b.size, o.batches = result.Members.Size(), append(o.batches, b)
	}
	slices.SortFunc(o.batches, func(a, b *batch) int { return cmp.Compare(a.ballots[0].order, b.ballots[0].order) })
	return o
}

// result reads a run's members from its public transcript.
func (v *vote) result(run shuffle.RunID) shuffle.Result {
	transcript := must.Get(shuffle.ParseTranscript(must.Get(must.Get(v.source().Transcript(run))())))
	return must.Get(transcript.Check(v.Manifest, office, v.Federation.Rolls[office]))
}

func (o *officeView) fromVoter(e world.Event) {
	if o.people[e.Address] == nil {
		o.people[e.Address] = &person{address: e.Address}
	}
	p := o.people[e.Address]
	if e.Kind == world.Connected {
		o.opened[line{e.Machine.Replica, e.Conn}] = e.At
	}
	if e.Kind != world.FrameOut {
		p.contacts, p.said = append(p.contacts, e.At), append(p.said, e.Body...)
	}
	switch kind, body := protocol.Split(e.Body); kind {
	case protocol.KindHello:
		o.hello[line{e.Machine.Replica, e.Conn}] = e.At
	case protocol.KindJoin:
		outer, _ := protocol.ParseJoin(body)
		join, _ := shuffle.ParseJoin(outer.Body)
		p.visit = o.opened[line{e.Machine.Replica, e.Conn}]
		p.credential, p.roundTrip = join.Credential, e.At-o.hello[line{e.Machine.Replica, e.Conn}]
	case protocol.KindInvitation:
		p.invited = e.At
	case protocol.KindVector:
		p.vector = e.At
	case protocol.KindEnvelope:
		parcel, _ := protocol.ParseParcel(body)
		o.open(parcel.Body, arrival{at: e.At, address: e.Address})
	}
}

func (o *officeView) fromRelay(e world.Event, d protocol.Dispatch) {
	b := o.batch(d.Run)
	for _, item := range d.Items {
		place := wire.NewReader(item).U16()
		switch d.Topic {
		case protocol.TopicStatus:
			b.status = cmp.Or(b.status, e.At+world.Calm.Message.Min)
			b.gather = must.Get(shuffle.NewRecovery(o.manifest, office, item)).Gather()
		case protocol.TopicPacked:
			b.packed = cmp.Or(b.packed, e.At)
		case protocol.TopicKeys:
			b.keys[place] = cmp.Or(b.keys[place], e.At)
		case topicShares:
			b.helpers[place] = true
		case protocol.TopicBundle:
			o.bundles[d.Bundle] = cmp.Or(o.bundles[d.Bundle], len(o.bundles)+1)
			o.open(item, arrival{at: e.At, address: -1, relay: e.Peer, bundle: o.bundles[d.Bundle]})
		}
	}
}

func (o *officeView) batch(run shuffle.RunID) *batch {
	if o.runs[run] == nil {
		o.runs[run] = &batch{run: run, keys: map[int]time.Duration{}, helpers: map[int]bool{}, index: map[sig.PublicKey]int{}}
	}
	return o.runs[run]
}

func (o *officeView) open(envelope []byte, how arrival) {
	request, _, err := o.gateway.Open(envelope)
	if err != nil {
		return
	}
	o.last++
	how.order = o.last
	if query, err := protocol.ParseProofQuery(request.Body); err == nil {
		o.queries[query.Token] = &how
	} else if cast, err := record.ParseCast(request.Body); err == nil {
		b := o.batch(cast.Run)
		if _, known := b.index[cast.Token]; !known {
			b.index[cast.Token], b.ballots = len(b.ballots), append(b.ballots, ballot{Cast: cast, arrival: how})
		}
		if x := &b.ballots[b.index[cast.Token]]; !slices.ContainsFunc(x.arrivals, how.sameBundle) {
			x.arrivals = append(x.arrivals, how)
		}
	}
}

func (a arrival) sameBundle(other arrival) bool { return a.bundle == other.bundle }

// part counts the ballots that came in just the same bundles as x. A ballot that
// came twice stands out from those that came once.
func (b *batch) part(x ballot) (size int) {
	for _, other := range b.ballots {
		size += int(truth(slices.EqualFunc(x.arrivals, other.arrivals, arrival.sameBundle)))
	}
	return size
}

// split reports whether any bundle held some of the batch's ballots and not all.
func (b *batch) split() bool {
	return len(b.ballots) != len(b.members) || b.part(b.ballots[0]) != len(b.members)
}

// lastFew is how many of a batch's ballots an analysis takes for the last.
const lastFew = 4

// late reports whether a ballot came a second or more after its batch's first. In
// a batch that is whole, the last few of its last bundle are the only ones to suspect.
func (b *batch) late(x ballot) bool {
	if b.split() {
		return x.last().at >= b.ballots[0].at+time.Second
	}
	return fraction(b.ballots, x, func(x ballot) int { return -x.last().order }) < lastFew/float64(len(b.ballots))
}

// A relayView is what an office's relays know when they pool their recordings.
// They are also told whose address is whose.
type relayView struct {
	envelopes map[int][]byte // the last from each address
	received  map[int]int    // the order in which they came
	forwarded map[int]int    // and in which they went
	sizes     map[protocol.Kind]map[int]bool
}

func (v *vote) relayView() *relayView {
	r := &relayView{map[int][]byte{}, map[int]int{}, map[int]int{}, map[protocol.Kind]map[int]bool{protocol.KindDeposit: {}, protocol.KindReply: {}}}
	senders, sent := map[string]int{}, 0
	for i, e := range v.atRelays {
		switch kind, body := protocol.Split(e.Body); {
		case e.Kind == world.FrameOut && kind == protocol.KindReply:
			r.sizes[kind][len(body)] = true
		case e.Kind == world.FrameIn && kind == protocol.KindDeposit:
			parcel := must.Get(protocol.ParseDeposit(body)).Envelopes[0]
			r.sizes[kind][len(body)], senders[string(parcel.Body)] = true, e.Address
			r.envelopes[e.Address], r.received[e.Address] = parcel.Body, i
		case e.Kind == world.Sent && e.Message == host.KindToOffice:
			d, _ := protocol.ParseDispatch(e.Body)
			for _, item := range d.Items {
				if address, ok := senders[string(item)]; ok {
					sent++
					r.forwarded[address] = cmp.Or(r.forwarded[address], sent)
				}
			}
		}
	}
	return r
}
