package canvass

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/record"
)

// A Certification is a certificate that is to be filed, or the one that the district has already.
type Certification struct {
	*record.Certificate
	Filed bool
	// Unopened says why a waiver certifies nothing. It is nil for any other certificate.
	Unopened error
}

// DraftCertificate returns that of a referendum's figures as they stand. The lost towns are those whose late orders officials do without.
func DraftCertificate(ctx context.Context, client *remote.Client, referendum int, reason string, timeout time.Duration, lost ...int) (c Certification, _ error) {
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
	if err := readVoided(ctx, client, book, seal.Seal, lost); err != nil {
		return c, err
	}
	if last := book.LastCertificate(); last != nil && last.Size == book.Len()-1 && counter.stillHolds(ctx, book, last, seal) {
		err := errors.Join(counter.checkNoneWithdrawn(ctx, book, seal.Seal), counter.checkNotVoid(ctx, book, seal.Seal, last))
		return Certification{Certificate: last, Filed: true}, err
	}
	if c.Certificate, err = counter.certify(ctx, book, seal, reason); err != nil {
		return c, err
	}
	if c.IsWaiver() {
		c.Unopened = errors.New(book.WhatIsUnopened(seal.Seal))
	}
	return c, errors.Join(counter.CheckPassedBy(ctx, book, seal.Seal), counter.checkNotVoid(ctx, book, seal.Seal, c.Certificate))
}

// stillHolds reports whether the certificate at the end of a book states what a new one would. One of an earlier
// release may have weighed the dropped ballots otherwise, and a tie-break may have become needed.
func (c Counter) stillHolds(ctx context.Context, book *record.Book, last *record.Certificate, seal *record.SignedSeal) bool {
	if _, err := book.Certified(last, seal); err != nil {
		return false
	}
	if last.Outcome == record.NotNeeded {
		return errors.Is(c.checkNeeded(ctx, book.Referendum), errNotNeeded)
	}
	_, ground := book.Decide(seal.Seal).Stated()
	return ground == last.Outcome
}

// readVoided tells a book what the late orders of the towns below their floor have done, where no seal says it.
// The outcome may depend on a town that cannot be read. Only if officials give it as lost are all its listed voters then taken as dropped.
func readVoided(ctx context.Context, client *remote.Client, book *record.Book, seal *record.Seal, lost []int) error {
	m := client.Manifest()
	towns := seal.MayHaveDropped(m)
	if !record.DroppedMayGiveWay(m, seal.Referendum) || len(towns) == 0 {
		return nil
	}
	report, err := audit.Run(ctx, client, audit.Options{Referenda: []int{seal.Referendum}, Offices: func(office int) bool { return slices.Contains(towns, office) }})
	if err != nil {
		return err
	}
	voided := report.Voided[seal.Referendum]
	book.KnowVoided(seal, voided)
	stated, _ := book.Decide(seal).Stated()
	for _, town := range towns {
		if _, known := voided[town]; !known && stated == nil && !slices.Contains(lost, town) {
			return fmt.Errorf("only the orders of %s tell how many of its dropped ballots gave way to paper, and they could not be read. "+
				"Have it started, or give --without-late-orders %[1]s and a reason to take none as having done so", m.Offices[town].ID)
		}
	}
	return nil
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
