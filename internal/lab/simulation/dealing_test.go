package simulation_test

import (
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	holding "referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/node/municipal/keyring"
	"referendum/record"
	"referendum/sig"
	"referendum/wire"
)

// adoptionOf returns the entry for a key set of M's, with every holder's confirmation.
func adoptionOf(f *federationtest.Federation, body []byte) []byte {
	deal := must.Get(record.ParseKeySet(f.Manifest, leaf, body, nil)).Deal()
	var confirmations []federation.Statement
	for _, holder := range f.Manifest.Holders(leaf) {
		confirmations = append(confirmations, f.Majority(holder, record.PurposeConfirmation, record.Confirmation(f.Manifest, deal, true)))
	}
	return keyring.AdoptionEntry(body, confirmations)
}

func TestAnyTwoHoldersGiveTheKeysAndTheThirdConfirmsLater(t *testing.T) {
	t.Parallel()
	for i, late := range heldHolders {
		s, deaf := newHeldVote(t), []int{late, heldHolders[(i+1)%len(heldHolders)]}
		s.WrapNode = func(id federation.ReplicaID, _ host.Host, node simulation.Node) simulation.Node {
			return deafHolder{node, func() bool { return slices.Contains(deaf, id.Office) }}
		}
		status := func() (dealer string, unconfirmed []string) {
			m := s.Offices[leaf][1]
			m.Turn(func() { simulation.NodeOn(m).Status() })
			s.Pass(time.Second)
			keys := simulation.NodeOn(m).Status().Keys
			return keys.Dealer, append(keys.Unconfirmed, keys.Refused...)
		}
		if s.Pass(time.Second); s.Keys(leaf) != nil {
			t.Fatal("one holder's word was enough")
		}
		deaf = deaf[:1]
		s.Pass(time.Second)
		if dealer, unconfirmed := status(); dealer == "" || !slices.Equal(unconfirmed, []string{s.Manifest.Offices[late].ID}) {
			t.Errorf("with office %d out of reach, %q has dealt and %v have not confirmed", late, dealer, unconfirmed)
		}
		deaf = nil
		s.Pass(time.Second)
		if _, unconfirmed := status(); unconfirmed != nil {
			t.Errorf("%v have still not confirmed", unconfirmed)
		}
		expectSaved(t, s, s.Voters)
	}
}

// withFalseSeeds returns a deal whose locks the two other holders cannot open.
func withFalseSeeds(deal []byte) []byte {
	deal = slices.Clone(deal)
	clear(deal[len(deal)-2*(32+sig.LockOverhead):])
	return deal
}

// A lyingDealer locks false seeds for the other holders, confirms none of their deals, and gives no share.
type lyingDealer struct {
	host.Host
	signer *federation.Signer
}

func (d lyingDealer) Send(to federation.ReplicaID, kind host.Kind, body []byte) {
	switch m := topicOf(world.Event{Message: kind, Body: body}); {
	case kind != host.KindFromHolder:
	case m.Topic == holding.Deal:
		m.Body = d.signer.Statement(record.PurposeDeal, withFalseSeeds(federation.ReadStatement(wire.NewReader(m.Body)).Body)).Append(nil)
		body = m.Encode()
	case m.Topic != holding.Record:
		return
	}
	d.Host.Send(to, kind, body)
}

func TestBallotsAreCountedThoughTheDealerLies(t *testing.T) {
	t.Parallel()
	outlastLyingDealers(t, 24, func() *simulation.Simulation { return newHeldVote(t) })
}

func TestLodgedBallotsAreCountedThoughTheDealerLies(t *testing.T) {
	t.Parallel()
	outlastLyingDealers(t, poolVoters, func() *simulation.Simulation { return newPoolVote(t) })
}

// outlastLyingDealers has each holder lie in turn. For a second the liar's deal is the only one, and nobody runs check.
func outlastLyingDealers(t *testing.T, ballots int, setUp func() *simulation.Simulation) {
	for _, dealer := range heldHolders {
		s := setUp()
		s.WrapHost = func(id federation.ReplicaID, h host.Host) host.Host {
			if id.Office == dealer {
				return lyingDealer{h, s.Federation.Signer(id.Office, id.Replica)}
			}
			return h
		}
		s.Drop = func(e world.Event) bool {
			return s.Now() < time.Second && e.Message == host.KindFromHolder && e.Machine.Office != dealer && topicOf(e).Topic == holding.Deal
		}
		s.Pass(5 * time.Second)
		killOffice(s, dealer)
		if passUntil(s, heldCloses+15*time.Second); s.Seal(leaf, 0) == nil {
			t.Fatalf("%s: %d voters have receipts, and the office cannot seal", lieWorks, saved(s))
		}
		expectSeal(t, s, 0, ballots, 0)
	}
}

// A follower offers a false deal before the leader has any, with and without a list of confirmations.
func TestOneReplicaCannotAdoptAnUnconfirmedDeal(t *testing.T) {
	t.Parallel()
	s := newHeldVote(t)
	f, follower, dealer := newForger(s), s.Offices[leaf][1], heldHolders[0]
	deal := s.Federation.Majority(dealer, record.PurposeDeal, withFalseSeeds(record.Deal(s.Manifest, leaf, dealer, s.Federation.Secrets[dealer][0])))
	body := record.KeySetBody(s.Manifest, leaf, deal, s.Federation.Secrets[leaf][0])
	yes, no := record.Confirmation(s.Manifest, deal, true), record.Confirmation(s.Manifest, deal, false)
	entries := [][]byte{append([]byte{keyring.KeysMark}, body...), keyring.AdoptionEntry(body, nil)}
	for _, word := range []federation.Statement{
		s.Federation.Majority(dealer, record.PurposeConfirmation, yes),
		s.Federation.Majority(leaf, record.PurposeConfirmation, yes),
		s.Federation.Majority(heldHolders[1], record.PurposeConfirmation, no),
		s.Federation.Signer(heldHolders[1], 0).Statement(record.PurposeConfirmation, yes),
	} {
		entries = append(entries, keyring.AdoptionEntry(body, []federation.Statement{word}))
	}
	s.RunUntil(time.Second, func() bool { return simulation.NodeOn(follower) != nil })
	follower.Turn(func() {
		for _, entry := range entries {
			f.hosts[follower.ID].Send(s.Offices[leaf][0].ID, host.KindOffer, entry)
		}
	})
	if s.Pass(5 * time.Second); slices.Equal(s.Keys(leaf).Body(), body) {
		t.Fatal(lieWorks, "and only the dealer can decrypt")
	}
	expectSaved(t, s, s.Voters)
}
