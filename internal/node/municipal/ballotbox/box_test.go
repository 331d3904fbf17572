package ballotbox

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/node/replica"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
	"referendum/wire"
)

var (
	fed, firstFed = fedUnder(federation.Version), fedUnder(federation.FirstVersion)
	memo          = sig.NewMemo(1 << 16)
)

func fedUnder(version int) *federationtest.Federation {
	spec := federationtest.Flat(80, 40)
	spec.Version = version
	return federationtest.New(spec)
}

// A script applies entries to a box, and keeps their effects.
type script struct {
	*Box
	fed     *federationtest.Federation
	t       testing.TB
	term    uint64
	entries []replica.Entry
	effects [][]byte
}

func newScript(t testing.TB) *script { return scriptOf(t, fed) }

func scriptOf(t testing.TB, fed *federationtest.Federation) *script {
	return &script{Box: New(fed.Manifest, 0, fed.Rolls[0]), fed: fed, t: t, term: 1}
}

func (s *script) commit(data []byte) Event {
	e := replica.Entry{Index: uint64(len(s.entries) + 1), Term: s.term, Data: data}
	effect := s.Judge(e)
	s.entries, s.effects = append(s.entries, e), append(s.effects, effect)
	return s.Apply(e, effect)
}

func (s *script) batch(seed uint64, voters []int) *shuffletest.Batch {
	b, err := shuffletest.NewBatch(shuffletest.Config{Federation: s.fed, Voters: voters, Term: s.term, Seed: seed, Memo: memo})
	if err != nil {
		s.t.Fatal(err)
	}
	return b
}

// shuffled plays a run in which place 0 sends no vector.
func (s *script) shuffled(seed uint64, voters []int) (*shuffletest.Batch, Claim) {
	b := s.batch(seed, voters)
	transcript, result, err := b.Play(nil, []int{0})
	if err != nil {
		s.t.Fatal(err)
	}
	return b, s.issuing(transcript, result)
}

func (s *script) issuing(transcript []byte, result shuffle.Result) Claim {
	return Claim{
		Run: result.Run, Kind: record.Issued, Hold: 1234567 * time.Microsecond, Proof: transcript,
		Seating: []byte("seating"), Spare: s.spare(0, result.Run, result.Members),
	}
}

// spare is signed by the relay at a place in the run's order.
func (s *script) spare(place int, run shuffle.RunID, members shuffle.Places) []byte {
	relay := s.manifest.RelayOrder(0, run)[place]
	return protocol.SignSpare(s.manifest, &s.fed.Secrets[relay.Office][relay.Replica].Key, run, members, []byte("spare"))
}

func (s *script) expect(run shuffle.RunID, want record.Kind) {
	s.t.Helper()
	if outcome, ended := s.Outcome(run); !ended || outcome.Kind != want {
		s.t.Fatalf("the outcome is %d (ended: %v), want %d", outcome.Kind, ended, want)
	}
}

func cast(b *shuffletest.Batch, place, choice int) record.Cast {
	return record.Cast{Ballot: record.NewBallot(b.Federation.Manifest, b.Roster.Run, 0, &b.Seats[place].Tokens[0], choice)}
}

func (s *script) cast(casts ...record.Cast) []record.Cast {
	return s.commit(Bundle{Casts: casts}.Entry()).Casting.Saved
}

func TestAVoterGetsOneTokenAndTheMissingKeepTheirs(t *testing.T) {
	s := newScript(t)
	first, claim := s.shuffled(1, shuffletest.First(32))
	s.commit(claim.Entry())
	s.commit(claim.Entry())
	s.expect(claim.Run, record.Issued)
	missing, _ := fed.Rolls[0].Index(first.Roster.Joins[0].Credential)
	if s.Tokens(0) != 31 || s.Unserved() != 49 || s.Spent(missing) != 0 {
		t.Fatalf("%d tokens, %d unserved, the missing voter spent %b", s.Tokens(0), s.Unserved(), s.Spent(missing))
	}
	_, overlapping := s.shuffled(2, shuffletest.First(60)[28:])
	s.commit(overlapping.Entry())
	s.expect(overlapping.Run, record.Void)
	if s.Tokens(0) != 31 {
		t.Errorf("%d tokens after a run with spent voters", s.Tokens(0))
	}
}

