package main

import (
	"encoding/binary"
	"slices"
	"strings"
)

// earlyDialLasts is how many seconds old a connection may be at the invitation.
const earlyDialLasts = 20

func (e event) deposit() bool  { return e.What == "cast" && e.Detail == "deposit" }
func (e event) withheld() bool { return e.What == "failed" && strings.Contains(e.Detail, "kept back") }

// device is where one of a voter's devices stands in its latest run.
type device struct {
	dialled    map[server]float64 // when it last began to connect to each relay
	invitation event
	deposited  []int // the referenda in which it has left a ballot
	mixed      bool  // it has sent its vector
	moved      bool  // it has since left the connection that its deposit went on
}

// checkRelayedLeg holds each of a voter's devices to the order of events that
// keeps a batch's ballots together; see docs/protocol.md.
func (t *town) checkRelayedLeg(v *visit) {
	devices := [2]device{{dialled: map[server]float64{}}, {dialled: map[server]float64{}}}
	for _, e := range v.Events {
		d := &devices[e.Device]
		switch {
		case e.What == "dialled":
			d.dialled[e.Server], d.moved = e.At, d.mixed
		case e.What == "invited":
			*d = device{dialled: d.dialled, invitation: e}
		case e.deposit():
			t.checkDeposit(v, d, e)
		case e.What == "cast":
			_, deposited := v.deposits[ballot(e.Ballot)]
			t.hold(ruleRelay, !deposited, v, "they sent a deposited ballot again at %.3f s", e.At)
			t.hold(ruleRelay, v.Kind == "double_cast" && e.Device == 1, v, "they sent a ballot by itself at %.3f s", e.At)
		case e.What == "mixing":
			lacking := func(q int) bool { return !slices.Contains(d.deposited, q) }
			t.hold(ruleRelay, slices.Equal(e.Run, d.invitation.Run) && !slices.ContainsFunc(d.invitation.Referenda, lacking), v,
				"they sent their vector to run %x before their deposit", e.Run)
			d.mixed = true
		case e.What == "voided" && e.Detail == "blame":
			t.hold(ruleRelay, d.mixed && !d.moved, v, "they opened their keys of run %x on another connection than their deposit's", e.Run)
		}
	}
	t.hold(ruleWithheld, !slices.ContainsFunc(v.Events, event.withheld), v, "their ballot was withheld, though no server lies")
}

// checkDeposit checks that a deposit goes to the one relay that the run's id
// picks for all its members, between the invitation and the vector.
func (t *town) checkDeposit(v *visit, d *device, e event) {
	b := ballot(e.Ballot)
	run, relays := b.run(), t.m.offices[t.office].relays
	due := relays[binary.BigEndian.Uint64(run[24:])%uint64(len(relays))]
	t.hold(ruleRelay, slices.Equal(run[:], d.invitation.Run) && !d.mixed, v, "they deposited at %.3f s, and not between the invitation to run %x and their vector", e.At, run)
	t.hold(ruleRelay, e.Server == due, v, "they deposited at %v, and %v is the first relay of run %x", e.Server, due, run)
	at, dialled := d.dialled[e.Server]
	t.hold(ruleRelay, dialled && at >= d.invitation.At-earlyDialLasts-t.slack, v, "their deposit at %.3f s went on no fresh connection", e.At)
	d.deposited = append(d.deposited, b.referendum())
}
