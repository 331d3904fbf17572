package ballotbox

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// town has two referenda and the lowest floor. Their ballots differ in size.
var town = sync.OnceValue(func() *federationtest.Federation { return townUnder(federation.LodgingVersion) })

func townUnder(version int) *federationtest.Federation {
	spec := federationtest.Flat(60, 40)
	spec.Version, spec.Mixing = version, federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "park", Options: []string{"yes", "no", "a", "b", "c", "d", "e", "f"}}}
	return federationtest.New(spec)
}

const both federation.Lanes = 3

var memo = sig.NewMemo(1 << 14)

var keys = sync.OnceValue(func() *record.KeySet { return recordtest.KeySet(town(), 0) })

func newBox() *Box { return boxOf(town(), keys()).WithFullPools() }

// WithFullPools has a new box's pools pass for full and mixed, so that it issues runs. Its logs hold no lodgement.
func (b *Box) WithFullPools() *Box {
	for lane := range b.pools {
		b.pools[lane].saved, b.pools[lane].mixed = b.manifest.Mixing.Floor, b.manifest.Mixing.Floor
	}
	return b
}

func boxOf(f *federationtest.Federation, keys *record.KeySet) *Box {
	b := New(f.Manifest, 0, f.Rolls[0], f.Secrets[0][0].Gateway)
	b.UseKeys(keys)
	return b
}

// A log feeds entries to a box. At the end of its test it checks that a replica that
// examines them all ahead, and one that restarts from the effects, reach the same state.
type log struct {
	*Box
	t       *testing.T
	term    uint64
	entries []replica.Entry
	effects [][]byte
}

func newLog(t *testing.T) *log { return newLogOf(t, newBox) }

func newLogOf(t *testing.T, newBox func() *Box) *log {
	l := &log{Box: newBox(), t: t, term: 1}
	t.Cleanup(func() {
		ahead, restarted := newBox(), newBox()
		for i, e := range l.entries {
			finding, checks := ahead.Examine(e)
			for _, check := range checks {
				check()
			}
			l.entries[i].Finding = finding
		}
		for i, e := range l.entries {
			effect := ahead.Judge(e)
			if ahead.Apply(e, effect); !bytes.Equal(effect, l.effects[i]) {
				t.Fatalf("entry %d has another effect when examined ahead", e.Index)
			}
			restarted.Apply(replica.Entry{Index: e.Index, Term: e.Term, Stored: inMemory(e.Data)}, effect)
		}
		expectSameState(t, restarted, l.Box)
	})
	return l
}

// expectSameState compares a box that has replayed its effects with the one that has made them.
func expectSameState(t *testing.T, restarted, live *Box) {
	t.Helper()
	for id := range live.runs {
		if !bytes.Equal(restarted.Receipt(id), live.Receipt(id)) {
			t.Fatal("a restart gives another receipt")
		}
	}
	if !slices.Equal(restarted.spent, live.spent) || !reflect.DeepEqual(restarted.runs, live.runs) || !reflect.DeepEqual(restarted.spentIn, live.spentIn) {
		t.Fatal("a restart gives another state")
	}
	sameLodger := func(g, h lodger) bool { return g.member(live.roll) == h.member(live.roll) }
	sameCut := func(c, d *Cut) bool {
		return c.Batch().Equal(d.Batch()) && reflect.DeepEqual(must.Get(c.Deposits()), must.Get(d.Deposits()))
	}
	samePool := func(p, q pool) bool {
		return p.saved == q.saved && p.mixed == q.mixed && slices.Equal(p.standings, q.standings) &&
			slices.EqualFunc(p.uncut, q.uncut, sameLodger) && slices.EqualFunc(p.cuts, q.cuts, sameCut)
	}
	sameDocket := func(d, e *Docket) bool {
		body := wholeOf(d).Body()
		return d.first == e.first && bytes.Equal(body, wholeOf(e).Body()) && restarted.Says(record.PurposeDocket, body)
	}
	if !slices.EqualFunc(restarted.pools, live.pools, samePool) || !maps.Equal(restarted.held, live.held) || !slices.EqualFunc(restarted.dockets.all, live.dockets.all, sameDocket) {
		t.Fatal("a restart gives other pools")
	}
}

