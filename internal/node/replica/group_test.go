package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/keeper"
	"referendum/internal/node/replica"
)

// federations has one with offices of three replicas, and one with five.
var (
	federations = map[int]*federationtest.Federation{3: newFederation(3, 3), 5: newFederation(3, 5)}
	manifests   = map[int]*federation.Manifest{3: federations[3].Manifest, 5: federations[5].Manifest}
)

// newFederation has a parent and some towns. With up to three, each has as many keeper offices as there are towns.
func newFederation(towns, replicas int) *federationtest.Federation {
	spec := federationtest.Flat(slices.Repeat([]int{40}, towns)...)
	spec.Replicas = replicas
	return federationtest.New(spec)
}

// A group is one office's replicas and keepers in a simulated world. It checks
// at every step what a replica promises its machine.
type group struct {
	*world.World
	t        testing.TB
	manifest *federation.Manifest
	office   int
	machines []*world.Machine
	keepers  []*world.Machine

	committed   []replica.Entry   // as first applied anywhere
	leaders     map[uint64]int    // by term
	proposed    map[string]uint64 // the term in which each entry was proposed
	hasLiar     bool              // which may pass for another term's leader, and say falsely that keepers hold what all replicas have
	ordered     bool              // the officials have given an order to leave out a keeper
	refusesLoss bool              // their orders accept no loss
	acceptsLoss bool              // they accept one before the office has refused any
	clockless   bool              // processes that start from now on take the time for 1970
	load        load
	errs        []error // with which processes stopped
}

func newGroup(t testing.TB, seed uint64, size int) *group {
	return newGroupIn(t, seed, federations[size])
}

// isFor reports whether a message goes to one of some machines.
func isFor(e world.Event, machines []*world.Machine) bool {
	return slices.ContainsFunc(machines, func(m *world.Machine) bool { return m.ID == e.Peer })
}

func newGroupIn(t testing.TB, seed uint64, f *federationtest.Federation) *group {
	g := &group{World: world.New(seed, federationtest.Opens), t: t, leaders: map[uint64]int{}, proposed: map[string]uint64{}}
	for i := range f.Manifest.Offices[0].Replicas {
		g.machines = append(g.machines, g.add(f, federation.ReplicaID{Replica: i}))
	}
	for _, id := range f.Manifest.KeeperReplicas(0) {
		g.keepers = append(g.keepers, g.add(f, id))
	}
	for _, m := range slices.Concat(g.keepers, g.machines) {
		m.Start()
	}
	return g
}

func (g *group) add(f *federationtest.Federation, id federation.ReplicaID) *world.Machine {
	g.manifest = f.Manifest
	m := g.Add(id, func(h host.Host, disk disklog.Disk) (world.Program, error) {
		if id.Office != g.office {
			h = keeperOnly{h}
		}
		h = amongKeepers{h, append(f.Manifest.KeeperOffices(g.office), g.office)}
		if g.clockless {
			h = withoutClock{h}
		}
		n := &notebook{group: g, id: id.Replica, due: len(g.committed)}
		var err error
		config := replica.Config{Host: h, Signer: f.Signer(id.Office, id.Replica), Secrets: f.Secrets[id.Office][id.Replica], Disk: disk, Machine: n, Examine: examine}
		n.Replica, err = replica.Open(g.withCores(config))
		return n, err
	})
	m.Stopped = func(err error) {
		if errors.Is(err, replica.ErrOutdated) && !m.MayBeOutdated() {
			g.t.Fatalf("%v never had a twin or a wrong clock, and ends: %v", id, err)
		}
		if err != nil {
			g.errs = append(g.errs, err)
		}
	}
	if err := replica.Init(m.Disk, f.Manifest, id); err != nil {
		g.t.Fatal(err)
	}
	return m
}

// amongKeepers drops the unasked answers to offices that are no keepers of the group, since most worlds lack those.
type amongKeepers struct {
	host.Host
	offices []int
}

func (h amongKeepers) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	if !slices.Contains(h.offices, to.Office) {
		message, _ := keeper.Decode(body)
		if answer, ok := message.(keeper.Answer); ok && answer.Ask == (keeper.Ask{}) {
			return
		}
	}
	h.Host.Send(to, kind, body)
}

type withoutClock struct{ host.Host }

func (withoutClock) Wall() time.Time { return time.UnixMilli(1) }

// keeperOnly keeps a replica's own office from ever recovering. All it does is
// answer the group.
type keeperOnly struct{ host.Host }

// After drops the short timers, with which the replica would probe its peers without end.
func (w keeperOnly) After(d time.Duration, fn func()) (stop func()) {
	if d <= 200*time.Millisecond {
		return func() {}
	}
	return w.Host.After(d, fn)
}

func (w keeperOnly) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	const kindAsk = 1
	if kind == host.KindCopy || kind == host.KindKeeper && body[1] != kindAsk {
		w.Host.Send(to, kind, body)
	}
}

// A notebook is a machine whose effects are its entries.
type notebook struct {
	*replica.Replica
	group           *group
	id              int
	applied, judged int
	due             int // entries that had counted when this process started
}

func (n *notebook) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	if kind == host.KindKeeper || kind == host.KindCopy {
		n.Outside(from, body)
	} else {
		n.Replica.Peer(from.Replica, body)
	}
}

func (n *notebook) Flush() {
	if n.Replica.Flush(); n.OverlooksWork() {
		n.group.t.Fatalf("replica %d ends a turn with work left over", n.id)
	}
}

