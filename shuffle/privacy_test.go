package shuffle_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

func coalition(b *shuffletest.Batch, colluders []int) *shuffle.Coalition {
	var members []*shuffle.Member
	for _, s := range b.Seats {
		members = append(members, s.Member)
	}
	return shuffle.NewCoalition(b.Run, members, colluders)
}

// The dropouts and the colluders are all neighbours of one voter.
func TestSevenColludersAndADozenDropoutsExposeNobody(t *testing.T) {
	const victim = 30
	b := newBatch(60)
	var dropouts, stayed []int
	for distance := 1; distance < 12; distance += 2 {
		dropouts = append(dropouts, victim-distance, victim+distance)
		stayed = append(stayed, victim-distance-1, victim+distance+1)
	}
	_, _, err := b.Play(nil, dropouts)
	check(t, err)
	if exposed := coalition(b, stayed[:7]).Exposed(stayed[:7]); exposed != nil {
		t.Fatalf("exposed %v", exposed)
	}

	// Controls: the same analysis succeeds where the design says that it should.
	if exposed := coalition(b, stayed).Exposed(stayed); !slices.Contains(exposed, victim) {
		t.Fatal("twelve colluding neighbours did not expose the voter")
	}
	oneKey := coalition(b, nil)
	if oneKey.OneKey = true; !slices.Contains(oneKey.Exposed(nil), victim) {
		t.Fatal("with one key for pads and mail, rebuilt keys did not expose the voter")
	}
}

func TestSevenColludersCannotCutTheThinnestRing(t *testing.T) {
	// Two stretches keep just four of twelve places, and it takes all eight to cut the ring.
	b := newBatch(72)
	_, _, err := b.Play(slices.Concat(span(0, 4), span(8, 4), span(30, 4), span(38, 4)), nil)
	check(t, err)
	bridges := slices.Concat(span(4, 4), span(34, 4))
	for honest := range bridges {
		seven := slices.Delete(slices.Clone(bridges), honest, honest+1)
		if exposed := coalition(b, seven).Exposed(seven); exposed != nil {
			t.Fatalf("exposed %v", exposed)
		}
	}
	if exposed := coalition(b, bridges).Exposed(bridges); !slices.Equal(exposed, span(12, 18)) {
		t.Fatalf("eight colluders exposed %v", exposed)
	}
}

func TestRebuiltKeysExposeNobodyWhereverColludersSit(t *testing.T) {
	issued := 0
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		b := newBatch(50)
		// Everybody who drops out or colludes is in one half of the ring.
		order, early := random.Perm(25), random.IntN(13)
		if _, _, err := b.Play(order[:early], order[early:12]); err != nil {
			want(t, err, shuffle.ErrVoid)
			continue
		}
		issued++
		if exposed := coalition(b, order[12:19]).Exposed(order[12:19]); exposed != nil {
			t.Fatalf("seed %d: exposed %v", seed, exposed)
		}
	}
	if issued < 6 {
		t.Fatalf("only %d runs were issued", issued)
	}
}

func TestLateVectorGivesAwayOnlyATokenThatIsNeverUsed(t *testing.T) {
	b := newBatch(30)
	check(t, b.Commit())
	check(t, b.Vector(4))
	late := must.Get(b.Seats[4].Vector(b.Lists[4]))
	want(t, b.Run.AddVector(4, late), shuffle.ErrOutOfTurn)
	check(t, b.Recover())
	_, result, err := b.Decode()
	check(t, err)

	tag := b.Run.Unmask(must.Get(shuffle.ParseVector(late)))
	if tag != tagOf(b, 4, 0) || result.Polynomials[0].IsRoot(tag) {
		t.Fatal("the late vector should open, to a tag that was not issued")
	}
	if exposed := coalition(b, nil).Exposed(nil); exposed != nil {
		t.Fatalf("exposed %v", exposed)
	}
	// Once a status has named it, the voter refuses even an outcome that holds that tag.
	_, err = b.Seats[4].Shares(b.Status)
	want(t, err, shuffle.ErrLeftOut)
	want(t, b.Seats[4].Issued(shuffle.AllPlaces(30), polynomials(b, span(0, 30))), shuffle.ErrLeftOut)
}

// polynomials returns those of some places' tags.
func polynomials(b *shuffletest.Batch, places []int) (lanes []shuffle.Polynomial) {
	for lane := range b.Lanes {
		var tags []shuffle.Tag
		for _, place := range places {
			tags = append(tags, tagOf(b, place, lane))
		}
		lanes = append(lanes, shuffle.NewPolynomial(tags))
	}
	return lanes
}

