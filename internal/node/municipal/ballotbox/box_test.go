package ballotbox

import (
	"bytes"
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
	"referendum/wire"
)

// town has two referenda and the lowest floor. Their ballots differ in size.
var town = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(60, 40)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "park", Options: []string{"yes", "no", "a", "b", "c", "d", "e", "f"}}}
	return federationtest.New(spec)
})

const both federation.Lanes = 3

var memo = sig.NewMemo(1 << 14)

var keys = sync.OnceValue(func() *record.KeySet { return recordtest.KeySet(town(), 0) })

func newBox() *Box {
	b := New(town().Manifest, 0, town().Rolls[0], town().Secrets[0][0].Gateway)
	b.UseKeys(keys())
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

func newLog(t *testing.T) *log {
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
			restarted.Apply(replica.Entry{Index: e.Index, Term: e.Term}, effect)
		}
		if !slices.Equal(restarted.spent, l.spent) || !reflect.DeepEqual(restarted.runs, l.runs) || !reflect.DeepEqual(restarted.holds, l.holds) {
			t.Fatal("a restart gives another state")
		}
	})
	return l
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
	return shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(from + count)[from:], Lanes: referenda, Term: 1, Memo: memo})
}

func mixed(b *shuffletest.Batch) *run { return &run{b, must.Get(b.Play(nil, nil)), b.Roster.Run} }

func newRun(from, count int, referenda ...int) *run {
	return mixed(newBatch(from, count, referenda...))
}

func (r *run) hold() []byte { return HoldEntry(r.Spare, r.Transcript) }

func (r *run) issue() []byte { return newBox().IssueEntry(&Hold{Spare: r.Spare}, r.Key(r.Spare)) }

// unopened returns the word of the relay at a position that the spare has no key for it.
func (r *run) unopened(position int) shuffle.RelaySignature {
	id := town().Manifest.Offices[0].Relays[position]
	return shuffle.SignAsRelay(town().Signer(id.Office, id.Replica), 0, protocol.PurposeUnopened, r.Spare.Name())
}

// falsified returns the run with a spare in which its relay has swapped an envelope.
func (r *run) falsified() *run {
	lanes, lie := must.Get(r.Spare.Open(town().Manifest, 0, r.Key(r.Spare))), *r
	lanes[0][0] = lanes[0][1]
	cover := r.Spare.Cover.Append(nil)[len(r.Spare.Mixed.Append(nil))+2*len(lanes):] // the checksums follow the counts
	lie.Spare = shuffle.NewSpare(r.Relay, 0, r.Spare.Mixed, sig.Digest(cover), lanes, rand.NewChaCha8([32]byte{}))
	return &lie
}

// expect fails unless a run is at a stage, and its first voter has spent just some lanes.
func (l *log) expect(r *run, stage Stage, spent federation.Lanes) {
	l.t.Helper()
	var reserved federation.Lanes
	if stage == Held {
		reserved = spent
	}
	voter := r.Batch.Voters[0]
	if l.Run(r.id).Stage != stage || l.Spent(voter) != spent || l.Reserved(voter) != reserved || (l.Hold(r.id) != nil) != (stage == Held) {
		l.t.Fatalf("stage %d, spent %b and reserved %b; want stage %d and spent %b", l.Run(r.id).Stage, l.Spent(voter), l.Reserved(voter), stage, spent)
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
			again := recordtest.Intake(keys().Key(cast.Referendum), l.lanes[cast.Referendum], cast)
			if saved := again.Ballots(r.id, 0) == nil; saved != want {
				l.t.Fatalf("the ballot of place %d in referendum %d is saved: %v", place, cast.Referendum, saved)
			}
			if want {
				casts = append(casts, cast)
			}
		}
	}
	if got, want := l.Run(r.id).Bundle, record.NewBundle(r.id, lanes, casts...); !bytes.Equal(got.Body(), want.Body()) {
		l.t.Fatalf("the bundle has %d leaves in lanes %b, want %d in %b", len(got.Leaves), got.Lanes, len(want.Leaves), lanes)
	}
}

