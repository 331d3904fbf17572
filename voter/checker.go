package voter

import (
	"slices"

	"referendum/federation"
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
	cast   []federation.Lanes // each replica's word on where the credential has a ballot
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
	for _, frame := range frames {
		switch kind, body := protocol.Split(frame); kind {
		case protocol.KindChecked:
			return c.takeEnd(body)
		case protocol.KindReceipts:
			err = c.takeRun(body)
		case protocol.KindLodged:
			err = c.takeLodged(body)
		default:
			err = unexpected(kind)
		}
		if err != nil {
			return err
		}
	}
	return errHungUp
}

func (c *Checker) takeEnd(body []byte) error {
	cast, err := protocol.ParseChecked(body)
	if err == nil {
		c.cast = append(c.cast, cast)
	}
	return err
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

func (c *Checker) takeLodged(body []byte) error {
	receipt, err := protocol.ParseLodged(body)
	if err == nil {
		err = c.config.checkLodged(receipt)
	}
	switch {
	case err != nil:
	case receipt.Held(): // a replica that is behind may say so of a ballot that is saved, so these are tried last
		c.lodged = append(c.lodged, receipt)
	default:
		c.lodged = slices.Insert(c.lodged, 0, receipt)
	}
	return err
}

// majorities returns the voter's lanes in which a majority says that she has a ballot, and those in which one says that she has none.
func (c *Checker) majorities() (cast, uncast federation.Lanes) {
	office := c.config.office()
	for lane := range c.lanes().All() {
		saySo := 0
		for _, word := range c.cast {
			if word.Has(lane) {
				saySo++
			}
		}
		if saySo >= office.Majority() {
			cast |= federation.Lane(lane)
		} else if len(c.cast)-saySo >= office.Majority() {
			uncast |= federation.Lane(lane)
		}
	}
	return cast, uncast
}

func (c *Checker) lanes() federation.Lanes { return c.config.office().LanesOf(c.config.Referenda()...) }

// Settled reports whether, in each referendum, a majority agrees on whether the credential has a ballot.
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
		if signed.Answers(lane, lodgement.Member()) {
			own := signed.Evidence()
			own.Secret, secret.Origin = secret, origin
			return own.Receipt()
		}
	}
	return nil
}
