package setup

import (
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
)

// The holder's operator has a spare host, which the manifest does not name.
func TestNoMovePutsATownWithItsHoldersOperator(t *testing.T) {
	known.Bug(t, "move-to-a-holders-operator", "one operator runs both")
	f := federationtest.New(federationtest.Flat(30, 30))
	spare := "spare." + f.Manifest.Offices[f.Manifest.Holders(0)[0]].Replicas[0].Host()
	if _, err := directoryOf(t, f, 0).RequestAmendment(spare+":7100", federationtest.Opens); err == nil {
		t.Error("one operator runs both")
	}
}
