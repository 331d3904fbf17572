package elgamal

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/internal/base/group"
	"referendum/sig"
)

// A question is a key with both its secret parts.
type question struct {
	*Key
	office, holders *SecretPart
}

var (
	testScope = Scope([32]byte{1}, 2, 3)
	closing   = sig.Digest{4}
)

func newQuestion(t testing.TB, scope sig.Digest, choices int) question {
	t.Helper()
	q := question{office: Derive([32]byte{5}, scope, Office, choices), holders: Derive([32]byte{6}, scope, Holders, choices)}
	var err error
	if q.Key, err = NewKey(scope, choices, q.office.Public(), q.holders.Public()); err != nil {
		t.Fatal(err)
	}
	return q
}

func secretOf(i int) Secret { return sig.Hash([32]byte{}, "test", fmt.Append(nil, i)) }

// vote returns ballots of random choices, and their counts.
func (q question) vote(n int) (ballots []Ballot, counts []uint64) {
	random := rand.New(rand.NewPCG(uint64(n), 1))
	counts = make([]uint64, q.Choices())
	for i := range n {
		choice := random.IntN(q.Choices())
		ballots = append(ballots, q.Encrypt(secretOf(i), choice))
		counts[choice]++
	}
	return ballots, counts
}

func (q question) shares(t testing.TB, sum Sum) (office, holders Share) {
	t.Helper()
	office, err := q.office.Share(closing, sum)
	holders, other := q.holders.Share(closing, sum)
	if err := errors.Join(err, other); err != nil {
		t.Fatal(err)
	}
	return office, holders
}

func (q question) wantCounts(t *testing.T, sum Sum, want []uint64) {
	t.Helper()
	var ballots uint64
	for _, count := range want {
		ballots += count
	}
	office, holders := q.shares(t, sum)
	if got, err := q.Decrypt(closing, sum, ballots, office, holders); err != nil || !slices.Equal(got, want) {
		t.Fatalf("decrypted %v, %v; want %v", got, err, want)
	}
	if err := q.CheckCounts(closing, sum, want, office, holders); err != nil {
		t.Fatal(err)
	}
}

func TestTheSumDecryptsToTheCounts(t *testing.T) {
	for _, choices := range []int{1, 2, 3, 9, MaxChoices} {
		for _, n := range []int{0, 1, 23} {
			q := newQuestion(t, testScope, choices)
			ballots, counts := q.vote(n)
			first, bad := q.Verify(ballots[:n/2])
			second, worse := q.Verify(ballots[n/2:])
			sum, err := Add(EmptySum(choices), first, second)
			if bad != nil || worse != nil || err != nil {
				t.Fatalf("%d ballots of %d choices: %v, %v, %v", n, choices, bad, worse, err)
			}
			q.wantCounts(t, sum, counts)
		}
	}
}

// plainSum returns a sum with any counts, and the r of a secret.
func (q question) plainSum(secret Secret, counts []number) Sum {
	r := secret.r()
	sum := group.AppendPoints(nil, group.TimesBase(&r))
	for j, y := range q.points {
		sum = group.AppendPoints(sum, new(point).Add(new(point).Mul(y.Point, group.Factor(&r)), group.TimesBase(&counts[j])))
	}
	return sum
}

func numbers(values ...int64) []number {
	xs := make([]number, len(values))
	for i, v := range values {
		if xs[i] = *group.Small(uint64(max(v, -v))); v < 0 {
			xs[i].Negate(&xs[i])
		}
	}
	return xs
}

func TestLargeCounts(t *testing.T) {
	q := newQuestion(t, testScope, 3)
	for _, c := range [][3]int64{{22_000_000, 0, 0}, {0, 0, MaxBallots}, {99, 100, 9801}} {
		q.wantCounts(t, q.plainSum(secretOf(0), numbers(c[:]...)), []uint64{uint64(c[0]), uint64(c[1]), uint64(c[2])})
	}
}

func TestOnlyItsSecretOpensABallot(t *testing.T) {
	q := newQuestion(t, testScope, 4)
	for choice := range 4 {
		b := q.Encrypt(secretOf(choice), choice)
		if got, ok := q.Open(b, secretOf(choice)); !ok || got != choice || b.Token() != secretOf(choice).Token() {
			t.Errorf("choice %d opens as %d, %t", choice, got, ok)
		}
		if _, ok := q.Open(b, secretOf(9)); ok {
			t.Error("another secret opens it")
		}
		q.wantCounts(t, b.Sum(), slices.Insert(make([]uint64, 3), choice, 1))
	}
}

func TestABallotHoldsExactlyOneChoice(t *testing.T) {
	q, secret := newQuestion(t, testScope, 3), secretOf(0)
	r := secret.r()
	for _, m := range [][]int64{{0, 0, 0}, {1, 1, 0}, {2, 0, 0}, {2, -1, 0}, {1, 1, -1}, {0, 0, 1}} {
		honest := slices.Equal(m, []int64{0, 0, 1}) // the control
		for _, claimed := range [][]int64{m, {0, 0, 1}} {
			b := q.prove(Ballot(q.plainSum(secret, numbers(m...))), &r, numbers(claimed...), group.Times)
			_, bad := q.Verify([]Ballot{b})
			if _, opens := q.Open(b, secret); (bad == nil) != honest || opens != honest {
				t.Errorf("%v, proved as %v: false ones %v, opens %t", m, claimed, bad, opens)
			}
		}
	}
}

