// Package monitor watches replicas for those who run a vote: their health,
// queues and runs, the turnout, and whom each total waits for.
//
// Before the close it reads only api.Status, which is each replica's own unsigned
// word and holds no choice. So it cannot show a running count. After the close
// it also asks parents which offices they have recorded as sealed or failed.
package monitor

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/internal/base/pause"
	"referendum/record"
)

const (
	// askAtOnce is high enough that hundreds of silent replicas add one
	// askTimeout to a round, and stays well below the usual limit of 1,024 files.
	askAtOnce = 256
	// askTimeout is the silence that a remote.Client allows, so nobody is called down whom other commands reach.
	askTimeout = 5 * time.Second
	// tryRelays is how long a replica needs to find out which relays it reaches.
	tryRelays = time.Second
)

// A Source is what a monitor needs of a remote.AtOnce.
type Source interface {
	Manifest() *federation.Manifest
	Status(context.Context, federation.ReplicaID) (api.Status, error)
	Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error)
	Seal(ctx context.Context, office, referendum int) (*record.SignedSeal, error)
}

// A Snapshot is what one round of questions found. It never changes.
type Snapshot struct {
	Manifest *federation.Manifest
	Root     int // it covers this office and those beneath
	At       time.Time
	Took     time.Duration

	pages   []Page
	offices []Office
	ends    map[part]end
	counted map[townIn]bool // at some office
	empty   map[part]bool   // by the slots that the parents have shown in this round
	above   *api.Status     // of the root's parent, which is asked only while the root waits for the all-clear

	districts map[int]*api.Status // see [Snapshot.askDistricts]
}

type answer struct {
	api.Reading
	// A replica tries its relays when it is asked how it is, and knows by the
	// next time. So it is cut off from them only if it says so twice.
	noRelayBefore bool
	// It reaches fewer of its peers than answer the monitor, now and in the round before.
	lacksPeer, lackedPeer bool
}

// Poll asks every replica at or beneath an office once. The round before, which
// may be nil, tells a lasting fault from a replica that has just started. It
// fails only if ctx ends.
func Poll(ctx context.Context, source Source, root int, before *Snapshot) (*Snapshot, error) {
	m := source.Manifest()
	s := &Snapshot{Manifest: m, Root: root, At: time.Now()}
	answers := make([][]answer, len(m.Offices))
	var group errgroup.Group
	group.SetLimit(askAtOnce)
	for office := range m.Offices {
		if !m.Covers(root, office) {
			continue
		}
		answers[office] = make([]answer, len(m.Offices[office].Servers()))
		for i := range answers[office] {
			group.Go(func() error {
				answers[office][i].Reading = ask(ctx, source, office, i)
				return ctx.Err()
			})
		}
	}
	s.askParents(ctx, &group, source, before)
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.Took, s.offices = time.Since(s.At), make([]Office, len(m.Offices))
	for office := range m.Offices {
		var was *Office
		if before != nil {
			was = &before.offices[office]
		}
		if answers[office] != nil {
			s.offices[office] = judge(m, office, answers[office], was, s.At)
		}
	}
	s.askAbove(ctx, source)
	for _, o := range s.under(root) {
		s.hearSeals(o)
		s.hearParent(o)
	}
	for _, o := range s.under(root) {
		if !o.untimely { // its advice is about the clocks, also if it has sealed
			s.adviseAfterClose(o)
		}
	}
	s.askDistricts(ctx, source)
	s.hearReturns()
	s.sum(root)
	return s, nil
}

func ask(ctx context.Context, source Source, office, replica int) api.Reading {
	return api.Ask(source.Status).Read(ctx, federation.ReplicaID{Office: office, Replica: replica}, askTimeout)
}

// Glance judges one office for a reader who is waiting. It waits for no more
// replicas once a majority is at work, so it tells only Down from the rest. The
// glance before may be nil.
func Glance(ctx context.Context, source Source, office int, before *Office) *Office {
	m := source.Manifest()
	o := glance(ctx, source, m, office, before)
	if before == nil && o.Health != Down && !slices.ContainsFunc(o.answers, func(a answer) bool { return a.Err == nil && !a.noRelay() }) && pause.For(ctx, tryRelays) == nil {
		return glance(ctx, source, m, office, o)
	}
	return o
}

func glance(ctx context.Context, source Source, m *federation.Manifest, office int, before *Office) *Office {
	listed := &m.Offices[office]
	answers := slices.Repeat([]answer{{Reading: api.Reading{Err: api.ErrUnreachable}}}, len(listed.Replicas))
	var o Office
	for a := range fan.Once(ctx, len(answers), func(ctx context.Context, replica int) (api.Reading, error) {
		return ask(ctx, source, office, replica), nil
	}) {
		answers[a.From].Reading = a.Value
		if o = judge(m, office, answers, before, time.Now()); o.Health != Down && o.Ready >= uint64(listed.Majority()) && !answers[a.From].noRelay() {
			break
		}
	}
	return &o
}

// Once is Poll for whoever looks only once. Its first round counts for little: a status tells of links as the one
// before had them tried, and a server that has moved is called at its old address. A lack of relays or peers is asked about twice.
func Once(ctx context.Context, source Source, root int) (*Snapshot, error) {
	s, err := Poll(ctx, source, root, nil)
	again := func() {
		if err = pause.For(ctx, tryRelays); err == nil {
			s, err = Poll(ctx, source, root, s)
		}
	}
	if err == nil {
		again()
	}
	if err == nil && slices.ContainsFunc(s.offices, func(o Office) bool {
		return slices.ContainsFunc(o.answers, func(a answer) bool { return a.noRelay() && !a.noRelayBefore || a.lacksPeer && !a.lackedPeer })
	}) {
		again()
	}
	return s, err
}

// Watch polls with a pause between rounds, and shows each round. It returns
// nil when ctx ends, or else the first error of show.
func Watch(ctx context.Context, source Source, root int, between time.Duration, show func(*Snapshot) error) error {
	var last *Snapshot
	for {
		if last, _ = Poll(ctx, source, root, last); ctx.Err() != nil {
			return nil
		}
		if err := show(last); err != nil {
			return err
		}
		if pause.For(ctx, between) != nil {
			return nil
		}
	}
}
