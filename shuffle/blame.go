package shuffle

import (
	"slices"

	"referendum/federation"
	"referendum/sig"
)

// An Offence is a way to cheat.
type Offence uint8

// The offences. A cheat is named for the first that it committed.
const (
	// WrongShare is dealing a share that is not one of the dealer's pad key.
	WrongShare Offence = 1 + iota
	// WrongSeed is giving a seed other than the one agreed with a neighbour.
	WrongSeed
	// WrongVector is sending anything but one tag's powers in each lane, under the agreed pads.
	WrongVector
)

func (o Offence) String() string {
	switch o {
	case WrongShare:
		return "wrong share"
	case WrongSeed:
		return "wrong seed"
	case WrongVector:
		return "wrong vector"
	}
	return "no offence"
}

// A Cheat is a voter whose own signatures prove an offence.
type Cheat struct {
	Credential sig.PublicKey
	Offence    Offence
}

// A Verdict is what the evidence of a jammed run shows. Its lists are by ascending place.
type Verdict struct {
	Office  int
	Run     RunID
	Cheats  []Cheat
	Cleared []sig.PublicKey // members who opened their keys and did no wrong
	Silent  []sig.PublicKey // members who did not open them, which proves nothing
}

// Blame judges what [Run.Evidence] returned. It is a pure function, which anyone
// can run. Whoever put the evidence together, it never names an honest voter: a
// voter is judged only on messages that it signed, against keys that match the
// roster that it signed them for.
func Blame(m *federation.Manifest, encoded []byte) (Verdict, error) {
	e, err := checkEvidence(m, encoded)
	if err != nil {
		return Verdict{}, err
	}
	c, err := newCourt(e)
	if err != nil {
		return Verdict{}, err
	}
	v := Verdict{Office: e.roster.Office(), Run: e.roster.Run}
	for place := range placesOf(e.commits).All() {
		credential := e.roster.Joins[place].Credential
		switch offence := c.judge(place); {
		case offence != 0:
			v.Cheats = append(v.Cheats, Cheat{credential, offence})
		case e.vectors[place] == nil:
			// The missing were left out before the run jammed.
		case e.openings[place] != nil:
			v.Cleared = append(v.Cleared, credential)
		default:
			v.Silent = append(v.Silent, credential)
		}
	}
	return v, nil
}

// A court is evidence, and all that has come out of it.
type court struct {
	*evidence
	pads, mails keyring
	dealtWell   Places
}

func newCourt(e *evidence) (*court, error) {
	c := &court{evidence: e, pads: newKeyring(e.roster.Size), mails: newKeyring(e.roster.Size)}
	for place, o := range e.openings {
		join := &e.roster.Joins[place]
		c.pads.public[place], c.mails.public[place] = join.Pad, join.Mail
		if o == nil {
			continue
		}
		pad, mail, ok := o.keys(join)
		if !ok || o.place != place {
			return nil, invalid("the opening of place %d is not of its keys", place)
		}
		c.pads.opened[place], c.mails.opened[place] = &pad, &mail
	}
	c.useKeys()
	return c, nil
}

// useKeys draws all that it can from the opened keys. The shares come first: each
// pad key that they rebuild makes its agreements cheaper.
func (c *court) useKeys() {
	c.mails.agreeAll()
	c.dealtWell = Places{size: c.roster.Size}
	for dealer := range placesOf(c.commits).All() {
		if c.spoilt[dealer] == nil && c.checkShares(dealer) {
			c.dealtWell.add(dealer)
		}
	}
	c.pads.agreeAll()
}

// judge returns the offence of a place that committed, or zero.
func (c *court) judge(place int) Offence {
	if !c.dealtWell.Has(place) {
		return WrongShare
	}
	if c.vectors[place] == nil || c.pads.opened[place] == nil {
		return 0
	}
	return c.judgeVector(place)
}

// checkShares checks the shares that the opened mail keys reveal. If there are
// enough, they rebuild the dealer's pad key, so silence does not hide a vector.
func (c *court) checkShares(dealer int) bool {
	commit, join := c.commits[dealer], &c.roster.Joins[dealer]
	shares := make([]share, 0, 2*reach)
	for slot, holder := range neighbours(dealer, c.roster.Size) {
		if agreed, ok := c.mails.agreement(dealer, holder); ok {
			s := openShare(commit.Shares[slot].Sealed, commit.Run, dealer, holder, slot, agreed)
			if s.hash(commit.Run, dealer) != commit.Shares[slot].Hash {
				return false
			}
			shares = append(shares, s)
		}
	}
	if len(shares) < threshold {
		return true
	}
	_, key, ok := rebuild(shares, join.Credential, join.Pad)
	if !ok {
		return false
	}
	c.pads.opened[dealer] = &key
	return onOnePolynomial(shares)
}

// judgeVector strips the pads from the vector of a place whose pad key is open.
func (c *court) judgeVector(place int) Offence {
	vector, given := newSum(c.roster.shape()), c.vectors[place].Seeds
	addBytes(vector.elements, c.vectors[place].Data)
	for _, other := range neighbours(place, c.roster.Size) {
		agreed, _ := c.pads.agreement(place, other)
		seed := padSeed(c.roster.Run, place, other, agreed)
		if c.commits[other] == nil {
			if given[0] != seed {
				return WrongSeed
			}
			given = given[1:]
		}
		vector.removePad(seed, place, other)
	}
	for i := range vector.lanes {
		lane, powers := vector.lane(i), make([]element, vector.width())
		if addPowers(powers, lane[0]); !slices.Equal(lane, powers) {
			return WrongVector
		}
	}
	return 0
}
