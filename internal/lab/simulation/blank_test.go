package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/voter"
)

// unblanked is a visit whose deposits have envelopes only where the voter chose.
type unblanked struct {
	simulation.Session
	choices voter.Choices
}

func (u unblanked) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return editDeposits(u.Session.Connected(now, link), u.dropBlanks)
}

func (u unblanked) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return editDeposits(u.Session.Frame(now, link, frame), u.dropBlanks)
}

func (u unblanked) dropBlanks(d *protocol.Deposit) {
	d.Envelopes = slices.DeleteFunc(d.Envelopes, func(p protocol.Parcel) bool {
		_, chosen := u.choices[int(p.ID)]
		return !chosen
	})
}

// Only one member chooses in the second referendum, so the sealed log shows its choice
// to whoever can tell which member that is.
func TestARelayCannotSeeWhoChoseInAReferendum(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		blanks         bool
		floor, ballots int
	}{
		{true, federation.MinFloor, 1},
		{false, noFloor, 1},
		{false, federation.MinFloor, 0}, // the other lane's crowd does not count
	} {
		s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, 24, 0, 1, time.Minute, time.Minute)})
		s.Manifest.Mixing.Floor = c.floor
		voters := addHonest(s, 24, time.Second, 2*time.Second)
		for _, v := range voters[1:] {
			delete(v.Choices, 1)
		}
		if !c.blanks {
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				return unblanked{session, v.Choices}
			}
		}
		seen := make([][]string, len(voters)) // the kind and size of each frame, by address
		s.Tap(func(e world.Event) {
			kind, _ := protocol.Split(e.Body)
			if (e.Kind == world.FrameIn || e.Kind == world.FrameOut) && e.Leg == protocol.Relayed && kind != protocol.KindWaiting {
				seen[e.Address] = append(seen[e.Address], fmt.Sprint(kind, len(e.Body)))
			}
		})
		s.Run(70 * time.Second)
		if ballots, choice := published(s, 1); ballots != c.ballots || ballots > 0 && choice != voters[0].Choices[1] {
			t.Errorf("%+v: the sealed log has %d ballots", c, ballots)
		}
		for i, frames := range seen[1:] {
			if slices.Equal(frames, seen[0]) != c.blanks {
				t.Errorf("with blanks: %v; the chooser's frames are %q, and voter %d's %q", c.blanks, seen[0], i+1, frames)
			}
		}
	}
}

// A probe is a batch of 24, of whom only some chose in the second referendum. Once
// the bundle is answered, its relay sends each envelope of that referendum again, alone.
// If all of those are answered, it hands out their replies.
type probe struct {
	*simulation.Simulation
	labels   map[ohttp.Label]bool // of the second referendum
	bundle   [][]byte
	replies  protocol.Dispatch
	answered int
	before   func(answerer federation.ReplicaID) // the first lone envelope
}

const probeMembers = 24

func newProbe(t *testing.T, choosers int, before func(answerer federation.ReplicaID)) *probe {
	s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, probeMembers, 0, 1, time.Minute, time.Minute)})
	p := &probe{Simulation: s, labels: map[ohttp.Label]bool{}, before: before}
	for _, v := range addHonest(s, probeMembers, time.Second, 2*time.Second)[choosers:] {
		delete(v.Choices, 1)
	}
	s.Tap(func(e world.Event) {
		if kind, body := protocol.Split(e.Body); e.Kind == world.FrameIn && kind == protocol.KindDeposit {
			p.labels[ohttp.LabelOf(must.Get(protocol.ParseDeposit(body)).Envelopes[1].Body)] = true
		} else if e.Kind == world.Received && e.Message == host.KindToOffice && p.bundle == nil {
			if d := must.Get(protocol.ParseDispatch(slices.Clone(e.Body))); d.Topic == protocol.TopicBundle {
				p.bundle = d.Items
			}
		}
	})
	s.WrapNode = func(_ federation.ReplicaID, h host.Host, node simulation.Node) simulation.Node {
		return peerFilter{node, func(from federation.ReplicaID, d protocol.Dispatch) bool {
			switch {
			case d.Topic != protocol.TopicReplies || p.answered == probeMembers:
				return true
			case d.Bundle < uint64(len(p.replies.Items)): // the real code numbers its bundles at random
				p.replies.Items[d.Bundle] = d.Items[0]
				if p.answered++; p.answered == probeMembers {
					node.Peer(from, host.KindToRelay, p.replies.Encode())
				}
			case p.replies.Items == nil:
				p.replies = d
				p.sendAlone(h, from)
			}
			return false
		}}
	}
	return p
}

func (p *probe) sendAlone(h host.Host, to federation.ReplicaID) {
	p.After(0, func() { p.before(to) })
	for i, envelope := range p.bundle {
		if p.labels[ohttp.LabelOf(envelope)] {
			alone := protocol.Dispatch{Topic: protocol.TopicBundle, Run: p.replies.Run, Bundle: uint64(i), Items: [][]byte{envelope}}
			h.Send(to, host.KindToOffice, alone.Encode())
		}
	}
}

// Were a saved ballot answered and a blank refused, only the chooser would stay with the relay.
func TestARelayCannotFindAChooserBySendingEachEnvelopeAlone(t *testing.T) {
	t.Parallel()
	for choosers, want := range map[int]int{1: probeMembers, federation.MinFloor / 2: 0} {
		p, left := newProbe(t, choosers, func(federation.ReplicaID) {}), map[*simulation.Voter]bool{}
		for _, v := range p.Voters {
			v.Watch = func(v *simulation.Voter, progress voter.Progress) {
				if progress.Stage == voter.Retrying && p.answered == probeMembers {
					left[v] = true
				}
			}
		}
		if expectSaved(t, p.Simulation, p.Voters); p.answered != probeMembers || len(left) != want {
			t.Errorf("with %d choosers, %d envelopes were answered and %d voters left the relay", choosers, p.answered, len(left))
		}
	}
}

// The replica is left without a majority, so that whatever it answers has not waited for the log.
func TestALoneBlankWaitsForTheLogIfALoneBallotDoes(t *testing.T) {
	t.Parallel()
	for choosers, want := range map[int]int{1: probeMembers, federation.MinFloor / 2: 0} {
		var p *probe
		p = newProbe(t, choosers, func(answerer federation.ReplicaID) {
			for _, m := range p.Offices[leaf] {
				if m.ID != answerer {
					m.Pause()
				}
			}
		})
		p.RunUntil(time.Minute, func() bool { return p.replies.Items != nil })
		if p.Run(time.Second); p.replies.Items == nil || p.answered != want {
			t.Errorf("with %d choosers, %d lone envelopes were answered, want %d", choosers, p.answered, want)
		}
	}
}