func TestARunAppliesOnlyInItsOwnTerm(t *testing.T) {
	s := newScript(t)
	_, claim := s.shuffled(1, shuffletest.First(32))
	s.commit(nil)
	if _, ended := s.Outcome(claim.Run); ended {
		t.Fatal("the run ended before its term did")
	}
	s.term++
	s.commit(claim.Entry())
	s.expect(claim.Run, record.Void)
	if s.Tokens(0) != 0 {
		t.Errorf("%d tokens", s.Tokens(0))
	}
}

func TestAFalseOrLateClaimVoidsItsRun(t *testing.T) {
	for name, spoil := range map[string]func(*script, *Claim){
		"an altered transcript": func(_ *script, c *Claim) { c.Proof[len(c.Proof)/2] ^= 1 },
		"another run's": func(s *script, c *Claim) {
			b, _ := s.shuffled(1, shuffletest.First(32))
			c.Run[31] ^= 1
			c.Spare = s.spare(0, c.Run, b.Run.Members())
		},
		"an altered spare":          func(_ *script, c *Claim) { c.Spare[0] ^= 1 },
		"no spare":                  func(_ *script, c *Claim) { c.Seating, c.Spare = nil, nil },
		"a spare for other members": func(s *script, c *Claim) { c.Spare = s.spare(0, c.Run, shuffle.AllPlaces(32)) },
		"another relay's spare": func(s *script, c *Claim) {
			b, _ := s.shuffled(1, shuffletest.First(32))
			c.Spare = s.spare(1, c.Run, b.Run.Members())
		},
		"after the close": func(s *script, _ *Claim) { s.commit(CloseEntry(0)) },
		"after a void":    func(s *script, c *Claim) { s.commit(Claim{Run: c.Run, Kind: record.Void}.Entry()) },
	} {
		s := newScript(t)
		_, claim := s.shuffled(1, shuffletest.First(32))
		spoil(s, &claim)
		s.commit(claim.Entry())
		if outcome, _ := s.Outcome(claim.Run); outcome.Kind != record.Void || s.Tokens(0) != 0 {
			t.Errorf("%s: outcome %d with %d tokens", name, outcome.Kind, s.Tokens(0))
		}
	}
}

func TestATokensFirstBallotWins(t *testing.T) {
	s := newScript(t)
	b, claim := s.shuffled(1, shuffletest.First(32))
	yes, no, late, unissued := cast(b, 1, 0), cast(b, 1, 1), cast(b, 2, 0), cast(b, 0, 0)
	if code := s.Refuses(&yes.Ballot); code != protocol.Unavailable {
		t.Errorf("before the run is applied: %v", code)
	}
	s.commit(claim.Entry())
	forged := late
	forged.Choice = 1
	if saved := s.cast(forged, yes, no, unissued, cast(b, 3, 9)); !slices.Equal(saved, []record.Cast{yes}) {
		t.Fatalf("saved %d casts, want the first of the token", len(saved))
	}
	if code := s.Refuses(&late.Ballot); code != 0 {
		t.Errorf("a forgery cost its victim the ballot: %v", code)
	}
	box := s.commit(CloseEntry(0)).Closed
	if saved := s.cast(late, no, yes); !slices.Equal(saved, []record.Cast{yes}) {
		t.Errorf("after the close, saved %d casts, want the repeated one", len(saved))
	}
	for want, c := range map[protocol.Code]record.Cast{protocol.TokenUsed: no, protocol.Closed: late, protocol.BadBallot: unissued} {
		if got := s.Refuses(&c.Ballot); got != want {
			t.Errorf("refused with %q, want %q", got, want)
		}
	}
	if counts := box.Seal().Seal().Counts; !slices.Equal(counts, []uint64{1, 0, 0}) {
		t.Errorf("counts %v", counts)
	}
	if s.commit(CloseEntry(0)).Closed != nil {
		t.Error("closed twice")
	}
}

func TestAVerdictNamesTheCheatAndFollowsOnlyABlame(t *testing.T) {
	s := newScript(t)
	b := s.batch(1, shuffletest.First(32))
	b.Seats[5].Cheat(shuffle.WrongVector)
	if _, _, err := b.Play(nil, nil); err == nil {
		t.Fatal("the run was not jammed")
	}
	evidence, err := b.Open()
	if err != nil {
		t.Fatal(err)
	}
	verdict := Claim{Run: b.Roster.Run, Kind: record.Verdict, Proof: evidence}
	if s.commit(verdict.Entry()).Outcome != nil {
		t.Fatal("a verdict without a blame")
	}
	s.commit(Claim{Run: verdict.Run, Kind: record.Blame}.Entry())
	s.commit(verdict.Entry())
	s.expect(verdict.Run, record.Verdict)
	for place, join := range b.Roster.Joins {
		if voter, _ := fed.Rolls[0].Index(join.Credential); s.Cheated(voter) != (place == 5) {
			t.Errorf("place %d: cheated is %v", place, s.Cheated(voter))
		}
	}
	index, _ := s.Entry(verdict.Run, record.Verdict)
	if claim, err := ParseClaim(s.entries[index-1].Data); err != nil || !bytes.Equal(claim.Proof, evidence) {
		t.Errorf("the evidence is not in its entry: %v", err)
	}
}