// wholeOf takes nil for nil.
func wholeOf(d *Docket) *record.Docket {
	switch {
	case d == nil:
		return nil
	case d.InMemory() != nil:
		return d.InMemory()
	}
	return must.Get(d.Read())
}

func (l *log) add(data []byte) Event {
	e := replica.Entry{Index: uint64(len(l.entries) + 1), Term: l.term, Data: data}
	l.entries, l.effects = append(l.entries, e), append(l.effects, l.Judge(e))
	return l.Apply(e, l.effects[e.Index-1])
}

func (l *log) newTerm() {
	l.term++
	l.add(nil)
}

// A run is a batch of term 1 that its relay has mixed.
type run struct {
	*shuffletest.Batch
	shuffletest.End
	id shuffle.RunID
}

func newBatch(from, count int, referenda ...int) *shuffletest.Batch {
	return batchOf(town(), from, count, referenda...)
}

func batchOf(f *federationtest.Federation, from, count int, referenda ...int) *shuffletest.Batch {
	return shuffletest.NewBatch(shuffletest.Config{Federation: f, Voters: shuffletest.First(from + count)[from:], Lanes: referenda, Term: 1, Memo: memo})
}

func mixed(b *shuffletest.Batch) *run { return &run{b, must.Get(b.Play()), b.Invite().Run} }

func newRun(from, count int, referenda ...int) *run {
	return mixed(newBatch(from, count, referenda...))
}

func (r *run) issue() []byte { return newBox().IssueEntry(&r.Issue) }

// expect fails unless a run is at a stage, and its first voter has spent just some lanes.
func (l *log) expect(r *run, stage Stage, spent federation.Lanes) {
	l.t.Helper()
	if voter := r.Voters[0]; l.Run(r.id).Stage != stage || l.Spent(voter) != spent {
		l.t.Fatalf("stage %d and spent %b; want stage %d and spent %b", l.Run(r.id).Stage, l.Spent(voter), stage, spent)
	}
}

// expectSaved fails unless the box has the ballots of a run in some lanes, and its
// bundle has those and no more. Some places have none.
func (l *log) expectSaved(r *run, lanes federation.Lanes, except ...int) {
	l.t.Helper()
	var casts []record.Ballot
	for place, s := range r.Seats {
		for _, cast := range s.Ballots {
			want := lanes.Has(cast.Referendum) && !slices.Contains(except, place)
			own := shuffle.NewPolynomial([]shuffle.Tag{cast.Tag(town().Manifest, 0)})
			again := recordtest.Intake(keys().Key(cast.Referendum), l.lanes[cast.Referendum], cast)
			if saved := slices.Contains(l.lanes[cast.Referendum].Repeats(own, &again), cast.Covered()); saved != want {
				l.t.Fatalf("the ballot of place %d in referendum %d is saved: %v", place, cast.Referendum, saved)
			}
			if want {
				casts = append(casts, cast)
			}
		}
	}
	if got, want := l.Bundle(r.id), record.NewBundle(r.id, lanes, r.Members, casts...); !bytes.Equal(got.Body(), want.Body()) {
		l.t.Fatalf("the bundle has %d leaves in lanes %b, want %d in %b", len(got.Leaves), got.Lanes, len(want.Leaves), lanes)
	}
}

