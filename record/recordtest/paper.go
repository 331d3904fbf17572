package recordtest

import (
	"cmp"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
)

// Town finds a town by its id.
func Town(f *federationtest.Federation, id string) record.Town {
	town, found := record.FindTown(f.Manifest, id)
	if !found {
		panic("recordtest: no town " + id)
	}
	return town
}

// PaperCount returns the first figures of a town in the first referendum, where each who was registered chose an option.
func PaperCount(f *federationtest.Federation, id string, options ...uint64) record.Figures {
	figures := Uncounted(f, id, record.PaperCount{Options: options}.Ballots(), "")
	figures.Count = &record.PaperCount{Options: options}
	return figures
}

// Uncounted is like PaperCount, for ballots that go to a host, or that stay unopened if that is empty.
func Uncounted(f *federationtest.Federation, id string, ballots uint64, host string) record.Figures {
	town := Town(f, id)
	figures := record.Figures{Town: town, Revision: 1, HandedTo: town.Office, Registered: ballots, Received: ballots}
	if host != "" {
		figures.Host = new(Town(f, host))
	}
	return figures
}

// Hosting returns a count in which some of the ballots are those of guests.
func Hosting(host record.Figures, guests ...record.Figures) record.Figures {
	for _, guest := range guests {
		host.Guests = append(host.Guests, record.Guest{Town: guest.Town, Ballots: guest.Received})
		host.Registered, host.Received = host.Registered-guest.Received, host.Received-guest.Received
	}
	return host
}

// Revised gives figures a revision.
func Revised(figures record.Figures, revision int) record.Figures {
	figures.Revision = revision
	return figures
}

// Via has figures handed to an office above.
func Via(figures record.Figures, office int) record.Figures {
	figures.HandedTo = office
	return figures
}

// Returned has two officials sign figures, with a reason if those need one.
func Returned(f *federationtest.Federation, figures record.Figures) record.Filing {
	if figures.NeedsReason() != "" {
		figures.Reason = cmp.Or(figures.Reason, "Counted again")
	}
	r := must.Get(record.NewReturn(f.Manifest, figures))
	signDocument(f, &r.Document)
	return r.Filing()
}

// Certified has two officials sign a certificate.
func Certified(f *federationtest.Federation, c *record.Certificate) record.Filing {
	signDocument(f, &c.Document)
	return c.Filing()
}

func signDocument(f *federationtest.Federation, d *record.Document) {
	for i := 0; !d.Complete(); i++ {
		must.Do(d.Sign(f.Manifest, &f.Officials[d.Signers][i]))
	}
}
