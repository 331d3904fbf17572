package voter

import (
	"slices"

	"referendum/federation"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
)

// A Checker is the part of [Check] that needs no network. It takes the replicas' answers, and then looks for the ballots.
//
// Only Verdicts uses the check codes, and nothing may be sent after it. Suppose that a device asked one more replica
// whenever it missed its ballot. An office could then sign for half of a run, and see whether hers is in that half.
type Checker struct {
	config *Config
	keys   *record.KeySet
	runs   []*record.Receipts
	lodged []*record.LodgedReceipt
	words  []word // one for each replica that has answered in full
}

// A word is what one replica says of the credential in each lane.
type word [federation.MaxLanes]claim

// A claim says whether there is a ballot, and names it if it is lodged.
type claim struct {
	cast bool
	stub lodging.Stub
}

// NewChecker returns a checker that has heard no replica yet.
func NewChecker(config Config) *Checker { return &Checker{config: &config, keys: config.Keys} }

// Take takes the keys in one replica's briefing, and the frames with which it has answered a
// [protocol.Check]. It must be given each replica once at most. The word of one that fails is not counted.
func (c *Checker) Take(keys []byte, frames [][]byte) (err error) {
	if c.keys == nil && len(frames) > 1 {
		if c.keys, err = record.OpenKeySet(c.config.Manifest, c.config.Office, keys, c.config.Memo); err != nil {
			return err
		}
	}
	var said word
	for _, frame := range frames {
		switch kind, body := protocol.Split(frame); kind {
		case protocol.KindChecked:
			return c.takeEnd(body, &said)
		case protocol.KindReceipts:
			err = c.takeRun(body)
		case protocol.KindLodged:
			err = c.takeLodged(body, &said)
		default:
			err = unexpected(kind)
		}
		if err != nil {
			return err
		}
	}
	return errHungUp
}

func (c *Checker) takeEnd(body []byte, said *word) error {
	cast, err := protocol.ParseChecked(body)
	if err != nil {
		return err
	}
	for lane := range said {
		said[lane].cast = cast.Has(lane)
	}
	c.words = append(c.words, *said)
	return nil
}

func (c *Checker) takeRun(body []byte) error {
	run, err := protocol.ParseReceipts(body)
	if err == nil {
		err = run.Check(c.config.Manifest.InForce(), c.config.Office, c.config.Memo)
	}
	if err == nil {
		c.runs = append(c.runs, run)
	}
	return err
}

func (c *Checker) takeLodged(body []byte, said *word) error {
	receipt, err := protocol.ParseLodged(body)
	if err == nil {
		err = c.config.checkLodged(receipt)
	}
	if err != nil {
		return err
	}
	for lane := range c.config.office().LanesOf(receipt.Referendum).All() {
		said[lane].stub = receipt.Stub
	}
	if receipt.Held() { // a replica that is behind may say so of a ballot that is saved, so these are tried last
		c.lodged = append(c.lodged, receipt)
	} else {
		c.lodged = slices.Insert(c.lodged, 0, receipt)
	}
	return nil
}

// agreed returns the claim that a majority makes in a lane, if there is one.
func (c *Checker) agreed(lane int) (claim, bool) {
	saySo := map[claim]int{}
	for i := range c.words {
		said := c.words[i][lane]
		if saySo[said]++; saySo[said] >= c.config.office().Majority() {
			return said, true
		}
	}
	return claim{}, false
}

// stands reports whether a lodgement is the one that counts, or will. A saved one stays so. But officials' orders can
// withdraw a held one, whose receipt any replica could still show, so a majority must name it in this very check.
func (c *Checker) stands(receipt *record.LodgedReceipt) bool {
	for lane := range c.config.office().LanesOf(receipt.Referendum).All() {
		if said, _ := c.agreed(lane); said == (claim{true, receipt.Stub}) {
			return true
		}
	}
	return !receipt.Held()
}

