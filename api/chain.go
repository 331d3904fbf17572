package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/wire"
)

// MaxChainSize is the most bytes in a chain of seals, with a batch's range or without.
const MaxChainSize = 32 << 20

// A Chain is the seals of one referendum from an office up to the district, as
// far as they are known.
//
// Each replica serves its own chain, and learns the upper part from its parent.
// So the offices at the top are asked by their children, and not by every voter.
// Seals are signed, so it does not matter who passes them on.
type Chain struct {
	Referendum int
	Offices    []int                // from the lowest upward
	Seals      []*record.SignedSeal // of those offices; nil where none is known
	// Current says that the offices above have just been asked, so that asking them for
	// the missing seals, or for a failure on the way, is of no use. It is one replica's word.
	Current bool
	// Climbed is how many of the offices, from the lowest, [Chain.Climb] has reached. It is not sent.
	Climbed int
}

// NewChain returns the empty chain of an office.
func NewChain(m *federation.Manifest, office, referendum int) *Chain {
	offices := slices.DeleteFunc(append([]int{office}, m.Ancestors(office)...), func(office int) bool {
		return !m.Offices[office].Holds(referendum)
	})
	return &Chain{Referendum: referendum, Offices: offices, Seals: make([]*record.SignedSeal, len(offices))}
}

// Gap finds the lowest seal that leaves the chain's first office out of the
// total, and the failed office that is the cause. The seal is nil if there is none.
func (c *Chain) Gap(m *federation.Manifest) (*record.SignedSeal, record.Gap) {
	for _, seal := range c.Seals {
		if seal == nil {
			continue
		}
		if gap, found := seal.GapOver(m, c.Offices[0]); found {
			return seal, gap
		}
	}
	return nil, record.Gap{}
}

// Settled reports whether the seals decide if the total counts the first office.
func (c *Chain) Settled(m *federation.Manifest) bool {
	seal, _ := c.Gap(m)
	return seal != nil || !slices.Contains(c.Seals, nil)
}

// Merge takes the seals that c lacks from the chain of one of its offices.
func (c *Chain) Merge(from *Chain) {
	upper := c.Seals[len(c.Seals)-len(from.Seals):]
	for i, seal := range from.Seals {
		if upper[i] == nil {
			upper[i] = seal
		}
	}
	// An office seals after those beneath it, so a seal that is missing beneath
	// another does exist, and is worth asking for.
	hole := slices.Index(c.Seals, nil)
	c.Current = from.Current && (hole < 0 || !slices.ContainsFunc(c.Seals[hole:], func(s *record.SignedSeal) bool { return s != nil }))
}

// Climb asks some of the chain's offices for their chains, the lowest first,
// until it is settled or one of them is current. It returns the first failure.
func (c *Chain) Climb(ctx context.Context, source Source, offices []int) (failure error) {
	for _, office := range offices {
		if c.Settled(source.Manifest()) {
			break
		}
		c.Climbed = max(c.Climbed, slices.Index(c.Offices, office)+1)
		current, err := c.ask(ctx, source, office)
		if failure = cmp.Or(failure, err); current {
			break
		}
	}
	return failure
}

// ask merges the chain of one office, and reports whether that is current.
// It is not if too few replicas have said that the office has no seal.
func (c *Chain) ask(ctx context.Context, source Source, office int) (current bool, _ error) {
	answered := false
	err := Search(ctx, source, office, func(r Reader) (found bool, _ error) {
		upper, err := r.Chain(c.Referendum)
		if err != nil {
			return false, err
		}
		c.Merge(upper)
		answered, current = true, upper.Current
		return upper.Seals[0] != nil || c.Settled(source.Manifest()), nil
	})
	if err != nil && answered {
		c.Current = false
		return false, nil
	}
	return current, err
}

// fitting leaves out the upper seals for which an answer has no room. Their offices can be asked.
func (c *Chain) fitting() (seals []*record.SignedSeal, current bool) {
	const forRange = 4 << 20
	room := MaxChainSize - forRange
	for i, seal := range c.Seals {
		if seal == nil {
			continue
		}
		if room -= len(seal.Statement.Body); room < 0 {
			return append(c.Seals[:i:i], make([]*record.SignedSeal, len(c.Seals)-i)...), false
		}
	}
	return c.Seals, c.Current
}

// Append appends what [Reader.Chain] reads.
func (c *Chain) Append(b []byte) []byte {
	seals, current := c.fitting()
	return wire.AppendList(wire.AppendBool(append(b, version), current), seals, func(b []byte, seal *record.SignedSeal) []byte {
		if b = wire.AppendBool(b, seal != nil); seal != nil {
			b = seal.Statement.Append(b)
		}
		return b
	})
}

// Chain returns the office's chain.
func (r Reader) Chain(referendum int) (*Chain, error) {
	return read(r, ReferendumName(r.Manifest, referendum, ChainName), MaxChainSize, func(body []byte) (*Chain, error) {
		from := wire.NewReader(body)
		chain, err := r.readChain(from, referendum)
		if err != nil {
			return nil, err
		}
		return chain, from.Done()
	})
}

func (r Reader) readChain(from *wire.Reader, referendum int) (*Chain, error) {
	c := NewChain(r.Manifest, r.Office, referendum)
	from.Version(version)
	c.Current = from.Bool()
	if from.U32() != len(c.Seals) || len(c.Seals) == 0 {
		return nil, errors.New("the chain does not have one place for each office up to the district")
	}
	for i, office := range c.Offices {
		if !from.Bool() {
			continue
		}
		signed := federation.ReadStatement(from)
		err := from.Err()
		if err == nil {
			c.Seals[i], err = r.openSeal(signed, office, referendum)
		}
		if err != nil {
			return nil, err
		}
	}
	return c, from.Err()
}
