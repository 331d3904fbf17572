package simulation_test

import (
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/record"
)

// The door drops each lodgement, and signs alone that it is held or saved.
func TestADoorCannotSayThatALodgementStands(t *testing.T) {
	t.Parallel()
	for _, position := range []int{record.Held, 0} {
		s, lies := newTown(t, 1, 200, townCloses), 0
		l := lyingDoor(s)
		useDoor(s, l.id.Replica)
		for _, v := range addFinalBatch(s) {
			v.Lodge, v.LeavesHeld = true, true
		}
		l.takes = append(l.takes, func(conn host.Conn, frame []byte) []byte {
			kind, body := protocol.Split(frame)
			if kind != protocol.KindLodgements {
				return frame
			}
			lies++
			member := must.Get(protocol.ParseLodgements(body)).Each[0].Member()
			docket := record.NewDocket([]record.Standing{record.NewStanding(s.Keys(leaf).Lane(0), member, position)})
			l.hangUp(conn, protocol.LodgedFrame(docket.Receipt(0, leaf, l.signer.Statement(record.PurposeDocket, docket.Body()).Signatures)))
			return nil
		})
		if err := s.Finish(patience); err != nil || s.Seal(leaf, 0).Saved() != uint64(len(s.Voters)) {
			t.Fatalf("%s: %v", lieWorks, err)
		}
		if lies < len(s.Voters) {
			t.Errorf("the door has lied to %d voters", lies)
		}
	}
}

// The leader logs each lodgement, and tells its voter through every door that it was refused.
func TestALeaderCannotCallALodgementThatCountsNotSaved(t *testing.T) {
	t.Parallel()
	callBallotsNotSaved(t, true)
}
