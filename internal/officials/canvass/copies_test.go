package canvass_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/internal/officials/canvass"
	"referendum/record"
)

const (
	firstCount    = viaHeader + "M0,,1199,700,499,0,TOP,A power cut\n"
	oneMoreBallot = viaHeader + "M0,,1200,700,500,0,,\n"
)

func copiesOf(t *testing.T) canvass.Copies {
	return canvass.Copies{Dir: t.TempDir() + "/manifest.returns", Warn: func(err error) { t.Error(err) }}
}

func TestASecondReturnShowsNoChoiceWhileTheFirstCannotBeRead(t *testing.T) {
	t.Parallel()
	for name, hide := range map[string]func(*offices){
		"down": func(o *offices) { o.down[o.m.Top] = true },
		"lost": func(o *offices) { o.books[o.m.Top] = record.NewBook(o.m, o.m.Top, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			o := newVillages()
			o.copies = copiesOf(t)
			must.Do(o.enter(t, firstCount, false))
			hide(o)
			o.expectRefusal(t, oneMoreBallot, false, "would show how those were cast")
			if err := o.enter(t, viaHeader+"M0,,1199,700,499,0,,\n", false); err != nil {
				t.Errorf("the same count again: %v", err)
			}
		})
	}
}

func TestASecondReturnFromAnotherMachineShowsNoChoice(t *testing.T) {
	known.Bug(t, "second-return-shows-a-choice", "both counts are public")
	o := newVillages()
	o.copies = copiesOf(t)
	must.Do(o.enter(t, firstCount, false))
	o.copies, o.down[o.m.Top] = copiesOf(t), true
	if o.enter(t, oneMoreBallot, false) == nil {
		t.Error("both counts are public, and differ by one ballot")
	}
}

func TestARefusedReturnBarsNoOther(t *testing.T) {
	t.Parallel()
	o := newVillages()
	o.copies = copiesOf(t)
	counter := canvass.Counter{Offices: refusing{o}, Timeout: time.Minute, Copies: o.copies}
	count := &record.PaperCount{Options: []uint64{700, 499, 0}}
	drafts := must.Get(counter.Prepare(t.Context(), []canvass.Row{{Received: 1199, Count: count}}, false))
	for i := 0; !drafts[0].Complete(); i++ {
		must.Do(drafts[0].Sign(o.m, &o.officials[i]))
	}
	if err := counter.File(t.Context(), drafts)[0]; !errors.Is(err, api.ErrRefused) {
		t.Fatal(err)
	}
	if err := o.enter(t, oneMoreBallot, false); err != nil {
		t.Error(err)
	}
}

type refusing struct{ *offices }

func (refusing) File(context.Context, record.Filing) error {
	return fmt.Errorf("%w: not this one", api.ErrRefused)
}
