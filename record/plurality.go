package record

import (
	"math/bits"

	"referendum/federation"
)

// An OptionSet is some of a question's options. Bit i stands for option i.
type OptionSet uint32

const _ = OptionSet(1) << (federation.MaxOptions - 1) // every option has a bit

// List returns the options in ascending order, or nil if there are none.
func (s OptionSet) List() (options []int) {
	for ; s != 0; s &= s - 1 {
		options = append(options, bits.TrailingZeros32(uint32(s)))
	}
	return options
}

// Names returns what some wording calls the options.
func (s OptionSet) Names(all []string) (names []string) {
	for _, option := range s.List() {
		names = append(names, all[option])
	}
	return names
}

// rank finds the options with the most ballots.
func rank(rule federation.Rule, options []uint64) (d Decision) {
	var second uint64
	for option, n := range options {
		if rule.IsBlank(option) {
			d.Blank += n
			continue
		}
		d.Against, second = d.Against+n, max(second, min(n, d.For))
		if n > d.For {
			d.For, d.Leaders = n, 0
		}
		if n == d.For {
			d.Leaders |= 1 << option
		}
	}
	d.Against, d.Margin = d.Against-d.For, d.For-second
	return d
}

// choose sets the ground of a plurality that has been ranked.
func (d *Decision) choose() {
	if ground, void := d.lacksBallots(); void {
		d.Ground, d.Leaders = ground, 0
	} else if d.Ground = Chosen; d.Margin == 0 {
		d.Ground = Tie
	}
}
