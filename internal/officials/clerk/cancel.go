package clerk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// Cancellation returns the unsigned order that cancels a resident's latest credential. For the
// cause Lost it takes a row of the reserve, and for Paper the lanes whose paper ballots are handed out.
func (s *Standing) Cancellation(m *federation.Manifest, office int, cause record.Cause, spare Row, paper federation.Lanes) (*record.Order, error) {
	if cause, ended := s.Ended(); ended {
		return nil, fmt.Errorf("the credential was cancelled earlier, with the cause %q", cause)
	}
	if cause == record.Lost && s.ReplacedBy(spare.Key) {
		return nil, fmt.Errorf("the resident was given %s earlier", spare.ID)
	}
	order, err := record.NewCancellation(m, office, record.Cancellation{Credential: s.Credential, Cause: cause, Replacement: spare.Key})
	if err != nil {
		return nil, err
	}
	order.Dispatch = record.Dispatch{Sender: sig.Random(rand.Reader), Open: paper}
	return order, nil
}

// Cancel sends a signed cancellation. It succeeds for one sender at most, however many send the same.
func Cancel(ctx context.Context, client *remote.Client, order *record.Order) error {
	switch err := client.Order(ctx, order.Office, order); {
	case errors.Is(err, api.ErrRefused):
		return fmt.Errorf("the office did not cancel the credential, and nothing has changed: %w", err)
	case err != nil:
		return fmt.Errorf("it is not known whether the office has cancelled the credential; `referendum voted` will tell: %w", err)
	}
	return nil
}
