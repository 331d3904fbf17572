package setup

import (
	"fmt"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
)

func directoryOf(t *testing.T, f *federationtest.Federation, office int) *Directory {
	return &Directory{Path: t.TempDir(), ID: federation.ReplicaID{Office: office}, Manifest: f.Manifest, Secrets: f.Secrets[office][0]}
}

func TestNoMovePutsATownOnOneHostWithItsHolder(t *testing.T) {
	f := federationtest.New(federationtest.Flat(30, 30))
	holder := f.Manifest.Holders(0)[0]
	for mover, other := range map[int]int{0: holder, holder: 0} {
		address := f.Manifest.Offices[other].Replicas[1].Host() + ":7999"
		if _, err := directoryOf(t, f, mover).RequestAmendment(address, "", federationtest.Opens); !strings.Contains(fmt.Sprint(err), "could read ballots") {
			t.Errorf("the move of office %d gives %v", mover, err)
		}
	}
}

func TestAnAmendmentLeavesTheThiefOfAReplicasFileNoSecret(t *testing.T) {
	known.Bug(t, "leaked-secrets-stay", "the thief still has the office's secret")
	f := federationtest.New(federationtest.Flat(30, 30))
	leaked := directoryOf(t, f, 0)
	a := must.Get(leaked.RequestAmendment("", "", federationtest.Opens))
	f.SignAmendment(a)
	must.Do(f.Manifest.Amend(f.Manifest.EncodeAmendments(a)))
	if must.Get(leaked.InForce()).Secrets.Shared == leaked.Secrets.Shared {
		t.Error("the thief still has the office's secret")
	}
}
