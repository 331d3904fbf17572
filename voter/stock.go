package voter

import (
	"maps"
	"slices"

	"referendum/record"
	"referendum/shuffle"
)

// A Stock is one voter's finished drafts, which take far less memory than a [Preparation].
// Each is handed out once. It is not safe for concurrent use.
type Stock struct {
	keys   *record.KeySet
	drafts []stocked
}

type stocked struct {
	stake shuffle.PackedStake
	token Token
}

// NewStock does all that a Preparation would for a config, which needs its Key, Keys and Choices.
func NewStock(config Config) *Stock {
	s, p := &Stock{keys: config.Keys}, NewPreparation(config, slices.Collect(maps.Keys(config.Choices))...)
	p.Choose(config.Choices)
	for lane := range p.lanes.All() {
		for range ahead {
			stake, token := p.take(lane)
			s.drafts = append(s.drafts, stocked{stake.Pack(), token})
		}
	}
	return s
}

// take returns a draft of a choice under the config's keys, or else one that is not begun.
func (s *Stock) take(c *Config, referendum, choice int) draft {
	if s == nil || s.keys.Hash() != c.Keys.Hash() {
		return draft{}
	}
	i := slices.IndexFunc(s.drafts, func(d stocked) bool { return d.token.Referendum == referendum && d.token.Choice == choice })
	if i < 0 {
		return draft{}
	}
	d := s.drafts[i]
	s.drafts = slices.Delete(s.drafts, i, i+1)
	return draft{secret: d.token.Secret.Seed, origin: d.token.Secret.Origin, stake: d.stake.Unpack(c.Manifest, c.Memo), staked: true, token: d.token, encased: true}
}