func TestHoldReservesAndIssueSavesEveryBallot(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	l.add(r.issue())
	l.expect(r, Unknown, 0)
	l.add(r.hold())
	l.expect(r, Held, both)
	if _, public := l.Entry(r.id, Issued); public || l.Tokens(0) != 0 {
		t.Fatal("a held run has tokens or a public transcript")
	}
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

func TestRunIsHeldOnceAndOnlyInItsOwnTerm(t *testing.T) {
	l, held, voided, late := newLog(t), newRun(0, 20), newRun(20, 20), newRun(40, 20)
	l.add(held.hold())
	if event := l.add(held.hold()); event.Runs != nil || len(l.Holds()) != 1 {
		t.Fatal("the second hold counted")
	}
	l.add(VoidEntry(voided.id))
	l.add(voided.hold())
	l.expect(voided, Void, 0)
	l.newTerm()
	l.expect(late, Void, 0)
	l.add(late.hold())
	l.expect(late, Void, 0)
}

func TestHeldRunOutlastsTermsVoidsAndVerdicts(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	// The same roster, jammed by a false sum: a relay that gave both answers.
	twin := newBatch(0, 20)
	must.Do(twin.Commit())
	must.Do(twin.Vector())
	twin.Request[len(twin.Request)-1] ^= 1
	_, evidence, err := twin.Run.Jammed(must.Get(twin.Mix()).Jammed)
	must.Do(err)

	l.add(r.hold())
	for range 2 {
		for _, entry := range [][]byte{VoidEntry(r.id), VerdictEntry(r.id, evidence), issueEntry(r.id, sig.Cipher{1}, nil), HoldEntry(r.Spare, nil)} {
			l.add(entry)
			l.expect(r, Held, both)
		}
		l.newTerm()
	}
	l.add(r.issue())
	l.add(VoidEntry(r.id))
	l.add(UnopenedEntry(r.id, r.unopened(1), r.unopened(2)))
	l.expect(r, Issued, both)
}

func TestVoterIsInOneRunOfEachLane(t *testing.T) {
	l, first := newLog(t), newRun(19, 20, 0)
	whileHeld, afterIssue, otherLane := newRun(0, 20), newRun(0, 20, 0), newRun(19, 20, 1)
	l.add(first.hold())
	l.add(whileHeld.hold())
	l.expect(whileHeld, Void, 0)
	l.add(first.issue())
	l.add(afterIssue.hold())
	l.expect(afterIssue, Void, 0)
	l.add(otherLane.hold())
	l.add(otherLane.issue())
	l.expect(otherLane, Issued, both)
}

func TestLaneBelowTheFloorCostsNoEntitlement(t *testing.T) {
	for issued, wants := range map[federation.Lanes][]federation.Lanes{1: {1}, 0: {1, 2}} {
		l, b := newLog(t), newBatch(0, 20)
		for i, lanes := range wants {
			b.Seats[19-i].Wants = lanes
		}
		r := mixed(b)
		l.add(r.hold())
		l.add(r.issue())
		l.expect(r, Issued, issued)
		l.expectSaved(r, issued)
	}
}

func TestFalseHoldVoidsItsRun(t *testing.T) {
	r, other := newRun(0, 20), newRun(0, 21)
	for name, entry := range map[string][]byte{
		"no transcript":            HoldEntry(r.Spare, nil),
		"a damaged transcript":     HoldEntry(r.Spare, append(slices.Clone(r.Transcript[:len(r.Transcript)-1]), ^r.Transcript[len(r.Transcript)-1])),
		"another run's transcript": HoldEntry(r.Spare, other.Transcript),
		"another run's whole hold": append(head(kindHold, r.id, 0), other.hold()[2+len(r.id):]...),
		"a damaged spare":          slices.Replace(r.hold(), 600, 601, ^r.hold()[600]),
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			l.add(entry)
			l.expect(r, Void, 0)
			if _, public := l.Entry(r.id, Void); public || l.Lied(0) {
				t.Fatal("the entry is published, or the relay is held to account for it")
			}
		})
	}
}

