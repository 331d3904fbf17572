package ballotbox

import (
	"slices"
	"sync"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record/recordtest"
	"referendum/shuffle/shuffletest"
)

// The lanes of citizens abroad and of foreign residents.
const onlyFederal, onlyLocal federation.Lanes = 1, 2

var classedTown = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.WithClasses(30, 3, 2, 40)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	return federationtest.New(spec)
})

func newClassedBox() *Box { return boxOf(classedTown(), recordtest.KeySet(classedTown(), 0)) }

// The leader, the relay and the voter all pretend that the office has no classes.
func TestNoReplicaIssuesARunWithAMemberOutsideItsLanes(t *testing.T) {
	t.Parallel()
	f, lying := classedTown(), *classedTown()
	m, honest := *f.Manifest, f.Manifest.Offices[0]
	lying.Manifest, m.Offices = &m, slices.Clone(m.Offices)
	m.Offices[0] = federation.Office{
		Replicas: honest.Replicas, Referenda: honest.Referenda, Relays: honest.Relays, Holders: honest.Holders, Parent: honest.Parent,
		Electorate: honest.Electorate, Reserve: honest.Reserve, RollRoot: honest.RollRoot, Gateway: honest.Gateway, Exchange: honest.Exchange,
	}
	voters := slices.Concat(f.WithLanes(0, onlyLocal)[:1], f.WithLanes(0, both)[:25])
	l := newLogOf(t, func() *Box { return newClassedBox().WithFullPools() })
	for seed, wants := range []federation.Lanes{both, onlyLocal} {
		b := shuffletest.NewBatch(shuffletest.Config{Federation: &lying, Voters: voters, Term: 1, Seed: uint64(seed)})
		b.Seats[0].Wants = wants
		if issued := l.issues(mixed(b)); issued != (wants == onlyLocal) {
			t.Fatalf("a foreign resident is in the lanes %b, and the run is issued: %v", wants, issued)
		}
	}
	if l.Tokens(0) != 25 || l.Tokens(1) != 26 {
		t.Errorf("the lanes have %d and %d tokens", l.Tokens(0), l.Tokens(1))
	}
}

func TestNoReplicaTakesALodgementOutsideItsVotersLanes(t *testing.T) {
	t.Parallel()
	f, l := classedTown(), newLogOf(t, newClassedBox)
	pools := []*recordtest.Pool{recordtest.NewPool(f, 0, 0), recordtest.NewPool(f, 0, 1)}
	lodge := func(voter int) federation.Lanes {
		for lane, pool := range pools {
			l.add(LodgeEntry([]Lodgement{{lane, pool.Lodgements(voter, 1)[0]}}))
		}
		return l.Held(voter)
	}
	replace := func(lost, spare int) bool {
		l.add(OrderEntry(recordtest.NewDesk(f, 0, 0).Replacement(lost, spare)))
		return l.Cancellation(lost) != nil
	}
	all := []federation.Lanes{onlyFederal, onlyLocal, both}
	for i, lanes := range all {
		own, others := f.WithLanes(0, lanes), f.WithLanes(0, all[(i+1)%len(all)])
		if got := lodge(own[0]); got != lanes {
			t.Errorf("a voter of the lanes %b has lodged in %b", lanes, got)
		}
		if foreign := others[len(others)-2]; replace(own[1], foreign) || lodge(foreign) != 0 {
			t.Errorf("a letter of the lanes %b was replaced by one of others", lanes)
		}
		if spare := own[len(own)-1]; !replace(own[1], spare) || lodge(spare) != lanes || lodge(own[1]) != 0 {
			t.Errorf("a replacement has not taken over just the lanes %b", lanes)
		}
	}
}

// A village's own question may never reach the floor that its voters' federal ballots have passed.
func TestABallotThatIsHeldYieldsToPaperBesideOneThatIsSaved(t *testing.T) {
	t.Parallel()
	f, l := classedTown(), newLogOf(t, newClassedBox)
	voter := f.WithLanes(0, both)[0]
	for lane, voters := range []int{federation.MinFloor, 1} {
		for _, g := range recordtest.NewPool(f, 0, lane).Lodgements(voter, voters) {
			l.add(LodgeEntry([]Lodgement{{lane, g}}))
		}
	}
	desk := recordtest.NewDesk(f, 0, 0)
	l.add(OrderEntry(desk.Delegation()))
	l.add(OrderEntry(desk.Registration(voter)))
	federal, _ := l.RegisteredForPaper(0)
	local, _ := l.RegisteredForPaper(1)
	if l.Spent(voter) != onlyFederal || l.Held(voter) != 0 || federal != 0 || local != 1 {
		t.Errorf("the voter has spent %b and holds %b, and the lanes have %d and %d on paper", l.Spent(voter), l.Held(voter), federal, local)
	}
}
