package voter

import (
	"fmt"
	"time"

	"referendum/internal/base/plainjson"
)

const (
	keptVersion = 1
	// keepEvery is how often a device that has no ticket notes that it is still trying.
	keepEvery = 20 * time.Second
	// longestBreak allows for a reload, and for a hidden tab, whose timers run once a minute.
	longestBreak = 2 * time.Minute
)

// kept is what a device remembers of a vote that waits for its batch. The wallet
// knows a choice only from the shuffle on.
type kept struct {
	Version int       `json:"version"`
	Owner   string    `json:"owner"`
	Choices Choices   `json:"choices"`
	Cast    time.Time `json:"cast,omitzero"`
	Tried   time.Time `json:"tried,omitzero"`
}

func (c *Config) owner() string { return fmt.Sprintf("%x", c.WalletID()) }

// EncodeChoices returns the choices in a form that a later visit can recall.
func (c *Config) EncodeChoices() []byte {
	return plainjson.Marshal(kept{keptVersion, c.owner(), c.Choices, c.Cast.UTC(), c.Tried.UTC()})
}

// RecallChoices takes the choices that EncodeChoices gave, in place of the
// present ones. It does nothing if saved is empty.
func (c *Config) RecallChoices(saved []byte) error {
	if len(saved) == 0 {
		return nil
	}
	k := kept{Choices: Choices{}}
	if err := plainjson.Unmarshal(saved, &k); err != nil {
		return fmt.Errorf("%w: the kept choices are damaged: %w", ErrWallet, err)
	}
	if k.Version != keptVersion || k.Owner != c.owner() {
		return fmt.Errorf("%w: the kept choices are those of another credential, vote or release", ErrWallet)
	}
	c.Choices, c.Cast, c.Tried = k.Choices, k.Cast, k.Tried
	return c.check()
}

// CastOver dates the choices, which the voter casts now in place of those that were recalled into earlier.
func (c *Config) CastOver(earlier *Config, now time.Time) {
	c.Cast, c.Tried = c.visitSince(earlier, now), now
}

// visitSince returns when a visit counts as having begun that begins now. It carries on the one of another configuration or of c itself,
// if it asks for nothing more, and the device has only just been trying, or still was at a last call whose overtime is not over.
// A try that ended before the opening makes no latecomer punctual. A visit that is not carried on still tells of its wallet's earlier tries.
func (c *Config) visitSince(last *Config, now time.Time) time.Time {
	givenUp, mixing := last.Tried.Add(longestBreak), c.Manifest.Mixing
	asking := now.Before(givenUp)
	for chosen := range last.Choices {
		closes := c.Manifest.Referenda[chosen].Closes
		asking = asking || mixing.LastCallBefore(closes).Before(givenUp) && now.Before(closes.Add(mixing.Overtime))
	}
	if !asking || len(c.Choices) == 0 || last.Cast.IsZero() || last.Cast.After(now) {
		return now
	}
	for referendum := range c.Choices {
		r := &c.Manifest.Referenda[referendum]
		if _, wasCast := last.Choices[referendum]; !wasCast || last.Tried.Before(r.Opens) && now.After(mixing.LastCallBefore(r.Closes)) {
			return now
		}
	}
	return last.Cast
}

// keepTrying notes that the device is still trying, unless it has just done so.
func (c *Config) keepTrying(now time.Time) {
	if c.Keep != nil && now.Sub(c.Tried).Abs() >= keepEvery/2 {
		c.Tried = now
		_ = c.Keep(c.EncodeChoices())
	}
}
