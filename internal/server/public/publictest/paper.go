package publictest

import (
	"referendum/api"
	"referendum/record"
)

// File implements public.Source. A test uses [Network.File] instead.
func (o *Office) File(record.Filing) (bool, error) { return false, api.ErrNotReady }

// PaperTotal implements public.Source.
func (o *Office) PaperTotal(referendum int) (*record.PaperTotal, []record.Filing, error) {
	p := o.Referenda[referendum]
	if p.PaperTotal == nil {
		return nil, nil, api.ErrNotFound
	}
	return p.PaperTotal, p.Book.Filings(), nil
}

// PaperSoFar implements public.Source.
func (o *Office) PaperSoFar(referendum int) (*record.PaperTotal, []record.Filing, error) {
	return o.PaperTotal(referendum)
}

// File puts a filing, unchecked, in the book of the office that it is handed to, and of each above that.
func (n *Network) File(f record.Filing) {
	m := n.Manifest
	for office, referendum := f.Address(); office >= 0 && m.Offices[office].Holds(referendum); office = m.Offices[office].Parent {
		n.Offices[office].Change(func() {
			p := n.Offices[office].Referenda[referendum]
			if p.Book == nil {
				p.Book = record.NewBook(m, office, referendum)
			}
			n.check(p.Book.Add(f))
			total, err := record.TrustPaperTotal(m, n.Majority(office, record.PurposePaper, p.Book.TotalText()))
			n.check(err)
			p.PaperTotal = total
		})
	}
}
