package clock

import (
	"testing"
	"time"
)

func TestDecide(t *testing.T) {
	right := time.Unix(1e9, 0)
	fast, slow, near, unknown := right.Add(time.Hour), right.Add(-time.Hour), right.Add(time.Second), time.Time{}
	keepers := func(times ...time.Time) (all []Keeper) {
		for _, t := range times {
			all = append(all, Keeper{Span: At(t)})
		}
		return all
	}
	running := func(own time.Time, keepers ...Keeper) Poll {
		return Poll{Own: own, Running: At(right), Firm: true, Keepers: keepers}
	}
	old := func(t time.Time) Keeper { return Keeper{Span: At(t), Old: true} }
	for name, c := range map[string]struct {
		poll Poll
		want time.Time
	}{
		"a small correction needs nobody":          {running(near), near},
		"a step forward without keepers":           {running(fast), right},
		"a step back without keepers":              {running(slow), right},
		"a step back against one keeper":           {running(slow, keepers(right)...), right},
		"a step that one of two keepers shares":    {running(fast, keepers(fast, right)...), right},
		"the same before the other has answered":   {running(fast, Keeper{Span: At(fast)}, old(right)), right},
		"a correction of all":                      {running(fast, keepers(fast, fast)...), fast},
		"all keepers step forward":                 {running(right, keepers(fast, fast, fast, fast)...), right},
		"the only keeper steps back":               {running(right, keepers(slow)...), right},
		"the steady clocks have run fast":          {running(right, keepers(slow, slow)...), slow},
		"old answers overturn nothing":             {running(right, old(slow), old(slow)), right},
		"nor hold on to a drifting steady clock":   {Poll{Own: slow, Running: Span{slow, right}, Firm: true, Keepers: []Keeper{old(right)}}, slow},
		"a late answer is no slow clock":           {running(right, Keeper{Span: Span{slow, right}}, Keeper{Span: Span{slow, right}}), right},
		"a start without keepers":                  {Poll{Own: right}, unknown},
		"a start with fast clocks":                 {Poll{Own: fast, Keepers: keepers(right)}, right},
		"a start with slow clocks":                 {Poll{Own: slow, Keepers: keepers(right, right)}, slow},
		"a start at which both keepers are fast":   {Poll{Own: right, Keepers: keepers(fast, fast), Offices: 2}, right},
		"three of three overrule a start":          {Poll{Own: slow, Keepers: keepers(right, right, right), Offices: 3}, right},
		"four keepers overrule a start":            {Poll{Own: slow, Keepers: keepers(slow, slow, right, right, right, right), Offices: 6}, right},
		"and are waited for":                       {Poll{Own: slow, Keepers: keepers(slow, slow, right, right), Awaited: 2, Offices: 6}, unknown},
		"a start at which three of six are fast":   {Poll{Own: right, Keepers: keepers(fast, fast, fast), Offices: 6}, right},
		"a pause while six keepers are fast":       {Poll{Own: right, Running: At(right), Firm: true, Gap: true, Keepers: keepers(fast, fast, fast, fast, fast, fast)}, right},
		"six keepers step forward":                 {running(right, keepers(fast, fast, fast, fast, fast, fast)...), right},
		"slow clocks that are set after a start":   {Poll{Own: right, Running: At(slow), Keepers: keepers(right, right)}, right},
		"a pause with slow clocks":                 {Poll{Own: slow, Running: At(right), Firm: true, Gap: true, Keepers: keepers(right, right)}, right},
		"a start at which the only keeper is fast": {Poll{Own: right, Keepers: keepers(fast)}, right},
		"a start that others can still turn":       {Poll{Own: fast, Keepers: keepers(fast), Awaited: 2}, unknown},
		"a start that they cannot":                 {Poll{Own: right, Keepers: keepers(right), Awaited: 1}, right},
		"a step before the other keeper is asked":  {Poll{Own: fast, Running: At(right), Firm: true, Keepers: keepers(fast), Awaited: 1}, right},
		"a pause while all keepers are fast":       {Poll{Own: right, Running: At(right), Firm: true, Gap: true, Keepers: keepers(fast, fast)}, right},
		"a leap against one keeper":                {Poll{Own: fast, Running: At(fast), Firm: true, Gap: true, Keepers: keepers(right)}, right},
		"a gap without keepers":                    {Poll{Own: right, Running: At(right), Firm: true, Gap: true}, unknown},
		"a town that starts behind both keepers":   {Poll{Own: slow, Keepers: keepers(right, right), Offices: 2, TakesVoters: true}, unknown},
		"or behind its only keeper":                {Poll{Own: slow, Keepers: keepers(right), Offices: 1, TakesVoters: true}, unknown},
		"or behind most of those that answer":      {Poll{Own: slow, Keepers: keepers(slow, right, right, right), Offices: 6, TakesVoters: true}, unknown},
		"a town that one of two keepers bears out": {Poll{Own: right, Keepers: keepers(right, fast), Offices: 2, TakesVoters: true}, right},
		"a town that three keepers overrule":       {Poll{Own: slow, Keepers: keepers(right, right, right), Offices: 3, TakesVoters: true}, right},
		"a running town behind both keepers":       {Poll{Own: right, Running: At(right), Firm: true, Keepers: keepers(fast, fast), TakesVoters: true}, right},
		"a start at which a slow keeper was first": {Poll{Own: right, Running: At(slow), Keepers: keepers(slow, right)}, right},
	} {
		if got := c.poll.Decide().Time; !got.Equal(c.want) {
			t.Errorf("%s: the time is off by %v", name, got.Sub(c.want))
		}
	}
}

func TestOneVoteMakesNoTimeFirm(t *testing.T) {
	now := time.Unix(1e9, 0)
	for _, ahead := range []time.Duration{0, time.Hour} {
		if got := (Poll{Own: now.Add(ahead), Keepers: []Keeper{{Span: At(now)}}}).Decide(); got.Firm != (ahead == 0) {
			t.Errorf("with clocks %v ahead: %+v", ahead, got)
		}
	}
}
