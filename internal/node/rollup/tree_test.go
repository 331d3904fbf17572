package rollup

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/cosign"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/replica"
	"referendum/internal/node/uplink"
	"referendum/merkle"
	"referendum/record"
	"referendum/record/recordtest"
)

// closesAfter is when the vote closes, from the start of a world.
const closesAfter = 5 * time.Second

// A tree is a federation in a simulated world. Its parents are real replicas.
// Its municipal offices keep nothing in their logs, and publish a fixed seal at the close.
// After every turn it checks that no slot and no seal has had two values.
type tree struct {
	*world.World
	*federationtest.Federation
	t        testing.TB
	machines [][]*world.Machine // by office
	leaves   map[int]*record.Seal
	slots    map[int]merkle.Hash // by child, as first applied anywhere
	seals    map[int]string      // by office, as first served anywhere
	pushes   int

	withdrawn []int        // the towns that have told the offices above
	unaware   map[int]bool // the parents that have missed those withdrawals
}

type node struct {
	*Publisher
	parent  *Parent
	replica *replica.Replica
}

func newTree(t testing.TB, seed uint64, f *federationtest.Federation) *tree {
	tr := &tree{
		World: world.New(seed, federationtest.Closes.Add(-closesAfter)), Federation: f, t: t,
		machines: make([][]*world.Machine, len(f.Manifest.Offices)),
		leaves:   map[int]*record.Seal{}, slots: map[int]merkle.Hash{}, seals: map[int]string{},
	}
	tr.AfterTurn = tr.check
	tr.Tap(func(e world.Event) {
		if e.Kind == world.Sent && e.Message == host.KindToParent {
			tr.pushes++
		}
	})
	for office := range f.Manifest.Offices {
		if f.Manifest.Offices[office].Municipal() {
			tr.leaves[office] = recordtest.Sealed(f, 0, office, 10, 5, 1).Seal.Seal
		}
		for i := range f.Manifest.Offices[office].Replicas {
			id := federation.ReplicaID{Office: office, Replica: i}
			m := tr.Add(id, func(h host.Host, disk disklog.Disk) (world.Program, error) { return tr.boot(id, h, disk) })
			if err := replica.Init(m.Disk, f.Manifest, id); err != nil {
				t.Fatal(err)
			}
			tr.machines[office] = append(tr.machines[office], m)
		}
	}
	for _, m := range slices.Concat(tr.machines...) {
		m.Start()
	}
	return tr
}

func (tr *tree) boot(id federation.ReplicaID, h host.Host, disk disklog.Disk) (_ world.Program, err error) {
	n := &node{Publisher: NewPublisher(cosign.New(cosign.Config{Host: h, Signer: tr.Signer(id.Office, id.Replica)}), uplink.New(h, tr.Manifest, id))}
	config := replica.Config{Host: h, Signer: tr.Signer(id.Office, id.Replica), Disk: disk}
	if seal := tr.leaves[id.Office]; seal != nil {
		n.Ready()
		h.After(max(closesAfter-tr.Now(), 0), func() { n.Publish(seal) })
		config.Machine = blank{}
		n.replica, err = replica.Open(config)
		return n, err
	}
	n.parent = NewParent(n.Publisher)
	n.parent.Withdrawn = func(int) []int {
		if tr.unaware[id.Office] {
			return nil
		}
		return tr.withdrawn
	}
	config.Machine = n.parent
	n.replica, err = replica.Open(config)
	n.parent.Attach(n.replica)
	return n, err
}

func (n *node) Peer(from federation.ReplicaID, kind host.Kind, body []byte) {
	switch kind {
	case host.KindReplica, host.KindLog:
		n.replica.Peer(from.Replica, body)
	case host.KindKeeper, host.KindCopy:
		n.replica.Outside(from, body)
	case host.KindCosign:
		n.cosign.Peer(from, body)
	case host.KindToParent:
		n.parent.Peer(from, body)
	case host.KindToChild:
		n.Publisher.Peer(from, body)
	}
}

func (n *node) LinkDown(peer federation.ReplicaID) {
	if n.replica.KeeperDown(peer); peer.Office == n.self.Office {
		n.replica.LinkDown(peer.Replica)
	}
}

func (n *node) Flush()     { n.replica.Flush() }
func (n *node) Err() error { return n.replica.Err() }

// blank is the state of a municipal office, whose replicas run only to be keepers.
type blank struct{}

func (blank) Judge(replica.Entry) []byte  { return nil }
func (blank) Apply(replica.Entry, []byte) {}
func (blank) Changed(replica.Status)      {}

func (tr *tree) check(m *world.Machine) {
	n := m.Program().(*node)
	if seal, err := n.Seal(0); err == nil {
		if first, seen := tr.seals[m.ID.Office]; seen && first != string(seal.Body) {
			tr.t.Fatalf("two seals:\n%s\n%s", first, seal.Body)
		}
		tr.seals[m.ID.Office] = string(seal.Body)
	}
	for i, child := range n.office().Children {
		if f := n.parent.sheets[0].slots[i].filling; !f.Empty() {
			if first, seen := tr.slots[child]; seen && first != f.Hash() {
				tr.t.Fatalf("the slot of %s was overwritten", tr.Manifest.Offices[child].ID)
			}
			tr.slots[child] = f.Hash()
		}
	}
}

func (tr *tree) node(office, replica int) *node {
	n, _ := tr.machines[office][replica].Program().(*node)
	return n
}

// total waits until any replica serves the top seal.
func (tr *tree) total(within time.Duration) *record.Seal {
	tr.t.Helper()
	if !tr.RunUntil(within, func() bool { return tr.seals[tr.Manifest.Top] != "" }) {
		tr.t.Fatalf("no total after %v", within)
	}
	seal, err := record.ParseSeal(tr.Manifest, []byte(tr.seals[tr.Manifest.Top]))
	if err != nil {
		tr.t.Fatal(err)
	}
	return seal
}

// settle waits until every replica serves a valid seal and nobody pushes.
func (tr *tree) settle() {
	tr.t.Helper()
	tr.Run(30 * time.Second)
	pushes := tr.pushes
	if tr.Run(5 * time.Second); tr.pushes != pushes {
		tr.t.Errorf("%d pushes after all was over", tr.pushes-pushes)
	}
	for office, machines := range tr.machines {
		for i := range machines {
			statement, err := tr.node(office, i).Seal(0)
			if err == nil {
				_, err = record.OpenSeal(tr.Manifest, statement, nil)
			}
			if err != nil {
				tr.t.Fatalf("%s: %v", tr.Manifest.ReplicaName(machines[i].ID), err)
			}
		}
	}
}

// cutUplink cuts an office off from its parent, both ways.
func (tr *tree) cutUplink(office int) (mend func()) {
	var mends []func()
	for _, child := range tr.machines[office] {
		for _, parent := range tr.machines[tr.Manifest.Offices[office].Parent] {
			mends = append(mends, tr.Cut(child, parent), tr.Cut(parent, child))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// declare hands a declaration of an office's failure to one replica of its parent.
func (tr *tree) declare(office, replica int) (err error) {
	parent, text := tr.Manifest.Offices[office].Parent, recordtest.Failed(tr.Federation, 0, office, "flooded").Declaration.Encode()
	tr.machines[parent][replica].Turn(func() { err = tr.node(parent, replica).parent.Declare(text) })
	tr.Run(0)
	return err
}