func TestABlameThatOutlivesItsTermIsVoid(t *testing.T) {
	s := newScript(t)
	run := shuffle.RunID{7: 1}
	s.commit(Claim{Run: run, Kind: record.Blame}.Entry())
	s.expect(run, record.Blame)
	s.term++
	s.commit(nil)
	s.expect(run, record.Void)
}

func TestTheLeaderAndARestartReachTheSameState(t *testing.T) {
	s := newScript(t)
	b := s.batch(1, shuffletest.First(32))
	transcript, result, err := b.Play([]int{3}, []int{0})
	if err != nil {
		t.Fatal(err)
	}
	claim := s.issuing(transcript, result)
	s.commit(nil)
	s.commit(claim.Entry())
	s.cast(cast(b, 1, 0), cast(b, 2, 1))
	want := s.commit(CloseEntry(0)).Closed.Seal().Seal()

	leader := newScript(t)
	leader.commit(nil)
	leader.TrustIssue(claim, result)
	if leader.commit(claim.Entry()); !bytes.Equal(leader.effects[1], s.effects[1]) {
		t.Error("the leader's short cut gave another effect")
	}
	restarted := newScript(t)
	var last Event
	for i, e := range s.entries {
		last = restarted.Apply(replica.Entry{Index: e.Index, Term: e.Term, Replayed: true}, s.effects[i])
	}
	if got := last.Closed.Seal().Seal(); got.Root != want.Root || !got.Equal(want.Tally) {
		t.Errorf("sealed %+v after a restart, and %+v before", got, want)
	}
}

// entriesOf returns a claim's entry in each kind that a log may hold.
func entriesOf(c Claim) map[int][]byte {
	c.Seating, c.Spare = nil, nil
	bare := c.Entry()
	c.Seating, c.Spare = []byte("seating"), []byte("spare")
	seated := append(wire.AppendBytes([]byte{1, 4}, c.Seating), bare[2:]...)
	return map[int][]byte{1: bare, 4: seated, 5: c.Entry()}
}

func TestARunIsIssuedByAnEntryOfAnyRelease(t *testing.T) {
	_, claim := scriptOf(t, firstFed).shuffled(1, shuffletest.First(32))
	extras := map[int]string{1: "/", 4: "seating/", 5: "seating/spare"}
	for kind, entry := range entriesOf(claim) {
		got, err := ParseClaim(entry)
		if err != nil || int(entry[1]) != kind || string(got.Seating)+"/"+string(got.Spare) != extras[kind] {
			t.Errorf("kind %d has seating %q and spare %q: %v", kind, got.Seating, got.Spare, err)
		}
		s := scriptOf(t, firstFed)
		if s.commit(entry); s.Tokens(0) != 31 {
			t.Errorf("kind %d issued %d tokens", kind, s.Tokens(0))
		}
	}
}

// No entry, however damaged, issues tokens other than those of a real run.
func FuzzEntry(f *testing.F) {
	feds, runs := []*federationtest.Federation{firstFed, fed}, map[*federationtest.Federation]shuffle.RunID{}
	for _, fed := range feds {
		b, claim := scriptOf(f, fed).shuffled(1, shuffletest.First(32))
		for _, entry := range entriesOf(claim) {
			f.Add(entry)
		}
		f.Add(claim.Entry())
		f.Add(Bundle{Casts: []record.Cast{cast(b, 1, 0)}}.Entry())
		runs[fed] = claim.Run
	}
	f.Add(CloseEntry(0))
	f.Add(CloseEntry(200))
	f.Fuzz(func(t *testing.T, entry []byte) {
		for _, fed := range feds {
			s := scriptOf(t, fed)
			s.commit(entry)
			if outcome, _ := s.Outcome(runs[fed]); s.Tokens(0) != 0 && (s.Tokens(0) != 31 || outcome.Kind != record.Issued) {
				t.Errorf("%d tokens", s.Tokens(0))
			}
		}
	})
}