func TestOneEntrySpendsIssuesAndSaves(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	l.expect(r, Unknown, 0)
	for range 2 {
		l.add(r.issue())
		l.expect(r, Issued, both)
		l.expectSaved(r, both)
	}
	index, _ := l.Entry(r.id, Issued)
	if issued, void := l.Runs(); issued != 1 || void != 0 || l.Tokens(0) != 20 || l.Tokens(1) != 20 || !bytes.Equal(must.Get(Proof(l.entries[index-1].Data)), r.Transcript) {
		t.Fatalf("%d runs issued and %d void, with %d tokens, or the wrong transcript", issued, void, l.Tokens(0))
	}
}

func TestARunEndsOnceAndIsIssuedOnlyInItsOwnTerm(t *testing.T) {
	l, issued, voided, late := newLog(t), newRun(0, 20), newRun(20, 20), newRun(40, 20)
	// The same roster, in which a voter has given another answer.
	twin := newBatch(0, 20)
	twin.Seats[0].Cheat(shuffle.WrongVector)
	end, _ := twin.Play()
	evidence := end.Evidence
	if must.Get(shuffle.Blame(town().Manifest, evidence)).Run != issued.id {
		t.Fatal("the evidence is of another run")
	}

	l.add(issued.issue())
	for _, entry := range [][]byte{VoidEntry(issued.id), VerdictEntry(issued.id, evidence), issued.issue()} {
		if event := l.add(entry); event.Runs != nil {
			t.Fatal("a second entry counted")
		}
	}
	l.expect(issued, Issued, both)
	l.add(VoidEntry(voided.id))
	l.add(voided.issue())
	l.expect(voided, Void, 0)
	l.newTerm()
	l.expect(late, Void, 0)
	l.add(late.issue())
	l.expect(late, Void, 0)
}

func TestVoterIsInOneRunOfEachLane(t *testing.T) {
	l, first, again, otherLane := newLog(t), newRun(19, 20, 0), newRun(0, 20), newRun(19, 20, 1)
	l.add(first.issue())
	l.add(again.issue())
	l.expect(again, Void, 0)
	l.add(otherLane.issue())
	l.expect(otherLane, Issued, both)
	for lane, want := range []*run{first, otherLane} {
		if id, spent := l.SpentIn(19, lane); !spent || id != want.id {
			t.Errorf("lane %d was spent in run %v", lane, id)
		}
	}
	if _, spent := l.SpentIn(0, 0); spent {
		t.Error("a void run spent a lane")
	}
}

func TestLaneBelowTheFloorCostsNoEntitlement(t *testing.T) {
	l, b := newLog(t), newBatch(0, 20)
	b.Seats[19].Wants = 1
	r := mixed(b)
	l.add(r.issue())
	l.expect(r, Issued, 1)
	l.expectSaved(r, 1)
}

func TestFalseEntryVoidsItsRun(t *testing.T) {
	r, other := newRun(0, 20), newRun(0, 21)
	with := func(change func(*shuffle.Issue)) []byte {
		forged := r.Issue
		forged.Transcript, forged.Envelopes = slices.Clone(r.Transcript), [][]shuffle.Envelope{slices.Clone(r.Envelopes[0]), r.Envelopes[1]}
		change(&forged)
		return newBox().IssueEntry(&forged)
	}
	for name, entry := range map[string][]byte{
		"no transcript":            with(func(x *shuffle.Issue) { x.Transcript = nil }),
		"a damaged transcript":     with(func(x *shuffle.Issue) { x.Transcript[len(x.Transcript)-1] ^= 1 }),
		"another run's transcript": with(func(x *shuffle.Issue) { x.Transcript = other.Transcript }),
		"another run's whole":      append(head(kindIssue, r.id, 0), other.issue()[2+len(r.id):]...),
		"a swapped envelope":       with(func(x *shuffle.Issue) { x.Envelopes[0][0] = x.Envelopes[0][1] }),
		"an envelope less":         with(func(x *shuffle.Issue) { x.Envelopes[0] = x.Envelopes[0][1:] }),
		"a lane less":              with(func(x *shuffle.Issue) { x.Lanes, x.Envelopes = x.Lanes[:1], x.Envelopes[:1] }),
		"an entry that ends early": r.issue()[:len(r.issue())-1],
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			l.add(entry)
			l.expect(r, Void, 0)
			if _, public := l.Entry(r.id, Void); public {
				t.Fatal("the entry is published")
			}
		})
	}
}

