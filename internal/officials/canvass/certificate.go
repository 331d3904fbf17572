package canvass

import (
	"context"
	"errors"
	"fmt"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/record"
)

// A Certification is a certificate that is to be filed, or the one that the district has already.
type Certification struct {
	*record.Certificate
	Filed bool
	// Unopened says why a waiver certifies nothing. It is nil for any other certificate.
	Unopened error
}

// DraftCertificate returns that of a referendum's figures as they stand.
func DraftCertificate(ctx context.Context, client *remote.Client, referendum int, reason string, timeout time.Duration) (c Certification, _ error) {
	seal, err := client.Seal(ctx, client.Manifest().Referenda[referendum].District, referendum)
	if err != nil {
		return c, fmt.Errorf("the online total: %w", err)
	}
	book, err := client.Book(ctx, seal.Office, referendum, nil)
	if err != nil {
		return c, err
	}
	if last := book.LastCertificate(); last != nil && last.Size == book.Len()-1 && stillHolds(client.Manifest(), book, last, seal) {
		return Certification{Certificate: last, Filed: true}, nil
	}
	counter := Counter{Offices: client, Timeout: timeout}
	if c.Certificate, err = counter.certify(ctx, book, seal, reason); err != nil {
		return c, err
	}
	if c.IsWaiver() {
		c.Unopened = errors.New(book.WhatIsUnopened(seal.Seal))
	}
	return c, counter.CheckPassedBy(ctx, book, seal.Seal)
}

// stillHolds reports whether the certificate at the end of a book needs no other after it. One
// of an earlier release may state an outcome that dropped ballots could have turned.
func stillHolds(m *federation.Manifest, book *record.Book, last *record.Certificate, seal *record.SignedSeal) bool {
	_, err := book.Certified(last, seal)
	ended := record.Canvass{Sums: book.Canvass().Sums, Certified: true}
	return err == nil && (last.Version == record.CertificateVersion || !ended.Decide(m, seal.Seal).Undecided)
}
