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
	counter := Counter{Offices: client, Timeout: timeout}
	seal = counter.withDropped(ctx, seal)
	book, err := client.Book(ctx, seal.Office, referendum, nil)
	if err != nil {
		return c, err
	}
	if last := book.LastCertificate(); last != nil && last.Size == book.Len()-1 && stillHolds(client.Manifest(), book, last, seal) {
		return Certification{Certificate: last, Filed: true}, nil
	}
	if c.Certificate, err = counter.certify(ctx, book, seal, reason); err != nil {
		return c, err
	}
	if c.IsWaiver() {
		c.Unopened = errors.New(book.WhatIsUnopened(seal.Seal))
	}
	return c, counter.CheckPassedBy(ctx, book, seal.Seal)
}

// stillHolds reports whether the certificate at the end of a book needs no other after it. One
// of an earlier release may state an outcome that dropped ballots could have turned, alone or with unopened ones.
func stillHolds(m *federation.Manifest, book *record.Book, last *record.Certificate, seal *record.SignedSeal) bool {
	_, err := book.Certified(last, seal)
	ended := record.Canvass{Sums: book.Canvass().Sums, Certified: true}
	passed, _ := ended.Decide(m, seal.Seal).Stated()
	return err == nil && (last.Version == record.CertificateVersion || passed != nil)
}

// withDropped is [record.SignedSeal.WithDropped]. No certificate is made if it lacks a seal that it needs.
func (c Counter) withDropped(ctx context.Context, seal *record.SignedSeal) *record.SignedSeal {
	return seal.WithDropped(c.Offices.Manifest(), func(parent int) []record.Filling {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		fillings, _ := c.Offices.Fillings(ctx, parent, seal.Referendum)
		return fillings
	}, func(child int) *record.SignedSeal {
		own, _ := c.sealOf(ctx, shelf{child, seal.Referendum})
		return own
	})
}