func TestACiphertextHidesNoGenerator(t *testing.T) {
	q, secret := newQuestion(t, testScope, 3), secretOf(0)
	r, m := secret.r(), numbers(1, 0, 0)
	for at := range 4 {
		for _, junk := range generators(3) {
			points, _ := group.DecodePoints(q.plainSum(secret, m))
			points[at].Add(points[at], junk.Point)
			if _, bad := q.Verify([]Ballot{q.prove(group.AppendPoints(nil, points...), &r, m, group.Times)}); bad == nil {
				t.Errorf("point %d hides a generator", at)
			}
		}
	}
}

func TestVerifyNamesEachFalseBallot(t *testing.T) {
	q := newQuestion(t, testScope, 3)
	ballots, _ := q.vote(60)
	var want []int
	spoil := func(b Ballot) { ballots[2*len(want)], want = b, append(want, 2*len(want)) }
	for at := 0; at < BallotSize(3); at += size {
		flipped, swapped := slices.Clone(ballots[1]), slices.Clone(ballots[1])
		flipped[at] ^= 1
		copy(swapped[at:], ballots[3][at:at+size])
		spoil(flipped)
		spoil(swapped)
	}
	spoil(nil)
	spoil(ballots[1][1:])
	spoil(newQuestion(t, Scope([32]byte{1}, 2, 4), 3).Encrypt(secretOf(0), 0))
	counts := make([]uint64, 3)
	for i, b := range ballots {
		if !slices.Contains(want, i) {
			choice, _ := q.Open(b, secretOf(i))
			counts[choice]++
		}
	}
	sum, bad := q.Verify(ballots)
	if !slices.Equal(bad, want) {
		t.Fatalf("named %v, want %v", bad, want)
	}
	q.wantCounts(t, sum, counts)
}

func TestAPartCannotCancelTheOther(t *testing.T) {
	q := newQuestion(t, testScope, 3)
	var cancelling Part
	for j, p := range q.parts[Holders].points {
		cancelling = group.AppendPoints(cancelling, new(point).Sub(q.parts[Office].points[j], p))
	}
	cancelling = q.office.appendProof(cancelling, possession(q.office.context, cancelling), nil)
	for name, part := range map[string]Part{
		"cancelling": cancelling, "the holders' own": q.holders.Public(), "short": q.office.Public()[1:],
		"of another question": Derive([32]byte{5}, Scope([32]byte{1}, 2, 4), Office, 3).Public(),
	} {
		if _, err := NewKey(testScope, 3, part, q.holders.Public()); !errors.Is(err, ErrFalse) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoKeyServesTwice(t *testing.T) {
	seen := map[[size]byte]bool{}
	for _, scope := range []sig.Digest{testScope, Scope([32]byte{2}, 2, 3), Scope([32]byte{1}, 3, 3), Scope([32]byte{1}, 2, 4)} {
		for _, side := range []Side{Office, Holders} {
			for p := range slices.Chunk(Derive([32]byte{5}, scope, side, 3).points, size) {
				seen[[size]byte(p)] = true
			}
		}
	}
	if len(seen) != 4*2*3 {
		t.Errorf("%d distinct points", len(seen))
	}
}

func TestFalseSharesAndCountsAreRefused(t *testing.T) {
	q := newQuestion(t, testScope, 3)
	ballots, counts := q.vote(9)
	sum, _ := q.Verify(ballots)
	office, holders := q.shares(t, sum)
	other, _ := q.shares(t, ballots[0].Sum())
	errs := []error{
		q.CheckShare(Holders, closing, sum, office),
		q.CheckShare(Office, sig.Digest{}, sum, office),
		q.CheckShare(Office, closing, sum, other),
		q.CheckShare(Office, closing, sum[1:], office),
		q.CheckCounts(closing, sum, []uint64{counts[0] + 1, counts[1] - 1, counts[2]}, office, holders),
		q.CheckCounts(closing, sum, counts[:2], office, holders),
	}
	for at := 0; at < len(office); at += size {
		errs = append(errs, q.CheckShare(Office, closing, sum, slices.Concat(office[:at], other[at:at+size], office[at+size:])))
	}
	for _, n := range []uint64{8, 10, 1 << 62} {
		_, err := q.Decrypt(closing, sum, n, office, holders)
		errs = append(errs, err)
	}
	for i, err := range errs {
		if !errors.Is(err, ErrFalse) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func FuzzNothingElseIsTrue(f *testing.F) {
	q := newQuestion(f, testScope, 3)
	ballot, part := q.Encrypt(secretOf(0), 1), q.office.Public()
	share, _ := q.shares(f, ballot.Sum())
	for _, seed := range [][]byte{ballot, part, share} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		_, badPart := checkPart(testScope, Office, 3, b)
		if _, bad := q.Verify([]Ballot{b}); (bad == nil) != slices.Equal(b, ballot) ||
			(badPart == nil) != slices.Equal(b, part) ||
			(q.CheckShare(Office, closing, ballot.Sum(), b) == nil) != slices.Equal(b, share) {
			t.Fatal("wrong verdict")
		}
	})
}
