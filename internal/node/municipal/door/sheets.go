package door

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/wire"
)

// This file is a door's part in the waiting room. A follower signs its leader's sheets and posts them, so no
// one replica can make a sheet, and none has to leave by the leader's link, which is the first to fill.

// A Call is what a leader tells its doors at each tick while its office is full.
// One whose sheet has no signature tells the leader's own door that the billboard has taken that sheet.
type Call struct {
	Seats, Rate int                  // for all the office's called voters, and how many come in a second; zero while no sheet is getting out
	Quickest    time.Duration        // the stay of a batch
	Sheet       federation.Statement // as the leader has signed it
}

// Encode encodes c.
func (c Call) Encode() []byte {
	return c.Sheet.Append(wire.AppendDuration(wire.AppendU32(wire.AppendU32(nil, c.Seats), c.Rate), c.Quickest))
}

// takeCall reaches only a door whose leader has sent the call.
func (d *Door) takeCall(body []byte) {
	r := wire.NewReader(body)
	c := Call{r.U32(), r.U32(), r.Duration(), federation.ReadStatement(r)}
	sheet, err := protocol.ParseSheet(c.Sheet.Body)
	room, self := d.Host.Room(), d.Signer.ID()
	if err != nil || r.Done() != nil || room == nil {
		return
	}
	if len(c.Sheet.Signatures) == 0 {
		d.posted = posted{sheet, c}
		return
	}
	room.Expect(c.Seats, c.Rate)
	// A sheet that lived longer would let a leader that lies hold voters long after it has been switched off.
	if d.added || d.Clock().Sub(sheet.At).Abs() > timing.MostSilence || sheet.Life > protocol.LongestLife {
		return
	}
	if self.Replica != d.leader {
		c.Sheet.Signatures = append(c.Sheet.Signatures, d.Signer.Statement(protocol.PurposeSheet, c.Sheet.Body).Signatures...)
	} else if protocol.Confirmers(d.office()) > 1 {
		return
	}
	term := d.term
	room.Post(c.Sheet.Append(nil), func() {
		if sheet.At.After(d.posted.sheet.At) {
			d.posted = posted{sheet, c}
		}
		if term == d.term && d.leader != replica.NoLeader {
			d.Outbox.Add(d.leader, Note{Kind: Posted, Body: c.Sheet.Body})
		}
	})
}

// posted is the last sheet that the billboard has taken from a door, or from its followers while its own replica led.
type posted struct {
	sheet protocol.Sheet
	call  Call
}

// LastSheet returns that sheet and its call, from which this replica goes on if it leads next.
func (d *Door) LastSheet() (protocol.Sheet, Call) { return d.posted.sheet, d.posted.call }