func TestOneVoterCannotReplaceABatchsTokens(t *testing.T) {
	b := newBatch(30)
	thief := b.Seats[0]
	check(t, b.Commit())
	// The office shows the thief every other vector, and the thief answers with
	// one that brings the sum to thirty tokens of its own.
	var data [][]byte
	var honest, own []shuffle.Tag
	for place, s := range b.Seats {
		data = append(data, s.Data())
		honest = append(honest, tagOf(b, place, 0))
		own = append(own, shuffle.TagOf(b.Roster.Run, b.Lanes[0], sig.PublicKey{byte(place)}))
	}
	data[0] = thief.Alter(data[0], own, honest)
	if p, ok := thief.Solves(30, data...); !ok || !p.IsRoot(own[29]) || p.IsRoot(honest[29]) {
		t.Fatal("control: but for its commitment, the thief should own the batch")
	}
	var promised *shuffle.Vector
	thief.Rewrite = func(frame []byte) []byte {
		promised = must.Get(shuffle.ParseVector(frame[1:]))
		promised.Data = data[0]
		return protocol.Frame(protocol.KindVector, promised.Sign(&thief.Credential))
	}
	want(t, b.Vector(), shuffle.ErrInvalid)
	check(t, b.Vector(0))
	check(t, b.Recover())
	transcript, _, err := b.Decode()
	check(t, err)
	checkIssued(t, b, transcript, 0)
}

func TestOfficeCannotSwapAVectorInTheTranscript(t *testing.T) {
	b := newBatch(20)
	thief := b.Seats[19]
	var sent *shuffle.Vector
	check(t, b.Commit())
	thief.Rewrite = func(frame []byte) []byte { sent = must.Get(shuffle.ParseVector(frame[1:])); return frame }
	check(t, b.Vector())
	transcript, _, err := b.Decode()
	check(t, err)
	// The swap keeps the sum a polynomial, and the thief signs it. The others'
	// signatures are over the list that held its first commitment.
	sent.Data = thief.Alter(sent.Data, []shuffle.Tag{{15: 1}}, []shuffle.Tag{tagOf(b, 0, 0)})
	sent.Sign(&thief.Credential)
	tail := slices.Concat(sent.Signature[:], sent.Data)
	copy(transcript[len(transcript)-len(tail):], tail)
	_, err = checkTranscript(transcript)
	want(t, err, shuffle.ErrInvalid)
}

func TestMemberRefusesAPackedOrReplayedRoster(t *testing.T) {
	f := town()
	earlier := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: f, Voters: span(100, 20), Term: 6}))
	stranger := sig.NewKey([32]byte{9})
	for name, forge := range map[string]func(h *shuffle.Header, joins []shuffle.Join) []shuffle.Join{
		"a join replayed after a failover": func(_ *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			j[1] = earlier.Roster.Joins[0]
			return j
		},
		"a replayed join with its term changed": func(h *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			j[1] = earlier.Roster.Joins[0]
			j[1].Term = h.Term
			return j
		},
		"the voter's own join replayed in a later term": func(h *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			h.Term++
			return j
		},
		"the office's keys under a neighbour's name": func(_ *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			j[1].Mail = sig.NewExchange([32]byte{1}).Public
			return j
		},
		"other keys under the voter's name": func(_ *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			j[0].Pad = sig.NewExchange([32]byte{1}).Public
			return j
		},
		"one colluder in two places": func(_ *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			index, _ := f.Rolls[0].Index(j[1].Credential)
			j[2].Resign(f.Manifest, 0, f.Credentials[0][index].Key())
			return j
		},
		"a key of small order": func(_ *shuffle.Header, j []shuffle.Join) []shuffle.Join {
			j[1].Pad = sig.ExchangeKey{1}
			j[1].Resign(f.Manifest, 0, f.Credentials[0][200].Key())
			return j
		},
		"too few voters": func(_ *shuffle.Header, j []shuffle.Join) []shuffle.Join { return j[:19] },
		"a lane twice":   func(h *shuffle.Header, j []shuffle.Join) []shuffle.Join { h.Lanes = []int{0, 0}; return j },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(30)
			header := b.Roster.Header
			joins := forge(&header, slices.Clone(b.Roster.Joins))
			invitations := must.Get(shuffle.ForgeRoster(f.Signer(0, 0), header, joins).Invitations(f.Rolls[0]))
			if _, err := b.Seats[0].Commit(invitations.For(0), b.Seats[0].NewToken); err == nil {
				t.Fatal("the voter committed")
			}
			check(t, b.Commit())
		})
	}
	t.Run("a neighbour whom the office made up", func(t *testing.T) {
		b := newBatch(30)
		joins, keys := slices.Clone(b.Roster.Joins), []sig.PublicKey{stranger.Public()}
		joins[1].Resign(f.Manifest, 0, stranger)
		for index := range f.Rolls[0].Len() - 1 {
			keys = append(keys, f.Rolls[0].Key(index))
		}
		invitations := must.Get(shuffle.ForgeRoster(f.Signer(0, 0), b.Roster.Header, joins).Invitations(must.Get(federation.NewRoll(keys))))
		_, err := b.Seats[0].Commit(invitations.For(0), b.Seats[0].NewToken)
		want(t, err, shuffle.ErrInvalid)
	})
}

