package simulation_test

import (
	"bytes"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/boards"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/wire"
)

// The town is down when the official is replaced, so a list of the old key's documents would lack its order.
func TestEveryKindOfDocumentIsStampedInTime(t *testing.T) {
	t.Parallel()
	spec := newSpec(1, 3, 60, []int{60, 60}, 2, hours{0, 20 * time.Second})
	spec.Referenda[0].PaperCloses = federationtest.Opens.Add(3 * time.Minute)
	r := newReshuffle(t, spec)
	f, m, lost := r.Federation, r.Manifest, r.Federation.Office("N2")
	killOffice(r.Simulation, lost)
	r.Pass(2 * time.Minute)
	must.Do(r.ask(leaf, ordering(recordtest.NewDesk(f, leaf, 0).Delegation())))
	r.Pass(2 * time.Minute)
	must.Do(r.ask(r.province, r.declaring(recordtest.Failed(f, 0, lost, "Flooded").Declaration)))
	passedBy := recordtest.Returned(f, recordtest.Via(recordtest.PaperCount(f, "N2", 30, 0, 0), m.Top))
	must.Do(r.ask(m.Top, func(n simulation.Node) (bool, error) { return n.File(passedBy) }))
	killOffice(r.Simulation, leaf)
	must.Do(r.ask(r.province, succeedTo(r.board)))
	each(r.Offices[leaf], (*world.Machine).Start)
	r.Pass(time.Minute)

	slot, _ := m.Offices[r.province].Slot(lost)
	_, filings, err := r.Running(m.Top)[0].PaperTotal(0)
	must.Do(err)
	for taker, d := range map[int]*record.Document{
		leaf:       &must.Get(r.Running(leaf)[0].LateOrders(0))[0].Document,
		r.province: &must.Get(r.Running(r.province)[0].Fillings(0))[slot].Declaration.Document,
		m.Top:      must.Get(record.OpenFiling(m, filings[0].Text)).Document(),
	} {
		if d.CheckSeated(m, r.board) == nil {
			t.Fatalf("the document of %s is not by the replaced official", m.Offices[taker].ID)
		}
		if err := d.CheckSignedInTime(m, taker, r.board); err != nil {
			t.Errorf("the document of %s: %v", m.Offices[taker].ID, err)
		}
	}
}

// A lying office asks its keepers directly. The top office asks too, since it may take the returns of P1's towns.
func TestNoKeeperStampsADocumentAsOlderThanAReplacementThatItKnows(t *testing.T) {
	t.Parallel()
	const kindStampRequest, kindStamp = 8, 9
	r := newReshuffle(t, newSpec(1, 3, 60, []int{60, 60}, 2, hours{0, time.Hour}))
	r.replace()
	stamps := map[record.StampBatch]int{}
	r.Drop = func(e world.Event) bool {
		if signed, isStamp := bytes.CutPrefix(e.Body, []byte{boards.EntryMark, kindStamp}); isStamp {
			stamps[must.Get(record.ParseStampBatch(federation.ReadStatement(wire.NewReader(signed)).Body))]++
		}
		return false
	}
	for _, taker := range []int{leaf, r.Manifest.Top} {
		keepers := r.Manifest.KeeperReplicas(taker)
		for stated, want := range []int{0, len(keepers)} {
			batch := record.StampBatch{Taker: taker, Signers: r.province, Replacements: stated, Size: 1}
			for _, id := range keepers {
				keeper := r.Offices[id.Office][id.Replica]
				keeper.Turn(func() {
					simulation.NodeOn(keeper).Peer(federation.ReplicaID{Office: taker}, host.KindBoards, append([]byte{boards.EntryMark, kindStampRequest}, batch.Encode()...))
				})
			}
			if r.Pass(time.Second); stamps[batch] != want {
				t.Errorf("%d of %d keepers have signed %+v", stamps[batch], len(keepers), batch)
			}
		}
	}
}

// Otherwise one leader could make the audit of an honest office fail, as soon as a signer is replaced.
func TestNoLeaderLogsAnOrderWithoutAFittingStamp(t *testing.T) {
	t.Parallel()
	const none = -1
	for _, stated := range []int{none, 1, 0} {
		s := newTown(t, 1, 60, time.Hour)
		order := recordtest.NewDesk(s.Federation, leaf, 0).Cancellation(0, record.Cancellation{Cause: record.Died})
		forged := *order
		if stated != none {
			recordtest.Stamp(s.Federation, &forged.Document, leaf, s.Manifest.Offices[leaf].Parent, stated)
		}
		lyingLeader(s).onEntry(func(_ int, entry []byte) []byte {
			if bytes.Contains(entry, order.Encode()) {
				return ballotbox.OrderEntry(&forged)
			}
			return entry
		})
		s.Pass(3 * time.Second)
		leader := s.Offices[leaf][0]
		leader.Turn(func() { must.Get(simulation.NodeOn(leader).Order(order)) })
		s.Pass(2 * time.Second)
		leader.Kill()
		s.Pass(time.Minute)
		if _, err := s.Running(leaf)[0].Cancellation(order.Cancel.Credential); (err == nil) != (stated == 0) {
			t.Errorf("an order whose stamp states %d replacements gives %v", stated, err)
		}
	}
}

func TestATownPollsItsKeepersUnderAManifestWithoutStamps(t *testing.T) {
	t.Parallel()
	const kindLogged = 2
	spec := newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour})
	spec.Version = federation.LodgingVersion
	r := newReshuffle(t, spec)
	r.Drop = func(e world.Event) bool {
		return e.Peer.Office == leaf && bytes.HasPrefix(e.Body, []byte{boards.EntryMark, kindLogged})
	}
	must.Do(r.ask(r.province, succeedTo(r.board)))
	order := recordtest.NewDesk(r.Federation, leaf, 0).Delegation()
	r.takesOnlyAnew("an order", leaf, &order.Document, ordering(order))
}

// An idle leader calls its keepers only every 30 s. An order must not wait until that call shows that its line is down.
func TestAnOrderUnseatsALeaderThatReachesNoKeeper(t *testing.T) {
	t.Parallel()
	for _, version := range []int{federation.LodgingVersion, federation.LineageVersion} {
		spec := newSpec(1, 3, 40, []int{3, 3}, 1, hours{0, time.Hour})
		spec.Version = version
		r := newReshuffle(t, spec)
		leader, began := r.Leader(leaf), r.Now()
		for _, id := range r.Manifest.KeeperReplicas(leaf) {
			r.Cut(leader, r.Offices[id.Office][id.Replica])
		}
		err := r.ask(leaf, ordering(recordtest.NewDesk(r.Federation, leaf, 0).Delegation()))
		if took := r.Now() - began; err != nil || took > 6*time.Second {
			t.Errorf("under manifest %d the order gives %v after %v", version, err, took)
		}
	}
}
