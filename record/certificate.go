package record

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/merkle"
	"referendum/sig"
)

const (
	certificateLabel               = "referendum certificate v1"
	purposeCertificate sig.Purpose = "certified result"
)

// A Certificate is the word of a district's officials that one seal and one book give the legal result.
// Returns that come after it change that result only through another certificate.
type Certificate struct {
	Document
	Office, Referendum int
	Seal               merkle.Hash
	Size               int // of the district's book, just before the certificate
	Root               merkle.Hash

	Unopened uint64
	Count    PaperCount // its options have the online ballots too
	Outcome  string     // a Ground
	Reason   string     // why the paper of failed offices is left out, if any is
}

// Certify returns the certificate of a district's book as it is, which nobody has signed yet.
func (b *Book) Certify(seal *SignedSeal, reason string) (*Certificate, error) {
	m, canvass := b.m, b.Canvass()
	canvass.Certified = true
	unsettled := b.Unsettled(b.Office)
	disputed := slices.IndexFunc(unsettled, func(town Town) bool { return b.Revision(town) > 0 })
	failed := slices.IndexFunc(unsettled, func(town Town) bool { return seal.lost(m, town.Office) })
	d := canvass.Decide(m, seal.Seal)
	switch {
	case d.Withdrawn:
		return nil, ErrWithdrawn
	case disputed >= 0:
		return nil, cannotFile("the return of %s does not count, since it has a rival or does not agree with its neighbour's", unsettled[disputed].ID(m))
	case !canvass.Complete(m, seal.Seal):
		return nil, cannotFile("paper ballots have yet to be returned: %d towns have made no return, such as %s", len(unsettled), unsettled[0].ID(m))
	case d.PaperCouldChange:
		return nil, cannotFile("the unopened ballots could change the outcome, so they must be counted")
	case failed >= 0 && reason == "":
		return nil, cannotFile("the office of %s has failed, and the town has made no return. It takes a reason to leave its paper out", unsettled[failed].ID(m))
	}
	sum := canvass.Sums[b.Office]
	return newCertificate(m, Certificate{
		Office: b.Office, Referendum: b.Referendum, Seal: seal.Hash, Size: b.Len(), Root: b.Tree(b.Len()).Root(),
		Unopened: sum.Unopened, Count: sum.Plus(PaperCount{Options: seal.Counts}), Outcome: d.Ground.String(), Reason: reason,
	})
}

func newCertificate(m *federation.Manifest, c Certificate) (*Certificate, error) {
	if !TakesReturns(m) || c.Office != m.Referenda[c.Referendum].District {
		return nil, malformed("only the district certifies a result, and only under a manifest of version %d or later", federation.LodgingVersion)
	}
	if m.IsTest(c.Referendum) {
		return nil, malformed("the test has no result to certify")
	}
	body := appendFilings(fmt.Appendf(heading(m, certificateLabel, c.Referendum, c.Office), "seal %x\n", c.Seal[:]), c.Size, c.Root)
	body = c.Count.appendText(fmt.Appendf(body, "unopened %d\n", c.Unopened))
	body, err := appendAnyReason(fmt.Appendf(body, "outcome %s\n", c.Outcome), c.Reason)
	if err != nil {
		return nil, err
	}
	c.Document = Document{Signers: m.OrderSigners(c.Office), purpose: purposeCertificate, body: body}
	return &c, nil
}

func readCertificate(p *textParser) (*Certificate, error) {
	var c Certificate
	if c.Referendum, c.Office = p.heading(certificateLabel); p.err != nil {
		return nil, p.err
	}
	c.Seal = p.key("seal").hash()
	c.Size, c.Root = p.filings()
	c.Unopened, c.Count, c.Outcome, c.Reason = p.key("unopened").number(), p.paperCount(c.Referendum), p.key("outcome").word(), p.anyReason()
	if p.err != nil {
		return nil, p.err
	}
	return newCertificate(p.m, c)
}

// LastCertificate returns the one that is in force, or nil.
func (b *Book) LastCertificate() *Certificate {
	for _, f := range slices.Backward(b.filings) {
		if f.Certificate != nil {
			return f.Certificate
		}
	}
	return nil
}

// Certified returns the part of the book that one of its certificates speaks of. It
// makes sure that the certificate says exactly what that part and the district's seal give.
func (b *Book) Certified(c *Certificate, seal *SignedSeal) (*Book, error) {
	part := b.Prefix(b.index[c.Hash()])
	due, err := part.Certify(seal, c.Reason)
	switch {
	case err != nil:
		return nil, inconsistent("there is a certificate, although %v", err)
	case due.Hash() != c.Hash():
		return nil, inconsistent("the certificate does not say what the seal and the returns before it give")
	}
	return part, nil
}

// InForce returns what the result rests on, with its sums: the part of the book that was last
// certified, or else all of it. The district's seal is needed only if there is a certificate.
func (b *Book) InForce(seal *SignedSeal) (*Book, Canvass, error) {
	c := b.LastCertificate()
	if c == nil {
		return b, b.Canvass(), nil
	}
	part, err := b.Certified(c, seal)
	if err != nil {
		return nil, Canvass{}, err
	}
	return part, Canvass{Sums: part.Canvass().Sums, Certified: true}, nil
}