// With a second set of keys, a majority could shift the count with every proof true.
func TestARunUnderOtherKeysIsVoid(t *testing.T) {
	b := newBatch(0, 20)
	b.KeySet[0] ^= 1
	l, r := newLog(t), mixed(b)
	l.add(r.issue())
	l.expect(r, Void, 0)
	keyless, e := New(town().Manifest, 0, town().Rolls[0], town().Secrets[0][0].Gateway), replica.Entry{Index: 1, Term: 1, Data: newRun(0, 20).issue()}
	if keyless.Apply(e, keyless.Judge(e)); keyless.Spent(0) != 0 {
		t.Fatal("a run counts before the keys")
	}
}

func TestLeaderCannotLeaveOutABallotWithAFalseCipher(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	entry := r.issue()
	entry[len(entry)-1] ^= 1
	l.add(entry)
	l.expectSaved(r, both)
}

// restake has a seat stake any token and envelope in place of its ballots'.
func restake(m *federation.Manifest, s *shuffletest.Seat, spoil func(record.Ballot) (sig.PublicKey, shuffle.Envelope)) {
	s.Prepare()
	for _, ballot := range s.Ballots {
		token, envelope := spoil(ballot)
		s.Stakes[ballot.Referendum] = shuffle.NewStake(m, shuffle.TagIn(m, 0, ballot.Referendum, token), rand.NewChaCha8(ballot.Token), memo)
		s.Stakes[ballot.Referendum].Enclose(envelope)
	}
}

func seal(m *federation.Manifest, c record.Ballot) shuffle.Envelope {
	return c.Envelope(m, 0, sig.NewSealer(rand.NewChaCha8(c.Token), m.Offices[0].Gateway))
}

// copying returns what a seat stakes that has another's ballots.
func copying(m *federation.Manifest, victim *shuffletest.Seat) func(record.Ballot) (sig.PublicKey, shuffle.Envelope) {
	return func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
		return victim.Ballots[c.Referendum].Token, seal(m, victim.Ballots[c.Referendum])
	}
}

// Each of the first places spoils its own ballots, in a way that the relay cannot see.
func TestBadEnvelopesCostOnlyTheirSendersBallots(t *testing.T) {
	b := newBatch(0, 25)
	b.Seats[8].Prepare()
	spoilers := []func(c record.Ballot) (sig.PublicKey, shuffle.Envelope){
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return c.Token, make(shuffle.Envelope, len(seal(town().Manifest, c)))
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return sig.PublicKey{1}, seal(town().Manifest, c)
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Encrypted = c.Encrypted[:32] + b.Seats[8].Ballots[c.Referendum].Encrypted[32:]
			return c.Token, seal(town().Manifest, c)
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Encrypted = string(keys().Key(c.Referendum).Encrypt(b.Seats[3].Secrets[c.Referendum], 200))
			return c.Token, seal(town().Manifest, c)
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Referendum ^= 1
			return c.Token, seal(town().Manifest, c)
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Encrypted = string(recordtest.Key(town(), 1, c.Referendum).Encrypt(b.Seats[5].Secrets[c.Referendum], 0))
			return c.Token, seal(town().Manifest, c)
		},
		// These two have the token of place 8 cast again, with one sharing its tag too.
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return c.Token, seal(town().Manifest, b.Seats[8].Ballots[c.Referendum])
		},
		copying(town().Manifest, b.Seats[8]),
	}
	for place, spoil := range spoilers {
		restake(town().Manifest, b.Seats[place], spoil)
	}
	l, r := newLog(t), mixed(b)
	l.add(r.issue())
	l.expect(r, Issued, both)
	l.expectSaved(r, both, shuffletest.First(len(spoilers))...)
}