// Neither the voter nor the transcript shows this lie. The seating does, and
// package pledge has the other replicas look at it.
func TestOpenedJoinsSeatedAgainGiveAwayANeighbour(t *testing.T) {
	const victim = 30
	f, b := town(), newBatch(60)
	opened := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: f, Voters: span(100, 20), Term: b.Term}))
	joins, stale := slices.Clone(b.Roster.Joins), make([]int, 12)
	for i := range 6 {
		stale[i], stale[6+i] = victim-1-2*i, victim+1+2*i
	}
	for i, place := range stale {
		joins[place] = opened.Roster.Joins[i]
	}
	honest := b.Roster
	b.Roster = shuffle.ForgeRoster(f.Signer(0, 0), honest.Header, joins)
	b.Run = shuffle.NewRun(f.Signer(0, 0), b.Roster)
	invitations := must.Get(b.Roster.Invitations(f.Rolls[0]))
	for place, s := range b.Seats {
		s.Invitation = invitations.For(place)
	}
	transcript, _, err := b.Play(stale, nil)
	check(t, err)
	checkIssued(t, b, transcript, stale...)

	office := coalition(b, nil)
	for i, place := range stale {
		office.Learn(place, opened.Seats[i].Member)
	}
	if !slices.Contains(office.Exposed(nil), victim) {
		t.Fatal("twelve opened mail keys did not expose the voter")
	}
	seated := must.Get(shuffle.CheckSeating(f.Manifest, 0, b.Roster.Run, b.Roster.Seating()))
	if before := must.Get(shuffle.CheckSeating(f.Manifest, 0, opened.Roster.Run, opened.Roster.Seating())); seated[stale[0]] != before[0] {
		t.Fatal("the seatings do not show that the join sat twice")
	}
	_, err = shuffle.CheckSeating(f.Manifest, 0, b.Roster.Run, honest.Seating())
	want(t, err, shuffle.ErrInvalid)
}

func TestNoByteOfAnInvitationCanChange(t *testing.T) {
	b := newBatch(30)
	s := b.Seats[3]
	flips(s.Invitation, 3, func(at int, changed []byte) {
		if _, err := s.Commit(changed, s.NewToken); err == nil {
			t.Fatalf("byte %d changed unnoticed", at)
		}
	})
	check(t, b.Commit())
}

func TestMemberGivesNoSeedsForAListThatIsolatesIt(t *testing.T) {
	b, signer := newBatch(60), town().Signer(0, 0)
	check(t, b.Commit())
	s := b.Seats[30]
	_, err := s.Vector(shuffle.ForgeList(signer, b.Roster, 30, span(31, 9)...))
	want(t, err, shuffle.ErrVoid)
	_, err = s.Vector(shuffle.ForgeList(town().Signer(1, 0), b.Roster, 30))
	want(t, err, shuffle.ErrInvalid)

	// The thinnest list that it takes leaves it eight pads, and it takes only one list.
	thin := must.Get(s.Vector(shuffle.ForgeList(signer, b.Roster, 30, slices.Concat(span(18, 8), span(35, 8))...)))
	if seeds := len(must.Get(shuffle.ParseVector(thin)).Seeds); seeds != 16 {
		t.Fatalf("%d seeds", seeds)
	}
	_, err = s.Vector(b.Lists[30])
	want(t, err, shuffle.ErrOutOfTurn)
	// Whoever was shown another list cannot be a member, and helps with no status.
	want(t, b.Run.AddVector(30, thin), shuffle.ErrInvalid)
	check(t, b.Vector(30))
	_, err = s.Shares(b.Run.ForgeStatus(31))
	want(t, err, shuffle.ErrInvalid)
}

func TestMemberAnswersOneStatusOnly(t *testing.T) {
	b := newBatch(60)
	check(t, b.Commit())
	check(t, b.Vector())
	s := b.Seats[30]
	_, err := s.Shares(b.Run.ForgeStatus(span(31, 9)...))
	want(t, err, shuffle.ErrVoid)
	first := b.Run.ForgeStatus(31, 32)
	if !slices.Equal(must.Get(s.Shares(first)), must.Get(s.Shares(first))) {
		t.Fatal("a fallback relay gets other shares")
	}
	_, err = s.Shares(b.Run.ForgeStatus(33, 34))
	want(t, err, shuffle.ErrInvalid)
	// Having helped to rebuild a key, it casts in no batch that counts that key's owner.
	want(t, s.Issued(shuffle.AllPlaces(60), polynomials(b, span(0, 60))), shuffle.ErrInvalid)
}

func TestMemberCastsOnlyInACrowdThatHoldsItsToken(t *testing.T) {
	b := newBatch(30)
	_, result, err := b.Play([]int{29}, nil)
	check(t, err)
	s, all := b.Seats[0], shuffle.AllPlaces(30)
	want(t, s.Issued(shuffle.Without(all, span(19, 11)...), polynomials(b, span(0, 19))), shuffle.ErrVoid)
	want(t, s.Issued(result.Members, polynomials(b, span(0, 1))), shuffle.ErrInvalid)
	want(t, s.Issued(shuffle.Without(result.Members, 1), polynomials(b, span(1, 28))), shuffle.ErrInvalid)
	want(t, s.Issued(all, result.Polynomials), shuffle.ErrInvalid)
	check(t, s.Issued(result.Members, result.Polynomials))
}
