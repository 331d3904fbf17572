package ballotbox

import (
	"testing"

	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/lodging"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/sig"
)

// lostEntry returns the entry of a batch of the first voters in lane 0, which so many replicas have signed.
func lostEntry(size, signers int) []byte {
	return lostEntryOf(new(firstDevices()[0])[:size], nil, signers)
}

func lostEntryOf(members []Lodgement, replacements map[sig.PublicKey]federation.Replacement, signers int) []byte {
	f, lane := poolTown(), poolKeys().Lane(0)
	var lodgements []lodging.Lodgement
	for _, g := range members {
		lodgements = append(lodgements, g.Lodgement)
	}
	batch, _ := lodging.NewBatch(0, lodgements)
	signed := f.Majority(0, record.PurposeCut, record.CutBody(lane, batch))
	return LostBatchEntry(record.ShowCut(poolKeys(), record.NewCut(lane, batch, f.Rolls[0], replacements, signed.Signatures[:signers])))
}

func (l *log) acceptLoss() {
	e := replica.Entry{Index: uint64(len(l.entries) + 1), Term: l.term, AcceptsLoss: true}
	effect := l.Judge(e)
	l.Apply(e, effect)
	l.entries, l.effects = append(l.entries, e), append(l.effects, effect)
}

func TestALeaderCanGiveUpNoBatchButOneOfAnAcceptedLoss(t *testing.T) {
	const kept = poolBatch - 1
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, kept)
	l.add(lostEntry(poolBatch, 2))
	l.expectPool(0, Pool{Saved: kept})

	l.acceptLoss()
	l.add(lostEntry(poolBatch, 1))
	l.add(lostEntry(kept, 2)) // which a close will cut again
	l.expectPool(0, Pool{Saved: kept})

	l.lodge(1, 0, 1)
	l.add(lostEntry(poolBatch, 2))
	l.expectPool(0, Pool{Saved: kept})
}

func TestThoseBehindALostBatchAreHeldUntilAFloorStandsAgain(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, poolBatch+3)
	l.acceptLoss()
	l.add(lostEntry(poolBatch, 2))
	l.add(lostEntry(poolBatch, 2))
	l.lodge(0, poolBatch+3, poolBatch+poolFloor-1)
	l.expectPool(0, Pool{Held: poolFloor - 1, Saved: poolBatch})
	for _, voter := range []int{poolBatch, poolBatch + 3} {
		if said, _ := l.standing(voter, 0); !said.Held() || l.Held(voter) != 1 || l.Spent(voter) != 0 {
			t.Errorf("voter %d is told %+v", voter, said)
		}
	}
	if l.issues(poolRun(poolRoll - poolFloor)) {
		t.Error("a run takes the voters whom the held ones need")
	}
	l.lodge(0, poolBatch+poolFloor-1, poolBatch+poolFloor)
	l.expectPool(0, Pool{Saved: poolBatch + poolFloor})
	if said, _ := l.standing(poolBatch, 0); said.Position != poolBatch || l.Held(poolBatch) != 0 || l.BelowFloor().Has(0) {
		t.Errorf("the first behind the batch is told %+v", said)
	}
}

// The cut that the close has made was signed too, and has all the members of the lost batch.
func TestACutThatIsTakenBackDoesNotPassForALostBatch(t *testing.T) {
	l := newLogOf(t, newPoolBox)
	l.lodge(0, 0, poolBatch+3)
	l.acceptLoss()
	l.closeLane(0)
	l.add(lostEntry(poolBatch, 2))
	l.add(lostEntry(poolBatch+3, 2))
	if l.expectPool(0, Pool{Held: 3, Saved: poolBatch}); len(l.Cuts(0, 2)) != 1 || l.Listed(poolBatch) != 1 {
		t.Errorf("it has %d cuts, and lists the first behind the batch in %b", len(l.Cuts(0, 2)), l.Listed(poolBatch))
	}
}

