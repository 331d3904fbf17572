package clerk

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/monitor"
	"referendum/record"
	"referendum/sig"
)

// A Canceller cancels the credentials of some residents from one desk, so that none of them gets two paper ballots.
type Canceller struct {
	Client  *remote.Client
	Office  int
	Sent    *Sent
	Timeout time.Duration // for each question to the office
}

// A Cancellation is one resident's order, or the reason why there is none.
type Cancellation struct {
	Row
	Standing
	Order   *record.Order
	Err     error
	Earlier bool // an earlier run's copy of the order took effect
}

// Prepare makes the order of each resident. With ownQuestions, an order for paper leaves out those that are not put to its resident.
func (c Canceller) Prepare(ctx context.Context, rows []Row, ground Ground, ownQuestions bool) ([]Cancellation, error) {
	all := make([]Cancellation, len(rows))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(ResidentsAtOnce)
	for i, row := range rows {
		lookups.Go(func() (err error) {
			all[i], err = c.prepare(ctx, row, ground, ownQuestions)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	refuseRepeats(all)
	return all, nil
}

func (c Canceller) prepare(ctx context.Context, row Row, ground Ground, ownQuestions bool) (Cancellation, error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	standing, err := Look(ctx, c.Client, c.Office, row.Key)
	if err != nil {
		return Cancellation{}, fmt.Errorf("resident %v: %w", row, err)
	}
	m := c.Client.Manifest()
	one := Cancellation{Row: row, Standing: standing}
	if ownQuestions {
		ground.Paper &^= lanesOf(m, c.Office, standing.NotAsked)
	}
	if !federation.IsPaperKey(row.Key) {
		one.Order, one.Err = standing.Cancellation(m, c.Office, ground, c.Sent)
		return one, nil
	}
	if ownQuestions {
		ground.Paper &= lanesOf(m, c.Office, row.OwedIDs(m))
	} else if row.Owed != "" {
		ground.closed = m.Offices[c.Office].LanesOf(c.Closed(ctx)...)
	}
	one.Order, one.Err = standing.forPaperKey(m, c.Office, row, ground, c.Sent)
	return one, nil
}

// refuseRepeats leaves one order for each credential. A resident's id and that of her replacement
// lead to the same, and the office would confirm the one order to both.
func refuseRepeats(all []Cancellation) {
	first := map[sig.PublicKey]Row{}
	for i, one := range all {
		if row, repeated := first[one.Credential]; repeated {
			all[i].Err = fmt.Errorf("the credential is that of resident %v, who is on the list too", row)
		} else {
			first[one.Credential] = one.Row
		}
	}
}

// Send records the signed orders before any leaves, so that a later run can ask what became of each.
// It starts no order after an interrupt, and waits for those that are on their way.
func (c Canceller) Send(ctx context.Context, all []Cancellation) error {
	var orders []*record.Order
	for _, one := range all {
		if one.Err == nil {
			orders = append(orders, one.Order)
		}
	}
	if err := c.Sent.Note(Sending, orders...); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	var senders errgroup.Group
	senders.SetLimit(ResidentsAtOnce)
	for i := range all {
		if one := &all[i]; one.Err == nil {
			senders.Go(func() error {
				one.Earlier, one.Err = c.send(ctx, one.Order)
				one.adviseOtherQuestions(c.Client.Manifest(), c.Office)
				return nil
			})
		}
	}
	return senders.Wait() // each error is kept with its resident
}

// adviseOtherQuestions adds to a refusal that a resident who has answered some questions online can have paper for the rest.
func (one *Cancellation) adviseOtherQuestions(m *federation.Manifest, office int) {
	asked := one.Order.Dispatch.Open
	rest := asked &^ lanesOf(m, office, one.Voted)
	if !errors.Is(one.Err, api.ErrRefused) || one.Order.Cancel.Cause != record.Paper || rest == asked || rest == 0 {
		return
	}
	var options string
	for _, referendum := range m.Offices[office].ReferendaOf(rest) {
		options += " --referendum " + m.Referenda[referendum].ID
	}
	one.Err = fmt.Errorf("%w. The resident has voted in %s. For a paper ballot in the rest, add%s", one.Err, strings.Join(one.Voted, ", "), options)
}

func (c Canceller) send(ctx context.Context, order *record.Order) (earlier bool, _ error) {
	if ctx.Err() != nil {
		return false, errors.New("it was not sent, since the command was interrupted")
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.Timeout)
	defer cancel()
	return Cancel(ctx, c.Client, order, c.Sent)
}

// Withdraws returns the referenda in which the order withdraws a held ballot, as the resident stood when it was prepared.
func (one *Cancellation) Withdraws(m *federation.Manifest) []int {
	questions := slices.Clone(m.Offices[one.Order.Office].Questions())
	return slices.DeleteFunc(questions, func(referendum int) bool { return one.In(m, one.Row, referendum) != IsHeld })
}

// Why the office is sure to refuse an order.
var (
	ErrVotedInOpen = errors.New("the resident has voted online in a question that is still open")
	ErrNothingLeft = errors.New("no question is left in which the resident could still vote")
)

// Foresee returns [ErrVotedInOpen], [ErrNothingLeft] or nil, so that nobody signs in vain. Where the office does not answer, it foresees nothing.
func (c Canceller) Foresee(ctx context.Context, one *Cancellation) error {
	m, cause := c.Client.Manifest(), one.Order.Cancel.Cause
	left := one.Unused(m, c.Office, one.Row)
	for referendum, hours := range monitor.Glance(ctx, remote.AtOnce{Client: c.Client}, c.Office, nil).Hours {
		switch {
		case !hours.Closed && cause != record.Paper && slices.Contains(one.Voted, m.Referenda[referendum].ID):
			return ErrVotedInOpen
		case hours.Closed && !time.Now().Before(hours.PaperCloses):
			left &^= m.Offices[c.Office].LanesOf(referendum)
		}
	}
	if left == 0 {
		return ErrNothingLeft
	}
	return nil
}

// A Due says when a resident gets a paper ballot.
type Due string

// The times.
const (
	DueNow       Due = "now"
	DueAtOpening Due = "atOpening"
	NoLongerDue  Due = "closed" // an earlier run's order took effect, and the polls have closed since
)

// Ballots yields each referendum for which an order that took effect gives a paper ballot.
// If the order is an earlier run's, closed must be what [Canceller.Closed] returns.
func (one *Cancellation) Ballots(m *federation.Manifest, closed []int) iter.Seq2[int, Due] {
	return func(yield func(int, Due) bool) {
		for _, referendum := range m.Offices[one.Order.Office].ReferendaOf(one.Order.Dispatch.Open) {
			due := DueNow
			if one.Earlier && slices.Contains(closed, referendum) {
				due = NoLongerDue
			} else if time.Now().Before(m.Referenda[referendum].Opens) {
				due = DueAtOpening
			}
			if !yield(referendum, due) {
				return
			}
		}
	}
}

// Closed returns the office's referenda whose closing times, online and on paper, have come.
func (c Canceller) Closed(ctx context.Context) (referenda []int) {
	for referendum, hours := range monitor.Glance(ctx, remote.AtOnce{Client: c.Client}, c.Office, nil).Hours {
		online := !hours.Closed && time.Now().Before(hours.Closes)
		if !online && !time.Now().Before(hours.PaperCloses) {
			referenda = append(referenda, referendum)
		}
	}
	return referenda
}
