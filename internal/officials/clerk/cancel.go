package clerk

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
)

// A Ground is why a credential is cancelled, and what the resident gets for it.
type Ground struct {
	Cause record.Cause
	Spare Row              // of the reserve, for the cause Lost
	Paper federation.Lanes // whose ballots are handed out, for Paper
	To    int              // the office, for Moved

	closed federation.Lanes // which an order for a paper key may leave out
}

// Cancellation returns the order that cancels a resident's latest credential.
// It is unsigned, unless it is one that has taken effect, which this desk has sent without learning the end.
func (s *Standing) Cancellation(m *federation.Manifest, office int, g Ground, sent *Sent) (*record.Order, error) {
	cause, spare, paper := g.Cause, g.Spare, g.Paper
	for _, taken := range s.Cancellations { // another desk may have cancelled the replacement since
		if taken.Cancel.Cause == cause && taken.Cancel.Replacement == spare.Key && taken.Cancel.To == g.To {
			switch sent.Step(taken) {
			case Sending:
				taken.Dispatch = sent.dispatch(sentCopy{paper, sent.run})
				return taken, nil
			case Telling:
				return nil, errors.New("an earlier run at this desk cancelled the credential, and was cut off as it said so: " +
					"only this desk can know whether the resident got what is due")
			}
		}
	}
	if cause, ended := s.Ended(); ended {
		return nil, cancelledEarlier(cause)
	}
	if cause == record.Lost && s.ReplacedBy(spare.Key) {
		return nil, fmt.Errorf("the resident was given %s earlier", spare.ID)
	}
	c := record.Cancellation{Credential: s.Credential, Cause: cause, Replacement: spare.Key, To: g.To}
	if cause.CanBeUndone() {
		c.Reinstated = s.Reinstated
	}
	order, err := record.NewCancellation(m, office, c)
	if err != nil {
		return nil, err
	}
	order.Dispatch = sent.dispatch(sentCopy{paper, sent.run})
	return order, nil
}

func cancelledEarlier(cause record.Cause) error {
	return fmt.Errorf("the credential was cancelled earlier, with the cause %q", cause)
}

// ErrOtherDesk means that the same cancellation has taken effect, but not as this desk's copy.
var ErrOtherDesk = errors.New("the credential is cancelled by another desk's order, unless this desk's machine or folder has had another name since it was sent")

// Cancel sends a signed cancellation that is noted as [Sending]. It succeeds for one desk at most, however many send
// the same. The order then has the dispatch of the copy that took effect, and earlier says that it is an earlier run's.
func Cancel(ctx context.Context, client *remote.Client, order *record.Order, sent *Sent) (earlier bool, _ error) {
	refusal := client.Order(ctx, order.Office, order)
	err, copies := refusal, sent.copies[nameOf(order)]
	if errors.Is(err, api.ErrRefused) && copies != nil {
		// An earlier copy is sent again only to ask about it, when it can have no effect.
		if taken, lookErr := client.Cancellation(ctx, order.Office, order.Cancel.Credential); taken == nil {
			err, copies = cmp.Or(lookErr, err), nil
		}
	}
	for i := 0; i < len(copies) && errors.Is(err, api.ErrRefused); i++ {
		order.Dispatch, earlier = sent.dispatch(copies[i]), true
		err = client.Order(ctx, order.Office, order)
	}
	switch {
	case errors.Is(err, api.ErrRefused) && earlier:
		return false, ErrOtherDesk
	case errors.Is(err, api.ErrRefused):
		return false, fmt.Errorf("the office did not cancel the credential, and nothing has changed: %w", refusal)
	case err != nil:
		return false, fmt.Errorf("it is not known whether the office has cancelled the credential; run this again at this desk, and it will tell: %w", err)
	}
	return earlier, nil
}
