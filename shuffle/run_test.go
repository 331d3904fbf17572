package shuffle_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// town has two offices, two referenda and the lowest floor.
var town = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(333, 40)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Question: "Rail?"}, {ID: "park", Question: "Park?"}}
	return federationtest.New(spec)
})

// memo makes the many tests that seat the same voters quick.
var memo = sig.NewMemo(1 << 16)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func newBatch(size int) *shuffletest.Batch {
	return must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(size), Term: 7, Memo: memo}))
}

// span returns count places in a row.
func span(from, count int) []int { return shuffletest.First(from + count)[from:] }

func tagOf(b *shuffletest.Batch, place, lane int) shuffle.Tag {
	return shuffle.TagOf(b.Roster.Run, b.Lanes[lane], b.Seats[place].Tokens[lane].Public())
}

func checkTranscript(b []byte) (shuffle.Result, error) {
	transcript, err := shuffle.ParseTranscript(b)
	if err != nil {
		return shuffle.Result{}, err
	}
	return transcript.Check(town().Manifest, 0, town().Rolls[0])
}

// checkIssued fails unless a transcript issues exactly the tokens of those who stayed.
func checkIssued(t *testing.T, b *shuffletest.Batch, transcript []byte, gone ...int) {
	t.Helper()
	result, err := checkTranscript(transcript)
	check(t, err)
	if result.Run != b.Roster.Run || result.Run.Term() != b.Term || !slices.Equal(result.Lanes, b.Lanes) ||
		result.Members != shuffle.Without(shuffle.AllPlaces(len(b.Seats)), gone...) {
		t.Fatalf("wrong result %+v", result)
	}
	members := slices.Collect(result.Members.All())
	for lane, p := range result.Polynomials {
		var tags []shuffle.Tag
		for _, place := range members {
			tags = append(tags, tagOf(b, place, lane))
		}
		if !bytes.Equal(p.Append(nil), shuffle.NewPolynomial(tags).Append(nil)) {
			t.Fatalf("the roots of lane %d are not the members' tags", lane)
		}
	}
	for i, place := range members {
		check(t, b.Seats[place].Issued(result.Members, result.Polynomials))
		if town().Rolls[0].Key(result.Voters[i]) != b.Seats[place].Credential.Public() {
			t.Fatalf("place %d spends another's entitlement", place)
		}
	}
}

func TestRunIssuesTheTokensOfThoseWhoStay(t *testing.T) {
	for _, c := range []struct {
		size               int
		noCommit, noVector []int
	}{
		{size: 20},
		{24, []int{0, 23}, []int{1, 12}},
		{25, []int{3}, []int{24}},
		{26, []int{13}, []int{0, 25}},
		{100, span(96, 4), span(0, 4)},
		{federation.MaxBatch, []int{5, 199}, []int{0, 100}},
	} {
		t.Run(fmt.Sprint(c.size), func(t *testing.T) {
			b := newBatch(c.size)
			transcript, _, err := b.Play(c.noCommit, c.noVector)
			check(t, err)
			checkIssued(t, b, transcript, slices.Concat(c.noCommit, c.noVector)...)
		})
	}
}

func TestRandomDropoutsAtEveryStepNeedNoRerun(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := newBatch(30 + random.IntN(40))
		order, n := random.Perm(len(b.Seats)), len(b.Seats)/12 // 8% a step
		check(t, b.Commit(order[:n]...))
		check(t, b.Vector(order[n:2*n]...))
		check(t, b.Recover(order[2*n:3*n]...))
		transcript, _, err := b.Decode()
		check(t, err)
		checkIssued(t, b, transcript, order[:2*n]...)
	}
}

func TestMemoChangesNoByte(t *testing.T) {
	shared := newBatch(30)
	config := shared.Config
	config.Memo = nil
	with, _, err := shared.Play([]int{1}, []int{2})
	check(t, err)
	without, _, err := must.Get(shuffletest.NewBatch(config)).Play([]int{1}, []int{2})
	if check(t, err); !bytes.Equal(with, without) {
		t.Fatal("the transcripts differ")
	}
}

func TestThinRunIsVoid(t *testing.T) {
	for name, c := range map[string]struct {
		size               int
		noCommit, noVector []int
	}{
		"below the floor at the commits": {22, []int{0, 5, 10}, nil},
		"below the floor at the vectors": {22, []int{0, 5}, []int{10}},
		"nine of twelve places gone":     {60, span(56, 4), span(0, 5)},
		"too few to rebuild a key":       {60, slices.Concat(span(10, 7), span(30, 6)), []int{21, 22, 23, 9}},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(c.size)
			_, _, err := b.Play(c.noCommit, c.noVector)
			want(t, err, shuffle.ErrVoid)
			_, _, err = b.Decode()
			want(t, err, shuffle.ErrOutOfTurn)
		})
	}
}

func TestFalseSignatureOnlyCostsItsSenderThePlace(t *testing.T) {
	b := newBatch(30)
	for place, kind := range map[int]protocol.Kind{3: protocol.KindCommit, 9: protocol.KindVector} {
		b.Seats[place].Rewrite = func(frame []byte) []byte {
			if protocol.Kind(frame[0]) == kind {
				frame[len(frame)-20] ^= 1
			}
			return frame
		}
	}
	transcript, _, err := b.Play(nil, nil)
	check(t, err)
	checkIssued(t, b, transcript, 3, 9)
}

