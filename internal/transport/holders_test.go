package transport

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
)

func TestATownsHoldersAreRelatedToEachOtherAndToTheOfficesAboveIt(t *testing.T) {
	n := newNetwork(t, federationtest.Tree(40, 3, 3))
	for town := range n.Manifest.Offices {
		for _, holder := range n.Manifest.Holders(town) {
			for _, office := range append(n.Manifest.Holders(town), n.Manifest.Ancestors(town)...) {
				a, b := federation.ReplicaID{Office: holder, Replica: 1}, federation.ReplicaID{Office: office, Replica: 2}
				if !n.identity(a, nil).related(b) || !n.identity(b, nil).related(a) {
					t.Errorf("%v and %v cannot speak of office %d", a, b, town)
				}
			}
		}
	}
}

func TestAParentIsRelatedToTheKeepersOfItsChildren(t *testing.T) {
	n := newNetwork(t, federationtest.Tree(40, 4, 3, 3))
	for child, o := range n.Manifest.Offices {
		for _, keeper := range n.Manifest.KeeperOffices(child) {
			a, b := federation.ReplicaID{Office: keeper, Replica: 1}, federation.ReplicaID{Office: o.Parent, Replica: 2}
			if o.Parent >= 0 && (!n.identity(a, nil).related(b) || !n.identity(b, nil).related(a)) {
				t.Errorf("%v and %v cannot speak of office %d", a, b, child)
			}
		}
	}
}
