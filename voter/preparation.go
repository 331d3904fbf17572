package voter

import (
	"crypto/rand"
	"maps"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// ahead is how many drafts a Preparation keeps for each question: one for the voter's
// run, and one with which the office can seat it again at once if that is jammed.
const ahead = 2

// A Preparation is nearly all of a device's computing, done before its voter casts. It
// sends nothing and is never saved, so nothing of it can be used twice.
//
// It is not safe for concurrent use. A [Session] that is given one takes from it what
// it needs, and finishes that first if it is not ready.
type Preparation struct {
	config  Config
	lanes   federation.Lanes
	choices Choices
	seeds   seeds // of the whole visit, so also of its lodgements
	drafts  [federation.MaxLanes][ahead]draft
}

// A draft is a token with its stake, and a ballot once there is a choice.
type draft struct {
	secret  elgamal.Secret
	origin  *record.SeedOrigin
	stake   *shuffle.Stake
	staked  bool  // nothing is left that waits for no choice
	token   Token // with the ballot of the choice that was last encrypted
	encased bool  // the stake holds that ballot
}

// NewPreparation returns a Preparation for some of a voter's referenda. The config needs its Key and Keys.
func NewPreparation(config Config, referenda ...int) *Preparation {
	if config.Rand == nil {
		config.Rand = rand.Reader
	}
	return &Preparation{config: config, lanes: config.office().LanesOf(referenda...), choices: Choices{}}
}

// Choose says what the voter has chosen so far. It may change until the voter casts.
func (p *Preparation) Choose(choices Choices) { p.choices = maps.Clone(choices) }

// Step does the most pressing piece of work, which takes a slow phone some tens of
// milliseconds. It reports false if there was none.
func (p *Preparation) Step() bool {
	for i := range ahead {
		for lane := range p.lanes.All() {
			if p.advance(lane, &p.drafts[lane][i]) {
				return true
			}
		}
	}
	return false
}

// advance takes a draft one step further, and reports false if it can go no further.
func (p *Preparation) advance(lane int, d *draft) bool {
	c, referendum := &p.config, p.config.office().Referenda[lane]
	switch choice, chosen := p.choices[referendum]; {
	case d.stake == nil:
		if chosen {
			if *d = c.Stock.take(c, referendum, choice); d.stake != nil {
				break
			}
		}
		d.secret, d.origin = p.seeds.next(c, way{referendum: referendum})
		d.stake = shuffle.NewStake(c.Manifest, shuffle.TagIn(c.Manifest, c.Office, referendum, d.secret.Token()), c.Rand, c.Memo)
	case !d.staked:
		d.staked = !d.stake.Step()
	case !chosen:
		return false
	case d.token.Secret == nil || d.token.Choice != choice:
		key := c.Keys.Key(referendum)
		d.token, d.encased = Token{Ballot: record.Ballot{Referendum: referendum}, Choice: choice, Secret: record.NewSecret(key, d.secret)}, false
		d.token.Secret.Origin = d.origin
		d.token.Ballot = record.Encrypt(key, shuffle.RunID{}, referendum, d.secret, d.token.number(c.Manifest))
	case !d.encased:
		d.stake.Enclose(d.token.Envelope(c.Manifest, c.Office, sig.NewLastingSealer(c.Rand, c.office().Gateway)))
		d.encased = true
	default:
		return false
	}
	return true
}

// ready reports whether the next draft of each of some lanes needs no more work.
func (p *Preparation) ready(lanes federation.Lanes) bool {
	for lane := range lanes.All() {
		if d := &p.drafts[lane][0]; !d.encased || d.token.Choice != p.choices[d.token.Referendum] {
			return false
		}
	}
	return true
}

// stepNext is Step for no more than the next drafts of some lanes.
func (p *Preparation) stepNext(lanes federation.Lanes) bool {
	for lane := range lanes.All() {
		if p.advance(lane, &p.drafts[lane][0]) {
			return true
		}
	}
	return false
}

// take hands over the next draft of a lane that has a choice.
func (p *Preparation) take(lane int) (*shuffle.Stake, Token) {
	for p.stepNext(federation.Lane(lane)) {
	}
	drafts := &p.drafts[lane]
	d := drafts[0]
	copy(drafts[:], drafts[1:])
	drafts[ahead-1] = draft{}
	return d.stake, d.token
}
