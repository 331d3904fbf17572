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
	Version int         `json:"version"`
	Owner   string      `json:"owner"`
	Choices Choices     `json:"choices"`
	Cast    time.Time   `json:"cast,omitzero"`
	Tried   time.Time   `json:"tried,omitzero"`
	Earlier map[int]int `json:"earlier,omitzero"`
}

func (c *Config) owner() string { return fmt.Sprintf("%x", c.WalletID()) }

// EncodeChoices returns the choices in a form that a later visit can recall.
func (c *Config) EncodeChoices() []byte {
	return plainjson.Marshal(kept{keptVersion, c.owner(), c.Choices, c.Cast.UTC(), c.Tried.UTC(), c.Earlier})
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
	c.Choices, c.Cast, c.Tried, c.Earlier = k.Choices, k.Cast, k.Tried, k.Earlier
	return c.check()
}

// CastOver dates the choices, which the voter casts now in place of those that were recalled into
// earlier. She has been asking for each question since she first cast a choice in it, whatever she has added since.
func (c *Config) CastOver(earlier *Config, now time.Time) {
	c.dateBy(earlier, now)
	c.Tried = now
}

// dateBy sets Cast and Earlier for a visit that begins now, and carries on the one of another configuration or of c itself.
func (c *Config) dateBy(last *Config, now time.Time) {
	since, cast := map[int]time.Time{}, time.Time{}
	for referendum := range c.Choices {
		if since[referendum] = last.askingSince(referendum, now); since[referendum].After(cast) {
			cast = since[referendum]
		}
	}
	if len(since) == 0 { // she only asks how her ballots have fared
		cast = now
	}
	c.Cast, c.Earlier = cast, map[int]int{}
	for referendum, at := range since {
		if at.Before(cast) {
			c.Earlier[referendum] = int(cast.Sub(at).Milliseconds())
		}
	}
	if len(c.Earlier) == 0 {
		c.Earlier = nil
	}
}

// askingSince returns a question's date for a visit that begins now. It keeps its date if the device has only just been
// trying, or still was at a last call whose overtime is not over. A try that ended before the opening makes no latecomer punctual.
func (c *Config) askingSince(referendum int, now time.Time) time.Time {
	givenUp, mixing := c.Tried.Add(longestBreak), c.Manifest.Mixing
	asking := now.Before(givenUp)
	for chosen := range c.Choices {
		closes := c.Manifest.Referenda[chosen].Closes
		asking = asking || mixing.LastCallBefore(closes).Before(givenUp) && now.Before(closes.Add(mixing.Overtime))
	}
	_, wasCast := c.Choices[referendum]
	if !asking || !wasCast || c.Cast.IsZero() || c.Cast.After(now) {
		return now
	}
	if r := &c.Manifest.Referenda[referendum]; c.Tried.Before(r.Opens) && now.After(mixing.LastCallBefore(r.Closes)) {
		return now
	}
	return c.Cast.Add(-time.Duration(c.Earlier[referendum]) * time.Millisecond)
}

// keepTrying notes that the device is still trying, unless it has just done so.
func (c *Config) keepTrying(now time.Time) {
	if c.Keep != nil && now.Sub(c.Tried).Abs() >= keepEvery/2 {
		c.Tried = now
		_ = c.Keep(c.EncodeChoices())
	}
}
