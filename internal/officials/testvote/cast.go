// Package testvote is what officials do in a manifest's test: cast an office's test codes, and see which offices passed.
package testvote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/internal/base/pause"
	"referendum/protocol"
	"referendum/sig"
	"referendum/voter"
)

// crowdWork is the time that each voter asks for its answer, since one machine computes for them all.
const crowdWork = 900 * time.Millisecond

// A Turnout says what became of some test codes.
type Turnout struct {
	Shuffled, Lodged int
	Earlier          int            // had voted already
	Unsaved          map[string]int // the others, by the reason
}

// Cast votes with the test codes of one office, each for its own answer, and with the client that residents use.
// A floor of them lodge first, as the first residents do. The rest then come at once, and so shuffle jointly through a relay.
func Cast(ctx context.Context, m *federation.Manifest, codes []federation.Credential, transport voter.Transport) (Turnout, error) {
	voters, err := votersOf(m, codes)
	if err != nil {
		return Turnout{}, err
	}
	if err := checkOpen(ctx, voters[0], transport); err != nil {
		return Turnout{}, err
	}
	t, first := Turnout{Unsaved: map[string]int{}}, min(len(voters), m.Mixing.Floor)
	for i := range first {
		voters[i].Lodge, voters[i].Stay = true, first == m.Mixing.Floor
	}
	t.castTogether(ctx, voters[:first], transport)
	t.castTogether(ctx, voters[first:], transport)
	return t, nil
}

func votersOf(m *federation.Manifest, codes []federation.Credential) (voters []voter.Config, _ error) {
	switch _, found := m.Test(); {
	case !found:
		return nil, ErrNone
	case len(codes) == 0:
		return nil, errors.New("there is no test code to cast")
	}
	memo := sig.NewMemo(1 << 16) // which pools the voters' secrets, of which a test has none
	for _, code := range codes {
		config, err := voter.NewConfig(m, code)
		if err != nil {
			return nil, err
		}
		if err := config.Choose(federation.TestID, config.TestAnswer()); err != nil {
			return nil, err
		}
		config.Memo, config.Work = memo, crowdWork
		voters = append(voters, config)
	}
	return voters, nil
}

// checkOpen gives one plain reason where every code would get the same refusal.
func checkOpen(ctx context.Context, config voter.Config, transport voter.Transport) error {
	m := config.Manifest
	test, _ := m.Test()
	switch enquiry, err := enquire(ctx, config, transport); {
	case err != nil:
		return fmt.Errorf("%s does not answer: %w", m.Offices[config.Office].ID, err)
	case enquiry.NotOnRoll:
		return fmt.Errorf("these test codes are not on the roll of %s: they were drawn for another vote", m.Offices[config.Office].ID)
	case enquiry.Hours[test] == voter.BeforeOpening:
		return fmt.Errorf("the test opens only on %s", figure.Moment(m.Local(m.Referenda[test].Opens)))
	case enquiry.Hours[test] != voter.Open:
		return fmt.Errorf("the test's last call was on %s", figure.Moment(m.Local(m.Mixing.LastCallBefore(m.Referenda[test].Closes))))
	}
	return nil
}

// enquire waits for an office that has only just been started. Its error is the first, which no timeout has caused.
func enquire(ctx context.Context, config voter.Config, transport voter.Transport) (_ voter.Enquiry, first error) {
	for {
		enquiry, err := voter.Enquire(ctx, config, transport)
		if err == nil {
			return enquiry, nil
		}
		first = cmp.Or(first, err)
		if pause.For(ctx, askEvery) != nil {
			return enquiry, first
		}
	}
}

func (t *Turnout) castTogether(ctx context.Context, voters []voter.Config, transport voter.Transport) {
	var (
		mu    sync.Mutex
		crowd sync.WaitGroup
	)
	for _, config := range voters {
		crowd.Go(func() {
			results, err := voter.Vote(ctx, config, transport, new(voter.Memory), nil)
			mu.Lock()
			defer mu.Unlock()
			t.add(results, err)
		})
	}
	crowd.Wait()
}

func (t *Turnout) add(results []voter.Result, stopped error) {
	var result voter.Result
	if len(results) > 0 {
		result = results[0]
	}
	switch refusal, _ := errors.AsType[protocol.Refusal](result.Err); {
	case result.State == voter.Saved && result.Receipt.Lodged != nil:
		t.Lodged++
	case result.State == voter.Saved:
		t.Shuffled++
	case refusal.Code == protocol.Served:
		t.Earlier++
	case cmp.Or(result.Err, stopped) != nil:
		t.Unsaved[fmt.Sprintf("%v: %v", result.State, cmp.Or(result.Err, stopped))]++
	default:
		t.Unsaved[result.State.String()]++
	}
}
