package failure

import (
	"context"
	"errors"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/record"
)

const (
	// resubmitEvery is how long a declaration gets to reach its slot before it is
	// sent again. A parent that is changing its leader may lose it.
	resubmitEvery = 250 * time.Millisecond
	// lapse is how long a declaration can outlive its last sending: first at a follower, and then at the leader.
	lapse = 2 * record.DeclarationLife
)

// A Parent is the office above the one that failed. A remote.Client is one.
type Parent interface {
	Declare(ctx context.Context, parent int, declaration []byte) error
	Fillings(ctx context.Context, parent, referendum int) ([]record.Filling, error)
}

// Submit hands a complete declaration to the parent office until the child's slot is full, and returns
// what filled it. That may be the child's own seal, or an earlier declaration: whichever came first stays.
// An error that is [api.ErrRefused] is one replica's word. [Outcome] tells what the office has done.
func Submit(ctx context.Context, m *federation.Manifest, to Parent, d *record.Declaration) (record.Filling, error) {
	var refused, waiting error
	for {
		filling, err := slotOf(ctx, m, to, d)
		switch {
		case err != nil:
			return record.Filling{}, errors.Join(waiting, err)
		case !filling.Empty():
			return filling, nil
		case refused != nil: // and not because the slot had just filled
			return record.Filling{}, refused
		}
		if refused = to.Declare(ctx, m.Offices[d.Office].Parent, d.Encode()); errors.Is(refused, api.ErrNotReady) {
			refused, waiting = nil, refused // its replicas have yet to agree on the time, or to hear from the holders
		}
		if err := pause.For(ctx, resubmitEvery); err != nil {
			return record.Filling{}, errors.Join(waiting, err)
		}
	}
}

// Outcome returns the slot of a declaration that one replica has refused. Another may have taken it,
// so this waits until every copy has lapsed. No replica takes one while a poll is planned to be open.
func Outcome(ctx context.Context, m *federation.Manifest, at Parent, d *record.Declaration) (record.Filling, error) {
	if time.Now().After(m.Referenda[d.Referendum].LastPoll().Add(-api.MaxSkew)) {
		if err := pause.For(ctx, lapse); err != nil {
			return record.Filling{}, err
		}
	}
	return slotOf(ctx, m, at, d)
}

func slotOf(ctx context.Context, m *federation.Manifest, at Parent, d *record.Declaration) (record.Filling, error) {
	parent := m.Offices[d.Office].Parent
	slot, _ := m.Offices[parent].Slot(d.Office)
	fillings, err := at.Fillings(ctx, parent, d.Referendum)
	if err != nil {
		return record.Filling{}, err
	}
	return fillings[slot], nil
}
