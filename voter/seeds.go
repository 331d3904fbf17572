package voter

import (
	"slices"

	"referendum/elgamal"
	"referendum/record"
	"referendum/sig"
)

const purposeCheckCode sig.Purpose = "check code"

// seeds hands out the seeds of one visit's ballots, each of them once.
//
// It lives only in memory, and nothing ever loads a check code into it. So a second tab, a visit after a crash
// and a visit from a restored wallet each draw a code of their own, and none can repeat another's seed.
type seeds struct {
	code  record.CheckCode
	tries map[way]int // how many seeds the code has given; nil until it is drawn
}

// A way is one referendum, and one of the two ways of voting in it.
type way struct {
	referendum int
	lodged     bool
}

// next returns a seed that the visit has not had before. Once a way has spent its tries, the visit draws a new code.
func (s *seeds) next(c *Config, w way) (elgamal.Secret, *record.SeedOrigin) {
	if s.tries == nil || s.tries[w] == record.Tries {
		// The last code goes into the next, so that the two differ even if the source of randomness is stuck.
		drawn := sig.Random(c.Rand)
		digest := sig.Hash(c.Manifest.Hash, purposeCheckCode, s.code[:], drawn[:])
		s.code, s.tries = record.CheckCode(digest[:]), map[way]int{}
	}
	origin := &record.SeedOrigin{Code: s.code, Try: s.tries[w]}
	s.tries[w]++
	return origin.Seed(c.Manifest, &c.Key, w.referendum, w.lodged), origin
}

// hasUsed reports whether a seed is that of a ballot in the wallet. A new one is only if
// the device's source of randomness has repeated itself since an earlier visit.
func (w *Wallet) hasUsed(seed elgamal.Secret) bool {
	// A ballot whose seed is forgotten still has its token, which takes longer to compare.
	isOf := func(t Token) bool {
		return t.Secret != nil && t.Secret.Seed == seed || t.Choice == Forgotten && t.Token == seed.Token()
	}
	return slices.ContainsFunc(w.Tokens, isOf) || slices.ContainsFunc(w.Others, isOf) || slices.ContainsFunc(w.Lodgements, func(g Lodgement) bool {
		return g.Secret != nil && g.Secret.Seed == seed || g.Secret == nil && g.ballot().Token == seed.Token()
	})
}
