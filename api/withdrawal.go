package api

import (
	"bytes"
	"errors"
	"strconv"

	"referendum/federation"
	"referendum/record"
)

const (
	// WithdrawalDir is where a municipal office whose vote is withdrawn shows its final orders, under the
	// number of a page: all that changed a right to vote, in the order of its log, and then the withdrawal.
	WithdrawalDir = "withdrawal/"
	// OrdersPerPage is how many each page but the last has.
	OrdersPerPage = 1024
	// MaxOrdersPageSize bounds a page.
	MaxOrdersPageSize = OrdersPerPage * (record.MaxOrderSize + len(tookKey) + record.MaxCards + 2)

	// tookKey opens the line before a registration. It has a 1 for each card that was taken, and a 0 for each other.
	tookKey = "took "
)

// WithdrawalName returns the name of a page of final orders. The first has the number 0.
func WithdrawalName(page int) string { return WithdrawalDir + strconv.Itoa(page) }

// OrdersPage returns one page of an office's final orders, with an empty line after each, or ErrNotFound.
func OrdersPage(all []*record.Order, page int) (text []byte, _ error) {
	if page < 0 || page >= (len(all)+OrdersPerPage-1)/OrdersPerPage {
		return nil, ErrNotFound
	}
	for _, order := range pageOf(all, page) {
		if order.Register != nil {
			text = append(text, tookKey...)
			for _, lanes := range order.Took {
				text = append(text, '0'+byte(min(lanes, 1)))
			}
			text = append(text, '\n')
		}
		text = append(append(text, order.Encode()...), '\n')
	}
	return text, nil
}

// FinalOrders are what the orders of an office whose vote is withdrawn have done, in the order of its log.
type FinalOrders struct {
	// Cancellations have a registered card as one for paper, and a reinstatement as one without a cause.
	Cancellations []record.Cancellation
	Admissions    []record.Admission
}

// OpenOrdersPage is [FinalOrders.AddPage] for the cancellations of one page.
func OpenOrdersPage(m *federation.Manifest, office int, text []byte) (_ []record.Cancellation, last bool, err error) {
	var f FinalOrders
	if last, err = f.AddPage(m, office, text); err != nil {
		return nil, false, err
	}
	return f.Cancellations, last, nil
}

// AddPage checks the next page of an office's final orders, and their signatures. It reports whether the withdrawal followed them.
func (f *FinalOrders) AddPage(m *federation.Manifest, office int, text []byte) (last bool, _ error) {
	orders := 0
	for ; len(text) > 0; orders++ {
		var took []byte
		if rest, found := bytes.CutPrefix(text, []byte(tookKey)); found {
			took, text, _ = bytes.Cut(rest, []byte("\n"))
		}
		end := bytes.Index(text, []byte("\n\n"))
		if end < 0 || last || orders == OrdersPerPage {
			return false, errors.New("a page of orders is cut short, or goes on past its end")
		}
		order, err := record.OpenOrder(m, text[:end+1])
		switch {
		case err != nil:
			return false, err
		case !m.Covers(order.Office, office) || order.Extend != nil:
			return false, errors.New("an order is neither about a resident nor a withdrawal at this office")
		case order.Register != nil && len(took) != len(order.Register.Cards):
			return false, errors.New("a registration does not say which cards it took")
		}
		f.add(order, took)
		text, last = text[end+2:], order.Withdraw != nil
	}
	if !last && orders < OrdersPerPage {
		return false, errors.New("the orders end without a withdrawal")
	}
	return last, nil
}

func (f *FinalOrders) add(order *record.Order, took []byte) {
	switch {
	case order.Admit != nil:
		f.Admissions = append(f.Admissions, *order.Admit)
	case order.Cancel != nil:
		f.Cancellations = append(f.Cancellations, *order.Cancel)
	case order.Reinstate != nil:
		f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: order.Reinstate.Credential})
	case order.Register != nil:
		for i, card := range order.Register.Cards {
			if took[i] != '0' {
				f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: card, Cause: record.Paper})
			}
		}
	}
}
