package livetest

import (
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/protocol"
	"referendum/voter/native"
)

func TestAnAddedDoorMovesAndTellsItsVoters(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	spec := federationtest.Flat(villagers)
	spec.Offices[Home].Doors = 1
	f := StartAmong(t, spec, federation.DraftReferendum{ID: "rail", Question: "Rail?"})
	door := federation.ReplicaID{Office: Home, Replica: 3}
	f.Move(door)

	conn := must.Get(native.Transport{Manifest: f.Manifest}.Dial(t.Context(), door, protocol.Enquiry{}.Frame()))
	defer conn.Close()
	ofVoter := f.Manifest.Unamended()
	kind, list := protocol.Split(must.Get(conn.Receive()))
	if kind != protocol.KindAmendments || ofVoter.Amend(list) != nil || ofVoter.Replica(door) != f.Manifest.Replica(door) {
		t.Errorf("the first frame is of kind %d, and gives %+v", kind, ofVoter.Replica(door))
	}
}