func TestRunRefusesMessagesOutOfPlace(t *testing.T) {
	b := newBatch(30)
	commit := must.Get(b.Seats[0].Commit(b.Seats[0].Invitation, b.Seats[0].NewToken))
	want(t, b.Run.AddCommit(1, commit), shuffle.ErrInvalid)
	want(t, b.Run.AddCommit(30, commit), shuffle.ErrOutOfTurn)
	want(t, newBatch(31).Run.AddCommit(0, commit), shuffle.ErrInvalid)
	check(t, b.Run.AddCommit(0, commit))
	want(t, b.Run.AddCommit(0, commit), shuffle.ErrOutOfTurn)
	check(t, b.Commit(0))
	vector := must.Get(b.Seats[0].Vector(b.Lists[0]))
	want(t, b.Run.AddVector(1, vector), shuffle.ErrInvalid)
	want(t, b.Run.AddOpening(must.Get(b.Seats[0].Opening())), shuffle.ErrOutOfTurn)
	check(t, b.Vector(0))
	want(t, b.Run.AddKey(make([]byte, 19)), shuffle.ErrInvalid)
	if b.Run.Recovered() {
		t.Fatal("a wrong key counted")
	}
}

func TestRelayPassesOverJunkAndRepeatedShares(t *testing.T) {
	b := newBatch(40)
	b.Run.Gather = 120 * time.Millisecond
	check(t, b.Commit())
	check(t, b.Vector(20))
	recovery := must.Get(shuffle.NewRecovery(town().Manifest, 0, b.Status))
	for i, place := range shuffle.Neighbours(20, 40) {
		body := must.Get(b.Seats[place].Shares(b.Status))
		junk := slices.Clone(body)
		junk[len(junk)-1] ^= 1
		keys := slices.Concat(must.Get(recovery.AddShares(junk)), must.Get(recovery.AddShares(body)), must.Get(recovery.AddShares(body)))
		if (len(keys) == 1) != (i == 11) {
			t.Fatalf("share %d gave %d keys", i+1, len(keys))
		}
	}
	check(t, b.Run.AddKey(recovery.Keys()[0]))
	if !b.Run.Recovered() || recovery.Run() != b.Roster.Run || recovery.Members() != b.Run.Members() || recovery.Gather() != b.Run.Gather {
		t.Fatal("not recovered, or the relay misread the status")
	}
	for place := range 40 {
		if recovery.Concerns(place) != (place == 20 || slices.Contains(shuffle.Neighbours(20, 40), place)) {
			t.Errorf("the status concerns place %d: %v", place, recovery.Concerns(place))
		}
	}
	_, err := shuffle.NewRecovery(town().Manifest, 1, b.Status)
	want(t, err, shuffle.ErrInvalid)
}

func TestRestoredMemberCastsOrOpensButNeverBoth(t *testing.T) {
	b := newBatch(20)
	_, result, err := b.Play(nil, nil)
	check(t, err)
	restore := func(m *shuffle.Member) *shuffle.Member {
		return must.Get(shuffle.RestoreMember(shuffle.MemberConfig{Manifest: town().Manifest}, m.Encode()))
	}
	caster, opener := restore(b.Seats[0].Member), restore(b.Seats[0].Member)
	check(t, caster.Issued(result.Members, result.Polynomials))
	_, err = restore(caster).Opening()
	want(t, err, shuffle.ErrOutOfTurn)
	check(t, restore(caster).Issued(result.Members, result.Polynomials))

	if !bytes.Equal(must.Get(opener.Opening()), must.Get(b.Seats[0].Opening())) {
		t.Fatal("the restored member opens other keys")
	}
	want(t, restore(opener).Issued(result.Members, result.Polynomials), shuffle.ErrLeftOut)
	if _, err := shuffle.RestoreMember(shuffle.MemberConfig{Manifest: town().Manifest, Office: 1}, caster.Encode()); err == nil {
		t.Fatal("restored at another office")
	}
}

// flips calls try with data changed in one bit of each stride-th byte.
func flips(data []byte, stride int, try func(at int, changed []byte)) {
	for at := 0; at < len(data); at += stride {
		changed := slices.Clone(data)
		changed[at] ^= 1 << (at % 8)
		try(at, changed)
	}
}

func TestNoByteOfATranscriptCanChange(t *testing.T) {
	b := must.Get(shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(22), Lanes: []int{1}, Memo: memo}))
	transcript, _, err := b.Play([]int{1}, []int{0})
	check(t, err)
	// Every byte up to the second member, and a sample of the rest.
	for _, c := range []struct{ end, stride int }{{700, 1}, {len(transcript), 29}} {
		flips(transcript[:c.end], c.stride, func(at int, changed []byte) {
			if _, err := checkTranscript(append(changed, transcript[c.end:]...)); err == nil {
				t.Fatalf("byte %d changed unnoticed", at)
			}
		})
	}
	if _, err := must.Get(shuffle.ParseTranscript(transcript)).Check(town().Manifest, 1, town().Rolls[0]); err == nil {
		t.Fatal("accepted as another office's")
	}
}