func TestOneTokenInTwoBatchesIsSavedOnce(t *testing.T) {
	first, b := newRun(0, 20), newBatch(20, 20)
	restake(town().Manifest, b.Seats[0], copying(town().Manifest, first.Seats[0]))
	second := mixed(b)
	for repeats, before := range map[int][]*run{2: {first}, 0: nil} {
		l := newLog(t)
		for _, r := range append(before, second) {
			l.add(r.issue())
		}
		bundle := l.Bundle(second.id)
		if len(bundle.Leaves) != 40 || len(bundle.Earlier) != repeats || repeats > 0 && bundle.Earlier[0].Run != first.id {
			t.Errorf("after %d runs, the copier's covers %d ballots, with some under %v", len(before), len(bundle.Leaves), bundle.Earlier)
		}
		if got, want := l.lanes[0].Seal().Saved(), 20+20*len(before)-repeats/2; got != uint64(want) {
			t.Errorf("after %d runs, the lane has %d ballots, want %d", len(before), got, want)
		}
	}
}

func TestABundleCoversEveryRepeat(t *testing.T) {
	first, b := newRun(0, 20), newBatch(20, 20)
	for i := range b.Seats {
		restake(town().Manifest, b.Seats[i], copying(town().Manifest, first.Seats[i]))
	}
	l, second := newLog(t), mixed(b)
	l.add(first.issue())
	if l.add(second.issue()); len(l.Bundle(second.id).Leaves) != 40 {
		t.Errorf("it covers %d ballots, want all 20 in each lane", len(l.Bundle(second.id).Leaves))
	}
}

// A relay has the envelope of a voter whose run has counted, and the transcript has that run's tags. Its
// colluder casts one tag with the envelope. If its receipts showed whether they match, the relay would know whose the token is.
func TestReceiptsDoNotShowWhetherATagFitsAnEnvelope(t *testing.T) {
	first := newRun(0, 20)
	guessed := first.Seats[0].Ballots
	for owner := range 2 {
		b := newBatch(20, 20)
		restake(town().Manifest, b.Seats[0], func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return guessed[c.Referendum].Token, seal(town().Manifest, first.Seats[owner].Ballots[c.Referendum])
		})
		l, second := newLog(t), mixed(b)
		l.add(first.issue())
		l.add(second.issue())
		covered := slices.Clone(guessed)
		for _, s := range b.Seats[1:] {
			covered = append(covered, s.Ballots...)
		}
		want := record.NewBundle(second.id, both, second.Members, covered...)
		if got := l.Bundle(second.id); !bytes.Equal(got.Append(nil), want.Append(nil)) {
			t.Errorf("with the envelope of voter %d, the bundle has %d leaves and %d earlier runs", owner, len(got.Leaves), len(got.Earlier))
		}
	}
}

func jammed() *run {
	b := newBatch(0, 20)
	b.Seats[3].Cheat(shuffle.WrongVector)
	end, _ := b.Play()
	return &run{b, end, b.Invite().Run}
}

// A leader can write evidence that shows any tag, so evidence must bar none.
func TestEvidenceKeepsNoBallotOut(t *testing.T) {
	l, dead, b := newLog(t), jammed(), newBatch(20, 20)
	restake(town().Manifest, b.Seats[0], copying(town().Manifest, dead.Seats[0]))
	r := mixed(b)
	l.add(VerdictEntry(dead.id, dead.Evidence))
	if l.add(r.issue()); len(l.Bundle(r.id).Leaves) != 40 {
		t.Errorf("%d ballots are saved, want 40", len(l.Bundle(r.id).Leaves))
	}
}

