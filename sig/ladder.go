package sig

// A Ladder signs one choice among a few, once, with nothing but SHA-256. It is
// Winternitz's one-time signature of a single digit.
//
// There are two chains of hashes, each with a rung for every option, and the
// public key is the hash of their tops. A signature shows the choice's rung of the
// first chain, and the rung as far below the top of the second. Anyone can climb,
// but any other choice needs a step down one of the two.
//
// Whoever sees two choices signed can sign those between them.
type Ladder struct {
	Scope   [32]byte // covers all that the key is for
	Options int      // at most 256
}

const (
	purposeFoot Purpose = "ladder foot"
	purposeRung Purpose = "ladder rung"
	purposeTop  Purpose = "ladder top"
)

// Public returns the public key of a secret seed.
func (l Ladder) Public(seed [32]byte) PublicKey { return l.keyOf(0, l.Sign(seed, 0)) }

// Sign signs the number of an option.
func (l Ladder) Sign(seed [32]byte, choice int) (s Signature) {
	for chain, rung := range l.rungs(choice) {
		shown := l.climb(Hash(l.Scope, purposeFoot, []byte{byte(chain)}, seed[:]), chain, 0, rung)
		copy(s[chain*len(shown):], shown[:])
	}
	return s
}

// Verify reports whether s is k's signature of a choice.
func (l Ladder) Verify(k PublicKey, choice int, s Signature) bool {
	return 0 <= choice && choice < l.Options && l.keyOf(choice, s) == k
}

// rungs returns the rung of each chain that stands for a choice.
func (l Ladder) rungs(choice int) [2]int { return [2]int{choice, l.Options - 1 - choice} }

// keyOf returns the only key whose signature of a choice s can be.
func (l Ladder) keyOf(choice int, s Signature) PublicKey {
	var tops [2]Digest
	for chain, rung := range l.rungs(choice) {
		tops[chain] = l.climb(Digest(s[chain*len(Digest{}):]), chain, rung, l.Options-1)
	}
	return Hash(l.Scope, purposeTop, tops[0][:], tops[1][:])
}

func (l Ladder) climb(value Digest, chain, from, to int) Digest {
	for rung := from + 1; rung <= to; rung++ {
		value = Hash(l.Scope, purposeRung, []byte{byte(chain), byte(rung)}, value[:])
	}
	return value
}
