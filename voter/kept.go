package voter

import (
	"encoding/json"
	"fmt"
	"time"

	"referendum/internal/base/must"
)

const keptVersion = 1

// kept is what a device remembers of a vote that waits for its batch. The wallet
// knows a choice only from the shuffle on.
type kept struct {
	Version int       `json:"version"`
	Owner   string    `json:"owner"`
	Choices Choices   `json:"choices"`
	Cast    time.Time `json:"cast,omitzero"`
}

func (c *Config) owner() string { return fmt.Sprintf("%x", c.WalletID()) }

// EncodeChoices returns the choices in a form that a later visit can recall.
func (c *Config) EncodeChoices() []byte {
	return must.Get(json.Marshal(kept{keptVersion, c.owner(), c.Choices, c.Cast.UTC()}))
}

// RecallChoices takes the choices that EncodeChoices gave, in place of the
// present ones. It does nothing if saved is empty.
func (c *Config) RecallChoices(saved []byte) error {
	if len(saved) == 0 {
		return nil
	}
	k := kept{Choices: Choices{}}
	if err := json.Unmarshal(saved, &k); err != nil {
		return fmt.Errorf("%w: the kept choices are damaged: %w", ErrWallet, err)
	}
	if k.Version != keptVersion || k.Owner != c.owner() {
		return fmt.Errorf("%w: the kept choices are those of another credential, vote or release", ErrWallet)
	}
	c.Choices, c.Cast = k.Choices, k.Cast
	return c.check()
}

// CastOver dates the choices, which the voter casts now in place of those that were recalled into
// earlier. A voter who adds no question has been asking since the earlier ones.
func (c *Config) CastOver(earlier *Config, now time.Time) {
	c.Cast = now
	for referendum := range c.Choices {
		if _, asked := earlier.Choices[referendum]; !asked {
			return
		}
	}
	if !earlier.Cast.IsZero() && earlier.Cast.Before(now) {
		c.Cast = earlier.Cast
	}
}
