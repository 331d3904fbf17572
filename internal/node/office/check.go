package office

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// This file answers a voter who checks her ballots on a second device.
//
// Any replica does that from its own log. Neither the door nor the line hears of a check, so it
// cannot enter a forecast, be listed among those who waited, or take a place from a vote under way.

// Check calls reply with the frames that answer a credential's check: the receipts of each run that it was in, that of
// each of its lodgements, and a last frame. They are nil if this replica cannot answer. If no majority signs, it never calls reply.
func (n *Node) Check(credential sig.PublicKey, reply func(frames [][]byte)) {
	m := n.municipal
	if m == nil || !m.ready {
		reply(nil)
		return
	}
	var (
		cast    federation.Lanes
		runs    []shuffle.RunID
		fetches []func(done func(frame []byte))
	)
	if voter, onRoll := m.roll.Index(credential); onRoll {
		for lane := range n.office().Lanes().All() {
			if run, spent := m.box.SpentIn(voter, lane); spent {
				if cast |= federation.Lane(lane); !slices.Contains(runs, run) {
					runs, fetches = append(runs, run), append(fetches, func(done func([]byte)) { m.signRun(run, done) })
				}
			} else if docket, index := m.box.Docket(voter, lane); docket != nil {
				cast |= federation.Lane(lane)
				fetches = append(fetches, func(done func([]byte)) { m.signStanding(docket, index, done) })
			}
		}
	}
	var frames [][]byte
	take := func(frame []byte) {
		switch frames = append(frames, frame); {
		case len(frames) < len(fetches):
		case slices.ContainsFunc(frames, func(frame []byte) bool { return frame == nil }):
			reply(nil)
		default:
			reply(append(frames, protocol.CheckedFrame(cast)))
		}
	}
	if len(fetches) == 0 {
		reply([][]byte{protocol.CheckedFrame(0)})
	}
	for _, fetch := range fetches {
		fetch(take)
	}
}

// signRun calls done with the receipts of a whole run, which are what each of its members got.
func (m *municipal) signRun(run shuffle.RunID, done func(frame []byte)) {
	bundle := m.box.Bundle(run)
	m.node.cosign.Ask(record.PurposeReceipt, m.box.Receipt(run), func(signed federation.Statement) {
		done(protocol.ReceiptsFrame(&record.Receipts{Bundle: bundle, Signatures: signed.Signatures}))
	})
}

// signStanding calls done with the receipt of one lodgement, or with nil if its docket cannot be read.
func (m *municipal) signStanding(docket *ballotbox.Docket, index int, done func(frame []byte)) {
	whole := docket.InMemory()
	sign := func() {
		m.node.cosign.Ask(record.PurposeDocket, whole.Body(), func(signed federation.Statement) {
			done(protocol.LodgedFrame(whole.Receipt(index, m.node.id.Office, signed.Signatures)))
		})
	}
	if whole != nil {
		sign()
		return
	}
	var err error
	m.node.host.Work(func() { whole, err = docket.Read() }, func() {
		if err != nil {
			m.node.host.Log().Error("cannot read a docket", "error", err)
			done(nil)
			return
		}
		sign()
	})
}
