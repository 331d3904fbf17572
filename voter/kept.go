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

// CastOver dates the choices, which the voter casts now in place of those that were recalled into
// earlier. A voter who adds no question has been asking since the earlier ones.
func (c *Config) CastOver(earlier *Config, now time.Time) {
	c.Cast, c.Tried = now, now
	for referendum := range c.Choices {
		if _, asked := earlier.Choices[referendum]; !asked {
			return
		}
	}
	c.Cast = earlier.askingSince(now)
}

// askingSince returns the date of a visit that begins now. It is that of Cast if the device has only
// just been trying, or still was at a last call whose overtime is not over.
func (c *Config) askingSince(now time.Time) time.Time {
	givenUp := c.Tried.Add(longestBreak)
	asking := now.Before(givenUp)
	for referendum := range c.Choices {
		closes, mixing := c.Manifest.Referenda[referendum].Closes, c.Manifest.Mixing
		asking = asking || mixing.LastCallBefore(closes).Before(givenUp) && now.Before(closes.Add(mixing.Overtime))
	}
	if !asking || c.Cast.IsZero() || c.Cast.After(now) {
		return now
	}
	return c.Cast
}

// keepTrying notes that the device is still trying, unless it has just done so.
func (c *Config) keepTrying(now time.Time) {
	if c.Keep != nil && now.Sub(c.Tried).Abs() >= keepEvery/2 {
		c.Tried = now
		_ = c.Keep(c.EncodeChoices())
	}
}