func TestLeaderCannotLeaveOutABallotWithFalseCiphers(t *testing.T) {
	r := newRun(0, 20)
	_, _, in := split(r.issue())
	key, ciphers := readCipher(in), wire.ReadList(in, 40, readCipher)
	for name, given := range map[string][]sig.Cipher{
		"none":      nil,
		"one false": slices.Replace(slices.Clone(ciphers), 7, 8, sig.Cipher{1}),
		"one less":  ciphers[1:],
		"too many":  slices.Concat(ciphers, ciphers),
	} {
		t.Run(name, func(t *testing.T) {
			l := newLog(t)
			l.add(r.hold())
			l.add(issueEntry(r.id, key, given))
			l.expectSaved(r, both)
		})
	}
}

// Each of the first places spoils its own ballots, in a way that the relay cannot see.
func TestBadEnvelopesCostOnlyTheirSendersBallots(t *testing.T) {
	b, m := newBatch(0, 25), town().Manifest
	seal := func(c record.Ballot) shuffle.Envelope {
		return c.Envelope(m, 0, sig.NewSealer(rand.NewChaCha8(c.Token), m.Offices[0].Gateway))
	}
	spoilers := []func(c record.Ballot) (sig.PublicKey, shuffle.Envelope){
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return c.Token, make(shuffle.Envelope, len(seal(c)))
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) { return sig.PublicKey{1}, seal(c) },
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Encrypted = c.Encrypted[:32] + b.Seats[8].Ballots[c.Referendum].Encrypted[32:]
			return c.Token, seal(c)
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Encrypted = string(keys().Key(c.Referendum).Encrypt(b.Seats[3].Secrets[c.Referendum], 200))
			return c.Token, seal(c)
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) { c.Referendum ^= 1; return c.Token, seal(c) },
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			c.Encrypted = string(recordtest.Key(town(), 1, c.Referendum).Encrypt(b.Seats[5].Secrets[c.Referendum], 0))
			return c.Token, seal(c)
		},
		// These two have the token of place 8 cast again, with one sharing its tag too.
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return c.Token, seal(b.Seats[8].Ballots[c.Referendum])
		},
		func(c record.Ballot) (sig.PublicKey, shuffle.Envelope) {
			return b.Seats[8].Ballots[c.Referendum].Token, seal(b.Seats[8].Ballots[c.Referendum])
		},
	}
	for place, s := range slices.Backward(b.Seats) {
		must.Do(b.Run.AddCommit(place, must.Get(s.Commit(b.Roster.Encode(), both, func(id shuffle.RunID, referendum int) (sig.PublicKey, shuffle.Envelope) {
			token, envelope := s.Cast(id, referendum)
			if place < len(spoilers) {
				return spoilers[place](s.Ballots[referendum])
			}
			return token, envelope
		}))))
	}
	l, r := newLog(t), &run{b, must.Get(b.Play(shuffletest.First(25), nil)), b.Roster.Run}
	l.add(r.hold())
	l.add(r.issue())
	l.expect(r, Issued, both)
	if l.expectSaved(r, both, shuffletest.First(len(spoilers))...); l.Lied(0) {
		t.Fatal("the relay is held to account for its voters")
	}
}

func TestFalseSpareGivesTheEntitlementsBack(t *testing.T) {
	l, r, rerun := newLog(t), newRun(0, 20).falsified(), newRun(0, 21)
	l.add(r.hold())
	l.expect(r, Held, both)
	l.add(r.issue())
	l.expect(r, Void, 0)
	if _, public := l.Entry(r.id, Void); public || !l.Lied(0) || l.Lied(1) || l.Tokens(0) != 0 {
		t.Fatal("something of the run is published, or its relay is not known for a liar")
	}
	l.add(rerun.hold())
	l.expect(rerun, Held, both)
}

func TestOnlyTwoOtherRelaysCanSayThatASpareDoesNotOpen(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	l.add(r.hold())
	for _, words := range [][2]shuffle.RelaySignature{
		{r.unopened(1), r.unopened(1)},
		{r.unopened(1), r.unopened(0)},
		{r.unopened(0), r.unopened(1)},
		{r.unopened(1), {Relay: 2, Signature: r.unopened(1).Signature}},
		{r.unopened(1), {Relay: 200}},
		{r.unopened(1), r.falsified().unopened(2)},
	} {
		l.add(UnopenedEntry(r.id, words[0], words[1]))
		l.expect(r, Held, both)
	}
	l.add(UnopenedEntry(r.id, r.unopened(2), r.unopened(1)))
	if l.expect(r, Void, 0); !l.Lied(0) {
		t.Fatal("the relay is not known for a liar")
	}
}

