package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/record"
)

// errand holds the flags of a command that an official sends to a running office.
type errand struct {
	Manifest string        `default:"manifest" placeholder:"FILE" help:"The frozen manifest (default: ${default})."`
	Timeout  time.Duration `default:"30s" help:"How long to wait for an office."`
}

// findOffice reads the manifest, and finds an office in it by its id.
func (e *errand) findOffice(id string) (m *federation.Manifest, office int, err error) {
	if m, err = setup.ReadManifest(e.Manifest); err == nil {
		office, err = setup.FindOffice(m, id)
	}
	return m, office, err
}

// find reads the manifest, and finds an office and a referendum in it by their ids.
func (e *errand) find(officeID, referendumID string) (m *federation.Manifest, office, referendum int, err error) {
	if m, office, err = e.findOffice(officeID); err == nil {
		referendum, err = findReferendum(m, referendumID)
	}
	return m, office, referendum, err
}

// printUnconfirmed says why each office has not confirmed an errand, and returns how many have.
func printUnconfirmed(m *federation.Manifest, deliveries []clerk.Delivery) (confirmed int) {
	for _, d := range deliveries {
		if d.Err != nil {
			fmt.Fprintf(stdout, "%s: %v\n", m.Offices[d.Office].ID, d.Err)
		} else {
			confirmed++
		}
	}
	return confirmed
}

// signing holds the flags of a command that two officials must sign.
type signing struct {
	Key  []string `required:"" placeholder:"FILE" sep:"none" help:"An official's .key file. It takes two."`
	File string   `placeholder:"FILE" help:"Carries the first official's signature to a second, at another machine."`
}

// sign reports whether the documents are now ready to be sent. If they must go to a
// second official first, it says so.
func (s *signing) sign(m *federation.Manifest, documents ...*record.Document) (complete bool, _ error) {
	signers, err := setup.ReadSigners(m, s.Key)
	if err != nil {
		return false, err
	}
	switch err := setup.SignDocuments(m, signers, s.File, documents...); {
	case err != nil || !slices.ContainsFunc(documents, func(d *record.Document) bool { return !d.Complete() }):
		return err == nil, err
	case s.File == "":
		return false, errors.New("it takes two different officials: give a second --key, or --file to hand your signature on")
	}
	fmt.Fprintf(stdout, "Signed, and not sent yet. Hand %s to a second official, who runs this same command with their own key.\n", s.File)
	return false, nil
}
