package shuffle

import (
	"crypto/subtle"
	"slices"

	"referendum/sig"
	"referendum/wire"
)

// In runs of version 1, each member dealt shares of its pad key to its neighbours.

// threshold is how many neighbours' shares rebuild a pad key.
const threshold = 12

// padKeyV1 returns the pad key that comes from a secret of one element.
func padKeyV1(credential sig.PublicKey, secret element) sig.Exchange {
	return sig.NewExchange(sig.Hash(credential, "pad key", secret.append(nil)))
}

// A share is one point of the polynomial of degree threshold−1 whose value at
// zero is a dealer's pad secret (Shamir's scheme). The neighbour in slot s
// holds the value at s+1.
type share struct {
	slot  int
	value element
}

// A shareBlock is a share under encryption, or the hash of one.
type shareBlock = [elementSize]byte

// A dealtShare is what a commit says of one neighbour's share.
type dealtShare struct {
	sealed shareBlock // only the two mail keys open it
	hash   shareBlock // lets a relay tell the true share from junk
}

// interpolate returns the value at zero of the polynomial through shares, whose
// slots must differ. It keeps the sum as a fraction, to invert only once.
func interpolate(shares []share) element {
	numerator, denominator := element{}, one
	for i, s := range shares {
		above, below := s.value, one
		for j, t := range shares {
			if j != i {
				above = above.mul(small(t.slot + 1))
				below = below.mul(small(t.slot).sub(small(s.slot)))
			}
		}
		numerator = numerator.mul(below).add(above.mul(denominator))
		denominator = denominator.mul(below)
	}
	return numerator.mul(denominator.inverse())
}

// onOnePolynomial reports whether threshold or more shares, by ascending slot, lie
// on a polynomial of degree below threshold. Each round of divided differences
// lowers the degree by one, so then threshold rounds leave only zeros.
func onOnePolynomial(shares []share) bool {
	d, inverse := make([]element, len(shares)), inverses()
	for i, s := range shares {
		d[i] = s.value
	}
	for round := 1; round <= threshold; round++ {
		for i := range len(d) - 1 {
			d[i] = d[i+1].sub(d[i]).mul(inverse[shares[i+round].slot-shares[i].slot])
		}
		d = d[:len(d)-1]
	}
	return !slices.ContainsFunc(d, func(e element) bool { return e != element{} })
}

// rebuild returns the pad key that the first threshold shares give. It reports
// false if that is not the key that the dealer joined with.
func rebuild(shares []share, join *joinV1) (sig.Exchange, bool) {
	key := padKeyV1(join.credential, interpolate(shares[:threshold]))
	return key, key.Public == join.pad
}

func (s share) hash(run RunID, dealer int) shareBlock {
	var buffer [4 + elementSize]byte
	d := sig.Hash(run, "share hash", s.value.append(append(buffer[:0], pair(dealer, s.slot)...)))
	return shareBlock(d[:])
}

// openShare decrypts the share that dealer dealt to holder, who is in that slot,
// with what their mail keys agree on.
func openShare(sealed shareBlock, run RunID, dealer, holder, slot int, agreed [32]byte) share {
	mask := sig.Hash(run, "share mask", pair(dealer, holder), agreed[:])
	subtle.XORBytes(sealed[:], sealed[:], mask[:])
	return share{slot, elementOf(sealed[:])}
}

// readElement reads an element, which must be below p.
func readElement(r *wire.Reader) element {
	var b [elementSize]byte
	r.Fill(b[:])
	if !canonical(b[:]) {
		r.Fail("a number is out of the field")
	}
	return elementOf(b[:])
}

// readSpoilt reads shares that are said to prove that a dealer dealt something
// other than its pad secret.
func readSpoilt(r *wire.Reader, dealer int) (shares []share) {
	if r.U16() != dealer || !r.Bool() {
		r.Fail("the spoilt shares are not those of position %d", dealer)
	}
	for i := range threshold {
		shares = append(shares, share{r.U8(), readElement(r)})
		if i > 0 && shares[i].slot <= shares[i-1].slot {
			r.Fail("shares are repeated or out of order")
		}
	}
	return shares
}

// provesSpoilt reports whether the dealer signed the hashes of some shares, and
// they do not rebuild its key. Those of an honest dealer always do.
func (p *positionV1) provesSpoilt(run RunID, dealer int) bool {
	for _, s := range p.spoilt {
		if s.slot >= len(p.shares) || s.hash(run, dealer) != p.shares[s.slot].hash {
			return false
		}
	}
	_, ok := rebuild(p.spoilt, &p.joinV1)
	return !ok
}