func TestTwoRelaysOfOneOfficeAreEnoughOnlyIfThereIsNoOther(t *testing.T) {
	b := &Box{manifest: &federation.Manifest{Offices: []federation.Office{{
		Relays: []federation.ReplicaID{{Office: 1}, {Office: 1, Replica: 1}, {Office: 2}, {Office: 3}},
	}}}}
	if b.Independent(2, 0, 1) || !b.Independent(2, 0, 3) || !b.Independent(0, 1, 2) {
		t.Error("with a third office at hand, the two must be of different ones")
	}
	if b.own().Relays = b.own().Relays[:3]; !b.Independent(2, 0, 1) {
		t.Error("a lying relay could hold a run for ever")
	}
}

func TestAReplicaSignsOnlyTheEndThatItsLogHasProved(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	expect := func(id shuffle.RunID, hold, void, lie bool) {
		t.Helper()
		got := [3]bool{
			l.Says(protocol.PurposeHold, r.Spare.Name()) && id == r.id,
			l.Says(record.PurposeOutcome, protocol.VoidBody(id)), l.Says(record.PurposeOutcome, protocol.FalseSpareBody(id)),
		}
		if want := [3]bool{hold, void, lie}; got != want {
			t.Errorf("it signs the hold, the void and the relay's lie: %v, want %v", got, want)
		}
	}
	expect(r.id, false, false, false)
	l.add(r.hold())
	l.add(VoidEntry(r.id))
	expect(r.id, true, false, false)
	l.add(UnopenedEntry(r.id, r.unopened(1), r.unopened(2)))
	expect(r.id, false, false, true)

	present, future := shuffle.RunID{7: 1}, shuffle.RunID{7: 2}
	l.add(VoidEntry(present))
	l.add(VoidEntry(future))
	expect(present, false, true, false)
	expect(future, false, false, false)

	r = newRun(20, 20)
	l.add(r.hold())
	l.add(CloseEntry(0, federationtest.Closes, nil))
	l.add(CloseEntry(1, federationtest.Closes, nil))
	l.add(VoidEntry(r.id))
	expect(r.id, false, false, false) // a close drops a held run, but does not void it
}

func TestVerdictNamesOnlyWhomItsEvidenceDoes(t *testing.T) {
	b := newBatch(0, 20)
	b.Seats[3].Cheat(shuffle.WrongVector)
	end, _ := b.Play(nil, nil)
	l, r := newLog(t), &run{b, end, b.Roster.Run}
	l.add(VerdictEntry(shuffle.RunID{7: 1}, end.Evidence))
	if l.Cheated(3) || l.Verdicts() != nil {
		t.Fatal("evidence counted for another run")
	}
	l.add(VerdictEntry(r.id, end.Evidence))
	l.expect(r, Void, 0)
	index, _ := l.Entry(r.id, Void)
	if len(l.cheats) != 1 || !l.Cheated(3) || len(l.Verdicts()) != 1 || !bytes.Equal(must.Get(Proof(l.entries[index-1].Data)), end.Evidence) {
		t.Fatalf("the cheats are %v, or the evidence is not published", l.cheats)
	}
}

func (l *log) expectSeal(event Event, tokens, notServed uint64) {
	l.t.Helper()
	if seal := recordtest.Counted(town(), event.Closed.Seal()); seal.Tokens != tokens || seal.Saved() != tokens || seal.NotServed != notServed {
		l.t.Fatalf("%d tokens, %d ballots and %d not served; want %d and %d", seal.Tokens, seal.Saved(), seal.NotServed, tokens, notServed)
	}
}

func TestCloseDropsOneLaneOfAHeldRun(t *testing.T) {
	l, r, late := newLog(t), newRun(0, 20), newRun(20, 20)
	l.add(r.hold())
	l.expectSeal(l.add(CloseEntry(0, federationtest.Closes, nil)), 0, 20)
	l.expect(r, Held, federation.Lane(1))
	l.add(late.hold())
	l.expect(late, Void, 0)
	l.add(r.issue())
	l.expect(r, Issued, federation.Lane(1))
	l.expectSaved(r, federation.Lane(1))
	l.expectSeal(l.add(CloseEntry(1, federationtest.Closes, nil)), 20, 0)
}

