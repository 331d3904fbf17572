package voter

import (
	"encoding/json"
	"fmt"

	"referendum/internal/base/must"
)

const keptVersion = 1

// kept is what a device remembers of a vote that waits for its batch. The wallet
// knows a choice only from the shuffle on.
type kept struct {
	Version int     `json:"version"`
	Owner   string  `json:"owner"`
	Choices Choices `json:"choices"`
}

func (c *Config) owner() string { return fmt.Sprintf("%x", c.WalletID()) }

// EncodeChoices returns the choices in a form that a later visit can recall.
func (c *Config) EncodeChoices() []byte {
	return must.Get(json.Marshal(kept{keptVersion, c.owner(), c.Choices}))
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
	c.Choices = k.Choices
	return c.check()
}
