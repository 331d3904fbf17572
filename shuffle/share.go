package shuffle

import (
	"crypto/subtle"
	"slices"

	"referendum/sig"
	"referendum/wire"
)

// A share is one point of the polynomial of degree threshold−1 whose value at
// zero is a dealer's pad secret (Shamir's scheme). The neighbour in slot s
// holds the value at s+1.
type share struct {
	slot  int
	value element
}

// A shareBlock is a share under encryption, or the hash of one.
type shareBlock = [elementSize]byte

// A DealtShare is what a commit says of one neighbour's share.
type DealtShare struct {
	Sealed shareBlock // only the two mail keys open it
	Hash   shareBlock // lets a relay tell the true share from junk
}

// evaluate returns the share in a slot, from coefficients that start with the secret.
func evaluate(coefficients *[threshold]element, slot int) share {
	x, y := small(slot+1), element{}
	for i := threshold - 1; i >= 0; i-- {
		y = y.mul(x).add(coefficients[i])
	}
	return share{slot, y}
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

// rebuild returns the pad secret and key that the first threshold shares give.
// It reports false if that is not the key that the dealer joined with.
func rebuild(shares []share, credential sig.PublicKey, pad sig.ExchangeKey) (element, sig.Exchange, bool) {
	secret := interpolate(shares[:threshold])
	key := padKey(credential, secret)
	return secret, key, key.Public == pad
}

func (s share) hash(run RunID, dealer int) shareBlock {
	var buffer [4 + elementSize]byte
	d := sig.Hash(run, "share hash", s.value.append(append(buffer[:0], pair(dealer, s.slot)...)))
	return shareBlock(d[:])
}

// maskShare encrypts or decrypts a share under what two mail keys agree on. The
// mask serves once: it is bound to the run and the direction.
func maskShare(block shareBlock, run RunID, dealer, holder int, agreed [32]byte) shareBlock {
	mask := sig.Hash(run, "share mask", pair(dealer, holder), agreed[:])
	subtle.XORBytes(block[:], block[:], mask[:])
	return block
}

// openShare decrypts the share that dealer dealt to holder, who is in that slot.
func openShare(sealed shareBlock, run RunID, dealer, holder, slot int, agreed [32]byte) share {
	plain := maskShare(sealed, run, dealer, holder, agreed)
	return share{slot, elementOf(plain[:])}
}

// readElement reads an element, which must be below p.
func readElement(r *wire.Reader) element {
	var b [elementSize]byte
	if r.Fill(b[:]); !canonical(b[:]) {
		r.Fail("a number is out of the field")
	}
	return elementOf(b[:])
}

// A keyItem is what a relay makes of a missing member's shares: its pad secret,
// or else shares that prove that it dealt something other than its pad secret.
type keyItem struct {
	dealer int
	secret element
	spoilt []share // threshold of them, by ascending slot; or nil
}

func (k keyItem) append(b []byte) []byte {
	b = wire.AppendBool(wire.AppendU16(b, k.dealer), k.spoilt != nil)
	if k.spoilt == nil {
		return k.secret.append(b)
	}
	for _, s := range k.spoilt {
		b = s.value.append(wire.AppendU8(b, s.slot))
	}
	return b
}

func readKeyItem(r *wire.Reader) keyItem {
	k := keyItem{dealer: r.U16()}
	if !r.Bool() {
		k.secret = readElement(r)
		return k
	}
	for i := range threshold {
		k.spoilt = append(k.spoilt, share{r.U8(), readElement(r)})
		if i > 0 && k.spoilt[i].slot <= k.spoilt[i-1].slot {
			r.Fail("shares are repeated or out of order")
		}
	}
	return k
}

// provesSpoilt reports whether the item holds shares that the dealer signed the
// hashes of, and that do not rebuild its key. Those of an honest dealer always do.
func (k keyItem) provesSpoilt(join *Join, commit *Commit) bool {
	for _, s := range k.spoilt {
		if s.slot >= len(commit.Shares) || s.hash(commit.Run, k.dealer) != commit.Shares[s.slot].Hash {
			return false
		}
	}
	if k.spoilt == nil {
		return false
	}
	_, _, ok := rebuild(k.spoilt, join.Credential, join.Pad)
	return !ok
}