// The office may have read the run, so its voters must not be told that it is void.
func TestRunWhoseLanesAllCloseIsIssuedInNone(t *testing.T) {
	l, r := newLog(t), newRun(0, 20)
	l.add(r.hold())
	l.add(CloseEntry(1, federationtest.Closes, nil))
	event := l.add(CloseEntry(0, federationtest.Closes, nil))
	l.add(r.issue())
	l.expect(r, Issued, 0)
	l.expectSaved(r, 0)
	l.expectSeal(event, 0, 20)
	if _, public := l.Entry(r.id, Issued); public || !slices.Equal(event.Runs, []shuffle.RunID{r.id}) || l.Run(r.id).Mixed != r.Spare.Mixed {
		t.Fatal("its transcript is published, or its voters cannot be told")
	}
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
	l.add(r.hold())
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
	runs := []*run{newRun(0, 20), newRun(10, 20, 0), newRun(15, 20, 1), newRun(25, 20), newRun(40, 20), newRun(30, 20).falsified()}
	var entries [][]byte
	for _, r := range runs {
		entries = append(entries, r.hold(), r.hold(), r.hold(), r.issue(), r.issue(), VoidEntry(r.id))
	}
	entries = append(entries, UnopenedEntry(runs[3].id, runs[3].unopened(1), runs[3].unopened(2)), CloseEntry(0, federationtest.Closes, nil), CloseEntry(1, federationtest.Closes, nil), nil)
	for seed := range uint64(40) {
		l, wasHeld := newLog(t), map[*run]bool{}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(entries)) {
			if entries[i] == nil {
				l.term++
			}
			l.add(entries[i])
			l.expectAccounts(runs)
			for _, r := range runs {
				stage := l.Run(r.id).Stage
				if stage == Held && !wasHeld[r] && l.term != 1 {
					t.Fatalf("seed %d: a run is held in a later term", seed)
				}
				if wasHeld[r] = wasHeld[r] || stage == Held; wasHeld[r] && stage == Void && r != runs[3] && r != runs[5] {
					t.Fatalf("seed %d: a held run of an honest relay is void", seed)
				}
			}
		}
	}
}

// expectAccounts fails unless the entitlements and tokens are just those of the held
// and issued runs, and no voter is in two of them in one lane.
func (l *log) expectAccounts(runs []*run) {
	l.t.Helper()
	spent, tokens := make([]federation.Lanes, len(l.spent)), [2]uint64{}
	for _, r := range runs {
		lanes := l.Run(r.id).Bundle.Lanes
		for lane := range lanes.All() {
			tokens[lane] += uint64(len(r.Seats))
		}
		if h := l.Hold(r.id); h != nil {
			lanes = h.Lanes
		}
		for _, voter := range r.Batch.Voters {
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

// FuzzEntries gives the box any entry while a run is held. That run must stay held,
// or be issued whole, or lose its lane to a close.
func FuzzEntries(f *testing.F) {
	r, other := newRun(0, 20, 0), newRun(20, 20, 0)
	hold, issue := replica.Entry{Index: 1, Term: 1, Data: r.hold()}, r.issue()
	held := newBox().Judge(hold)
	for _, seed := range [][]byte{other.hold(), issue, VoidEntry(r.id), UnopenedEntry(r.id, r.unopened(1), r.unopened(1)), CloseEntry(1, federationtest.Closes, other.Requests), {1, v1Close, 0}} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		b, e := newBox(), replica.Entry{Index: 2, Term: 1, Data: data}
		b.Apply(hold, held)
		b.Apply(e, b.Judge(e))
		_, _ = Proof(data)
		if run := b.Run(r.id); run.Stage != Held && (run.Stage != Issued || len(run.Bundle.Leaves) != 20 && b.Closed() == 0) {
			t.Fatalf("the run is at stage %d, with %d ballots", run.Stage, len(run.Bundle.Leaves))
		}
	})
}