func TestAReplicaSignsOnlyTheReceiptsThatItsLogHasProved(t *testing.T) {
	l, other, r := newLog(t), newLog(t), newRun(0, 20)
	other.add(r.issue())
	body, bundle := other.Receipt(r.id), other.Bundle(r.id)
	if l.Says(record.PurposeReceipt, body) {
		t.Fatal("it signs before the entry")
	}
	l.add(r.issue())
	bundle.Leaves = bundle.Leaves[1:]
	if !l.Says(record.PurposeReceipt, body) || l.Says(record.PurposeOutcome, body) || l.Says(record.PurposeReceipt, bundle.Body()) {
		t.Fatal("it should sign just the run's own bundle")
	}
}

func TestVerdictNamesOnlyWhomItsEvidenceDoes(t *testing.T) {
	l, r := newLog(t), jammed()
	l.add(VerdictEntry(shuffle.RunID{7: 1}, r.Evidence))
	if l.Cheated(3) || l.Verdicts() != nil {
		t.Fatal("evidence counted for another run")
	}
	l.add(VerdictEntry(r.id, r.Evidence))
	l.expect(r, Void, 0)
	index, _ := l.Entry(r.id, Void)
	if len(l.cheats) != 1 || !l.Cheated(3) || len(l.Verdicts()) != 1 || !bytes.Equal(must.Get(Proof(l.entries[index-1].Data)), r.Evidence) {
		t.Fatalf("the cheats are %v, or the evidence is not published", l.cheats)
	}
}

func (l *log) expectSeal(event Event, tokens, notServed uint64) {
	l.t.Helper()
	if seal := recordtest.Counted(town(), event.Closed.Seal()); seal.Tokens != tokens || seal.Saved() != tokens || seal.NotServed != notServed {
		l.t.Fatalf("%d tokens, %d ballots and %d not served; want %d and %d", seal.Tokens, seal.Saved(), seal.NotServed, tokens, notServed)
	}
}

// A leader would propose a larger entry for ever, and never close.
func TestTheLargestEvidenceFitsAnEntry(t *testing.T) {
	const lanes, perLane, perMember = federation.MaxLanes, 2 * 32, 2*32 + 2*4 + 64 + 2*32
	vector := shuffle.VectorSize(&federation.Manifest{Mixing: federation.Mixing{Largest: federation.MaxBatch}}, 1)
	if size := 1024 + federation.MaxBatch*(perMember+lanes*(vector+perLane)); size > replica.MaxEntry {
		t.Errorf("it has %d bytes, and an entry at most %d", size, replica.MaxEntry)
	}
}

func TestARunWithAClosedLaneIsVoid(t *testing.T) {
	l, late, other := newLog(t), newRun(0, 20), newRun(0, 20, 1)
	l.expectSeal(l.add(CloseEntry(0, federationtest.Closes, nil)), 0, 0)
	l.add(late.issue())
	l.expect(late, Void, 0)
	l.add(other.issue())
	l.expectSeal(l.add(CloseEntry(1, federationtest.Closes, nil)), 20, 0)
}

func TestCloseCountsEachTrueRequestOfAnUnservedVoterOnce(t *testing.T) {
	request := func(office, voter int, lanes federation.Lanes, salt byte) federation.Request {
		join := protocol.Join{Lanes: lanes, Salt: [16]byte{salt}}
		join.Sign(town().Manifest, 0, new(town().Credentials[office][voter].Key()))
		return join.Request(town().Manifest)
	}
	forged := request(0, 32, 2, 0)
	forged.Lanes = both
	l, r := newLog(t), newRun(0, 20)
	l.add(r.issue())
	l.expectSeal(l.add(CloseEntry(0, federationtest.Closes, []federation.Request{
		forged, request(0, 30, both, 0), request(0, 30, 1, 1), forged, request(0, 31, 1, 0),
		request(0, 0, both, 0), request(0, 33, 2, 0), request(1, 0, both, 0),
	})), 20, 2)
	for _, entry := range [][]byte{CloseEntry(0, federationtest.Closes, nil), CloseEntry(2, federationtest.Closes, nil), {1, v1Close, 1}} {
		if event := l.add(entry); event.Closed != nil || l.Closed() != federation.Lane(0) {
			t.Fatalf("entry %x closed something", entry)
		}
	}
}