// An audit sees no ballot of such a voter, and so counts her card. The box must do the same.
func TestAMemberOfABatchThatIsGivenUpCanVoteOnlyOnPaper(t *testing.T) {
	l, desk := newLogOf(t, newPoolBox), recordtest.NewDesk(poolTown(), 0, 0)
	l.lodge(0, 0, poolBatch-1)
	l.acceptLoss()
	l.add(lostEntry(poolBatch, 2))
	l.add(LodgeEntry([]Lodgement{lodgementOf(0, 0, 0, 1), lodgementOf(0, poolBatch-1, 0, 1)}))
	l.expectPool(0, Pool{})
	l.add(OrderEntry(desk.Delegation()))
	l.add(OrderEntry(desk.Registration(0)))
	if _, isTold := l.standing(1, 0); isTold || !l.PaperIn(0).Has(0) {
		t.Errorf("one still has a standing, or the other has paper only in %b", l.PaperIn(0))
	}
}

// Recorders would refuse the batch of such a letter, and the town could never seal.
func TestNoLetterOfTheReserveStandsForOneThatIsGivenUp(t *testing.T) {
	const spare = poolRoll
	f, desk := poolTown(), recordtest.NewDesk(poolTown(), 0, 0)
	expectForfeited := func(t *testing.T, l *log) {
		t.Helper()
		l.add(LodgeEntry([]Lodgement{lodgementOf(0, spare, 0, 0), lodgementOf(0, spare, 1, 0)}))
		l.expectPool(0, Pool{})
		l.expectPool(1, Pool{Held: 1})
		l.add(OrderEntry(desk.Delegation()))
		if l.add(OrderEntry(desk.RegistrationFor([]int{0}, spare))); !l.PaperIn(spare).Has(0) {
			t.Error("its resident cannot vote on paper either")
		}
	}
	t.Run("a letter is replaced before the batch is logged", func(t *testing.T) {
		l := newLogOf(t, newPoolBox)
		l.acceptLoss()
		l.add(OrderEntry(desk.Replacement(0, spare)))
		l.add(lostEntry(poolBatch, 2))
		expectForfeited(t, l)
	})
	t.Run("a mover is admitted again afterwards", func(t *testing.T) {
		l, departure := newLogOf(t, newPoolBox), &record.Departure{From: 1, To: 0, Credential: f.Rolls[1].Key(0)}
		members := append([]Lodgement{lodgementOf(0, spare+1, 0, 0)}, new(firstDevices()[0])[:poolBatch-1]...)
		firstLetter := map[sig.PublicKey]federation.Replacement{f.Rolls[0].Key(spare + 1): desk.Admission(spare+1, departure).Replacement()}
		l.acceptLoss()
		l.add(lostEntryOf(members, firstLetter, 2))
		l.add(OrderEntry(desk.Admission(spare, departure)))
		expectForfeited(t, l)
	})
}

// An audit has a registration take the card of everybody who is in no batch, and no holder gives its share if the log then differs.
func TestARefusedCardIsTakenOnceItsLodgementWillBeInNoBatch(t *testing.T) {
	const other = poolRoll - 1
	desk := recordtest.NewDesk(poolTown(), 0, 0)
	for _, c := range []struct {
		name        string
		kept, later int
		paper       int
		pool        Pool
	}{
		{name: "it is given up", kept: poolBatch - 1, paper: 2},
		{name: "it is held until the close", kept: poolBatch + 3, paper: 2, pool: Pool{Held: 2, Saved: poolBatch}},
		{name: "it is saved again", kept: poolBatch + 3, later: poolFloor, paper: 1, pool: Pool{Saved: poolBatch + 3 + poolFloor}},
	} {
		t.Run(c.name, func(t *testing.T) {
			l, voter := newLogOf(t, newPoolBox), c.kept-1
			l.lodge(0, 0, c.kept)
			l.add(OrderEntry(desk.Delegation()))
			l.add(OrderEntry(desk.RegistrationFor([]int{0}, voter, other)))
			l.acceptLoss()
			l.add(lostEntry(poolBatch, 2))
			if l.paper(voter, 0) {
				t.Error("an order cancels a card that an audit may have taken")
			}
			l.lodge(0, c.kept, c.kept+c.later)
			l.closeLane(0)
			l.expectPool(0, c.pool)
			registered, _ := l.RegisteredForPaper(0)
			if isTaken := c.paper == 2; int(registered) != c.paper || l.EntitledIn(voter).Has(0) == isTaken || l.Listed(voter) != 0 {
				t.Errorf("%d are registered, and the voter is entitled in %b and listed in %b", registered, l.EntitledIn(voter), l.Listed(voter))
			}
		})
	}
}
