package canvass

import (
	"context"
	"fmt"
	"time"

	"referendum/api/remote"
	"referendum/record"
)

// DraftCertificate returns that of a referendum's figures as they stand, and whether the district has it already.
func DraftCertificate(ctx context.Context, client *remote.Client, referendum int, reason string, timeout time.Duration) (_ *record.Certificate, filed bool, _ error) {
	seal, err := client.Seal(ctx, client.Manifest().Referenda[referendum].District, referendum)
	if err != nil {
		return nil, false, fmt.Errorf("the online total: %w", err)
	}
	book, err := client.Book(ctx, seal.Office, referendum, nil)
	if err != nil {
		return nil, false, err
	}
	if last := book.LastCertificate(); last != nil && last.Size == book.Len()-1 {
		if _, err := book.Certified(last, seal); err == nil {
			return last, true, nil
		}
	}
	certificate, err := book.Certify(seal, reason)
	if err != nil {
		return nil, false, err
	}
	return certificate, false, Counter{Offices: client, Timeout: timeout}.CheckPassedBy(ctx, book, seal.Seal)
}