// Any entries in any order, as a lying leader could write them.
func TestInvariantsHoldInEveryOrder(t *testing.T) {
	runs := []*run{newRun(0, 20), newRun(10, 20, 0), newRun(15, 20, 1), newRun(25, 20), newRun(40, 20)}
	var entries [][]byte
	for _, r := range runs {
		entries = append(entries, r.issue(), r.issue(), VoidEntry(r.id))
	}
	entries = append(entries, CloseEntry(0, federationtest.Closes, nil), CloseEntry(1, federationtest.Closes, nil), nil)
	for seed := range uint64(40) {
		l, ended := newLog(t), map[*run]Stage{}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(entries)) {
			if entries[i] == nil {
				l.term++
			}
			l.add(entries[i])
			l.expectAccounts(runs)
			for _, r := range runs {
				stage := l.Run(r.id).Stage
				if ended[r] != Unknown && stage != ended[r] {
					t.Fatalf("seed %d: a run has two ends", seed)
				}
				ended[r] = stage
			}
		}
	}
}

// expectAccounts fails unless the entitlements and tokens are just those of the
// issued runs, and no voter is in two of them in one lane.
func (l *log) expectAccounts(runs []*run) {
	l.t.Helper()
	spent, tokens := make([]federation.Lanes, len(l.spent)), [2]uint64{}
	for _, r := range runs {
		lanes := l.Bundle(r.id).Lanes
		for lane := range lanes.All() {
			tokens[lane] += uint64(len(r.Seats))
		}
		for _, voter := range r.Voters {
			if spent[voter]&lanes != 0 {
				l.t.Fatalf("voter %d is in two runs of a lane", voter)
			}
			spent[voter] |= lanes
		}
	}
	if !slices.Equal(spent, l.spent) || tokens != [2]uint64{l.Tokens(0), l.Tokens(1)} {
		l.t.Fatal("the entitlements and tokens are not those of the runs")
	}
}

// FuzzEntries gives the box any entry after one run. That run must stay as it is, and any
// other that is issued must be whole.
func FuzzEntries(f *testing.F) {
	r, other := newRun(0, 20, 0), newRun(20, 20, 0)
	first := replica.Entry{Index: 1, Term: 1, Data: r.issue()}
	effect := newBox().Judge(first)
	pulse := Pulse{Evening: record.Evening{Interruptions: []record.Interruption{{From: federationtest.Opens, To: federationtest.Closes}}}, Missed: []int{1, 2, 3}, Refused: 1, Expected: []int{4}}
	pulse.Faint, pulse.HushIsCut = record.Evening{LastVoter: federationtest.Opens}, true
	for _, seed := range [][]byte{other.issue(), VoidEntry(r.id), CloseEntry(1, federationtest.Closes, other.Requests), {1, v1Close, 0}, head(kindHoldV2, other.id, 0), pulse.Entry()} {
		f.Add(seed)
	}
	f.Add((&Close{Closes: federationtest.Closes, At: federationtest.Closes}).SecondedEntry([]Second{{Requests: other.Requests}, {}}))
	f.Add(WaitersEntry([]Waiter{{Lanes: 1, Request: other.Requests[0]}, {}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		b, e := newBox(), replica.Entry{Index: 2, Term: 1, Data: data}
		b.Apply(first, effect)
		b.Apply(e, b.Judge(e))
		_, _ = Proof(data)
		for _, run := range b.issues {
			if leaves := len(b.Bundle(run.bundle.Run).Leaves); leaves != 20 || b.Run(r.id).Stage != Issued {
				t.Fatalf("a run has %d ballots, or the first is lost", leaves)
			}
		}
	})
}
