package shuffle

import (
	"encoding/hex"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/sig"
)

func TestFieldAgreesWithBigIntegers(t *testing.T) {
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1))
	random := rand.New(rand.NewPCG(1, 1))
	words := []uint64{0, 1, 2, low63 - 1, low63, 1 << 63, 1<<64 - 2, 1<<64 - 1, random.Uint64(), random.Uint64(), random.Uint64()}
	number := func(a element) *big.Int { return new(big.Int).SetBytes(a.append(nil)) }
	agree := func(op string, got element, want *big.Int) {
		if number(got).Cmp(want.Mod(want, p)) != 0 {
			t.Fatalf("%s gave %v, want %v", op, number(got), want)
		}
	}
	var values []element
	for _, hi := range words {
		for _, lo := range words {
			values = append(values, reduce(hi, lo))
			agree("reduce", reduce(hi, lo), number(element{hi, lo}))
		}
	}
	for _, a := range values {
		for _, b := range values {
			agree("add", a.add(b), new(big.Int).Add(number(a), number(b)))
			agree("sub", a.sub(b), new(big.Int).Sub(number(a), number(b)))
			agree("mul", a.mul(b), new(big.Int).Mul(number(a), number(b)))
		}
		if a != (element{}) {
			agree("inverse", a.inverse(), new(big.Int).ModInverse(number(a), p))
		}
	}
}

func TestATagHasOneSpelling(t *testing.T) {
	tag := Tag{15: 5}
	alias := Tag{0: 0x80, 15: 4} // 5 + p
	if p := NewPolynomial([]Tag{tag}); !p.IsRoot(tag) || p.IsRoot(alias) || (Polynomial{}).IsRoot(tag) {
		t.Fatal("wrong roots")
	}
}

// randomShares returns a secret of version 1 and some of its shares, in any order.
func randomShares(random *rand.Rand, count int) (secret element, shares []share) {
	var coefficients [threshold]element
	for i := range coefficients {
		coefficients[i] = reduce(random.Uint64(), random.Uint64())
	}
	for _, slot := range random.Perm(2 * reach)[:count] {
		s := share{slot: slot}
		for _, c := range slices.Backward(coefficients[:]) {
			s.value = s.value.mul(small(slot + 1)).add(c)
		}
		shares = append(shares, s)
	}
	return coefficients[0], shares
}

func TestAnyTwelveSharesRebuildAKeyAndElevenDoNot(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 50 {
		secret, shares := randomShares(random, threshold)
		if interpolate(shares) != secret || interpolate(shares[1:]) == secret {
			t.Fatal("wrong threshold")
		}
	}
}

func TestOneWrongShareAmongMoreThanTwelveIsNoticed(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 200 {
		_, shares := randomShares(random, threshold+random.IntN(reach+1))
		slices.SortFunc(shares, func(a, b share) int { return a.slot - b.slot })
		if !onOnePolynomial(shares) {
			t.Fatalf("%d true shares were refused", len(shares))
		}
		wrong := &shares[random.IntN(len(shares))]
		if wrong.value = wrong.value.add(one); onOnePolynomial(shares) != (len(shares) == threshold) {
			t.Fatalf("a wrong share among %d was misjudged", len(shares))
		}
	}
}

func TestWeakKeysAreThoseThatAgreeOnNothing(t *testing.T) {
	own := sig.NewExchange([32]byte{1, 2, 3})
	pMinusOne, _ := hex.DecodeString("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f")
	keys := append(slices.Clone(smallOrder), sig.ExchangeKey(pMinusOne), own.Public, sig.ExchangeKey{2}, sig.ExchangeKey{9})
	for _, key := range keys {
		if _, ok := own.Agree(key); ok == weak(key) {
			t.Errorf("%x: weak is %v", key, weak(key))
		}
		if key[31] |= 0x80; !weak(key) {
			t.Errorf("%x is a second spelling", key)
		}
	}
}

func TestCrowdRuleCountsEveryWindowOfTheRing(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 3000 {
		s, thin := AllPositions(20+random.IntN(30)), false
		for range random.IntN(s.size) {
			s = Without(s, random.IntN(s.size))
		}
		for start := range s.size {
			count := 0
			for i := range reach {
				if s.Has((start + i) % s.size) {
					count++
				}
			}
			thin = thin || count < survivors
		}
		if (s.CheckCrowd(0) != nil) != thin {
			t.Fatalf("%v: thin is %v", slices.Collect(s.All()), thin)
		}
	}
}

// The values are those of version 2, and were computed with Python and OpenSSL.
func TestWorkedExample(t *testing.T) {
	var run RunID
	for i := range run {
		run[i] = byte(i)
	}
	first, second := TagOf(run, 5, sig.PublicKey{}), TagOf(run, 6, sig.PublicKey{})
	pad := newSum(shape{size: 1, lanes: 1})
	pad.addPad(run, 0, 1)
	for want, got := range map[string][]byte{
		"399da8e3f15920a2f366325084e24b6f7436419134a3f22129d2719d95721d77":     slices.Concat(first[:], second[:]),
		"0002522c158ada02ed3be2c75c11e5ab9718422a0a9b15ac4f7ecf7ff1dc1ff96a7f": NewPolynomial([]Tag{first, second}).Append(nil),
		"729000b62a499fd0a9f39a6add2e7781705d76ae4ab99fe5a6f69b3148c2363e":     appendElements(nil, pad.elements),
		"7e449696bf0facaafd5c0d8dd8565b20725f57e4a4589ac2ccb57bd64d3af43a":     appendElements(nil, checksumOf(envelopeHashV2(run, 3, make(Envelope, envelopeSizeV2)))[:2]),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestPolynomialsMeetExactlyIfTheyShareATag(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	some := func(most int) (tags []Tag) { // of few, so that they repeat, and zero is among them
		for range random.IntN(most + 1) {
			tags = append(tags, Tag{3: byte(random.IntN(40))})
		}
		return tags
	}
	for range 2000 {
		a, b, known := some(12), some(5), some(30)
		rest := NewPolynomial(slices.Concat(b, known)).Without(known)
		if !slices.Equal(rest.coefficients, NewPolynomial(b).coefficients) {
			t.Fatalf("%v and %v, without the latter, give %v", b, known, rest)
		}
		if share := slices.ContainsFunc(a, func(x Tag) bool { return slices.Contains(b, x) }); NewPolynomial(a).Meets(rest) != share {
			t.Fatalf("%v and %v share a tag: %t", a, b, share)
		}
	}
}