// majorities returns the voter's lanes in which a majority says that she has the same ballot, and those in which one says that she has none.
func (c *Checker) majorities() (cast, uncast federation.Lanes) {
	for lane := range c.lanes().All() {
		if said, found := c.agreed(lane); said.cast {
			cast |= federation.Lane(lane)
		} else if found {
			uncast |= federation.Lane(lane)
		}
	}
	return cast, uncast
}

func (c *Checker) lanes() federation.Lanes { return c.config.office().LanesOf(c.config.Referenda()...) }

// Settled reports whether, in each referendum, a majority agrees on whether the credential has a ballot, and on which if it is lodged.
func (c *Checker) Settled() bool {
	cast, uncast := c.majorities()
	return cast|uncast == c.lanes()
}

// complete reports whether a majority says that there is a ballot in every referendum. One of those replicas is honest, and has sent its receipt.
func (c *Checker) complete() bool {
	cast, _ := c.majorities()
	return cast == c.lanes()
}

// Verdicts returns one for each of the voter's referenda, once the check is [Checker.Settled].
func (c *Checker) Verdicts(codes ...record.CheckCode) (all []Checked) {
	cast, _ := c.majorities()
	for _, referendum := range c.config.Referenda() {
		checked := Checked{Referendum: referendum, Verdict: NotVoted}
		if receipt, number := c.find(referendum, codes); receipt != nil {
			checked.Verdict, checked.Choice, checked.Receipt = Shown, choiceOf(c.config.Manifest, referendum, number), receipt
		} else if cast&c.config.office().LanesOf(referendum) != 0 {
			checked.Verdict = Unmatched
		}
		all = append(all, checked)
	}
	return all
}

// find makes every ballot that the check codes allow in a referendum, until it has one for which there is a receipt.
func (c *Checker) find(referendum int, codes []record.CheckCode) (_ *record.Receipt, number int) {
	for try := range record.Tries {
		for _, code := range codes {
			origin := &record.SeedOrigin{Code: code, Try: try}
			for number := range record.Choices(c.config.Manifest, referendum) {
				if receipt := c.runReceipt(origin, referendum, number); receipt != nil {
					return receipt, number
				}
				if receipt := c.lodgedReceipt(origin, referendum, number); receipt != nil {
					return receipt, number
				}
			}
		}
	}
	return nil, 0
}

// runReceipt returns the receipt of one ballot that the first device may have shuffled, or nil.
func (c *Checker) runReceipt(origin *record.SeedOrigin, referendum, number int) *record.Receipt {
	lane := c.config.office().LanesOf(referendum)
	if !slices.ContainsFunc(c.runs, func(run *record.Receipts) bool { return run.Lanes&lane != 0 }) {
		return nil
	}
	key, seed := c.keys.Key(referendum), origin.Seed(c.config.Manifest, &c.config.Key, referendum, false)
	ballot := record.Encrypt(key, shuffle.RunID{}, referendum, seed, number)
	for _, run := range c.runs {
		ballot.Run = run.Run
		if receipt, found := run.Of(ballot); found {
			receipt.Secret = record.NewSecret(key, seed)
			receipt.Secret.Origin = origin
			return receipt
		}
	}
	return nil
}

// lodgedReceipt returns the receipt of one ballot that the first device may have lodged, or nil.
func (c *Checker) lodgedReceipt(origin *record.SeedOrigin, referendum, number int) *record.Receipt {
	if !slices.ContainsFunc(c.lodged, func(r *record.LodgedReceipt) bool { return r.Referendum == referendum }) {
		return nil
	}
	lane := c.keys.Lane(referendum)
	lodgement, secret := record.Lodge(lane, &c.config.Key, origin.Seed(c.config.Manifest, &c.config.Key, referendum, true), number)
	for _, signed := range c.lodged {
		if c.stands(signed) && signed.Answers(lane, lodgement.Member()) {
			own := signed.Evidence()
			own.Secret, secret.Origin = secret, origin
			return own.Receipt()
		}
	}
	return nil
}