func (n *notebook) LinkDown(peer federation.ReplicaID) {
	if n.KeeperDown(peer); peer.Office == n.group.office {
		n.Replica.LinkDown(peer.Replica)
	}
}

func (n *notebook) Judge(e replica.Entry) []byte {
	g := n.group
	n.judged++
	if found := e.Finding.(*[2]string); found[0]+found[1] != string(e.Data) {
		g.t.Fatalf("%.40q is judged with the finding %.40q", e.Data, found)
	}
	if term, ok := g.proposed[string(e.Data)]; ok && term != e.Term {
		g.t.Fatalf("%.40q was proposed in term %d and applied in term %d", e.Data, term, e.Term)
	}
	return e.Data
}

func (n *notebook) Apply(e replica.Entry, effect []byte) {
	g := n.group
	if n.applied++; e.Index != uint64(n.applied) {
		g.t.Fatalf("replica %d applies entry %d in place of %d", n.id, e.Index, n.applied)
	}
	if n.applied > len(g.committed) {
		g.committed = append(g.committed, e)
		g.expectKept(n.SealedEntry(e.Index))
	}
	if first := g.committed[e.Index-1]; first.Term != e.Term || !bytes.Equal(first.Data, effect) {
		g.t.Fatalf("replica %d applies %.40q of term %d as entry %d, which was %.40q of term %d",
			n.id, effect, e.Term, e.Index, first.Data, first.Term)
	}
}

// expectKept checks that the bytes of an entry that has just counted have been synced by majorities of two keeper offices, or three of six.
// Fewer are enough only after an order, or if there is just one.
func (g *group) expectKept(sealed []byte, readErr error) {
	if readErr != nil || g.hasLiar { // a storm may have struck just this read
		return
	}
	offices, majorities := slices.Collect(slices.Chunk(g.keepers, len(g.machines))), 0
	for _, office := range offices {
		holders := slices.DeleteFunc(slices.Clone(office), func(m *world.Machine) bool { return !m.Disk.HasSynced(sealed) })
		if 2*len(holders) > len(office) {
			majorities++
		}
	}
	if majorities == 0 || majorities < min(len(offices), max(2, len(offices)/2)) && !g.ordered {
		g.t.Fatalf("entry %d has counted, and only %d keeper offices have a majority with its bytes", len(g.committed), majorities)
	}
}

func (n *notebook) Changed(s replica.Status) {
	g := n.group
	if n.applied < n.due {
		g.t.Fatalf("replica %d of office %d is ready at entry %d, and %d had counted before it started", n.id, g.office, n.applied, n.due)
	}
	if s.Leader == replica.NoLeader {
		return
	}
	if other, ok := g.leaders[s.Term]; ok && other != s.Leader && !g.hasLiar {
		g.t.Fatalf("term %d has the leaders %d and %d", s.Term, other, s.Leader)
	}
	g.leaders[s.Term] = s.Leader
}

func statusOf(p world.Program) replica.Status { return p.(*notebook).Status() }

// node returns a running replica, or nil.
func (g *group) node(i int) *notebook {
	n, _ := g.machines[i].Program().(*notebook)
	return n
}

// leader returns the replica that leads the highest term, or NoLeader.
func (g *group) leader() int {
	leader, term := replica.NoLeader, uint64(0)
	for i := range g.machines {
		if n := g.node(i); n != nil && n.Status().Leading && n.Status().Term > term {
			leader, term = i, n.Status().Term
		}
	}
	return leader
}

func (g *group) await(what string, limit time.Duration, done func() bool) {
	g.t.Helper()
	if !g.RunUntil(limit, done) {
		var state strings.Builder
		for i := range g.machines {
			if n := g.node(i); n != nil {
				fmt.Fprintf(&state, "\n%d: %+v", i, n.Status())
			}
		}
		g.t.Fatalf("office %d waited %v for %s; errors: %v%s", g.office, limit, what, errors.Join(g.errs...), &state)
	}
}

// founding is how many entries a new office writes by itself: its leader's first, and its first list twice.
const founding = 3

func (g *group) awaitLeader() int {
	g.t.Helper()
	g.await("a leader", 10*time.Second, func() bool { return g.leader() != replica.NoLeader && len(g.committed) >= founding })
	return g.leader()
}

// propose offers an entry to a replica, which may refuse it.
func (g *group) propose(i int, data string) {
	n := g.node(i)
	g.machines[i].Turn(func() {
		if n.Propose([]byte(data)) == nil {
			g.proposed[data] = n.Status().Term
		}
	})
}

func (g *group) isCommitted(data string) bool {
	return slices.ContainsFunc(g.committed, func(e replica.Entry) bool { return string(e.Data) == data })
}

func (g *group) commit(entries ...string) {
	g.t.Helper()
	for _, data := range entries {
		g.propose(g.awaitLeader(), data)
		g.await("a commit", 10*time.Second, func() bool { return g.isCommitted(data) })
	}
}

// settle waits until every replica is ready and has applied all that any ever did.
func (g *group) settle() {
	g.t.Helper()
	g.await("all replicas to catch up", 30*time.Second, func() bool {
		for i := range g.machines {
			if n := g.node(i); n == nil || !n.Status().Ready || n.applied < max(len(g.committed), founding) {
				return false
			}
		}
		return g.leader() != replica.NoLeader
	})
}

// cutOff cuts a replica off from some others, both ways.
func (g *group) cutOff(i int, others ...int) (mend func()) {
	var mends []func()
	for _, j := range others {
		mends = append(mends, g.Cut(g.machines[i], g.machines[j]), g.Cut(g.machines[j], g.machines[i]))
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}
