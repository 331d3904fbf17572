package api

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"

	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

const (
	// WithdrawalDir is where a municipal office whose vote is withdrawn shows its final orders, under the
	// number of a page: all that changed a right to vote, in the order of its log, and then the withdrawal.
	WithdrawalDir = "withdrawal/"
	// OrdersPerPage is how many each page but the last has.
	OrdersPerPage = 1024
	// MaxOrdersPageSize bounds a page.
	MaxOrdersPageSize = OrdersPerPage * (record.MaxOrderSize + len(tookKey) + record.MaxCards*len(" 18446744073709551615") + 2)

	// tookKey opens the line before an order for paper. It has for each credential the lanes in which that was taken.
	tookKey = "paper-in"
)

// WithdrawalName returns the name of a page of final orders. The first has the number 0.
func WithdrawalName(page int) string { return WithdrawalDir + strconv.Itoa(page) }

// OrdersPage returns one page of an office's final orders, with an empty line after each, or ErrNotFound.
func OrdersPage(all []*record.Order, page int) (text []byte, _ error) {
	if page < 0 || page >= (len(all)+OrdersPerPage-1)/OrdersPerPage {
		return nil, ErrNotFound
	}
	for _, order := range pageOf(all, page) {
		took := order.Took
		if order.Cancel != nil {
			took = []federation.Lanes{order.Dispatch.Open}
		}
		if forPaper(order) != nil {
			text = append(text, tookKey...)
			for _, lanes := range took {
				text = fmt.Appendf(text, " %d", lanes)
			}
			text = append(text, '\n')
		}
		text = append(append(text, order.Encode()...), '\n')
	}
	return text, nil
}

// forPaper returns the credentials for which an order is to give or take paper ballots.
func forPaper(order *record.Order) []sig.PublicKey {
	switch {
	case order.Register != nil:
		return order.Register.Cards
	case order.Cancel != nil && order.Cancel.Cause == record.Paper:
		return []sig.PublicKey{order.Cancel.Credential}
	}
	return nil
}

// cutTook reads the line that tookKey opens, if it comes next. A number that is damaged is left out.
func cutTook(text []byte) (took []federation.Lanes, rest []byte) {
	line, found := bytes.CutPrefix(text, []byte(tookKey))
	if !found {
		return nil, text
	}
	line, rest, _ = bytes.Cut(line, []byte("\n"))
	for number := range bytes.FieldsSeq(line) {
		if lanes, err := strconv.ParseUint(string(number), 10, 64); err == nil {
			took = append(took, federation.Lanes(lanes))
		}
	}
	return took, rest
}

// FinalOrders are what the orders of an office whose vote is withdrawn have done, in the order of its log.
type FinalOrders struct {
	// Cancellations have a registered card as one for paper, and a reinstatement as one without a cause.
	Cancellations []record.Cancellation
	Admissions    []record.Admission
	// Paper has the lanes in which each credential's holder has had a paper ballot.
	Paper map[sig.PublicKey]federation.Lanes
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
		var took []federation.Lanes
		took, text = cutTook(text)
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
		case len(took) != len(forPaper(order)):
			return false, errors.New("an order for paper does not say in which questions it stands")
		}
		f.add(order, took)
		text, last = text[end+2:], order.Withdraw != nil
	}
	if !last && orders < OrdersPerPage {
		return false, errors.New("the orders end without a withdrawal")
	}
	return last, nil
}

func (f *FinalOrders) add(order *record.Order, took []federation.Lanes) {
	if f.Paper == nil {
		f.Paper = map[sig.PublicKey]federation.Lanes{}
	}
	for i, credential := range forPaper(order) {
		if f.Paper[credential] |= took[i]; order.Register != nil && took[i] != 0 {
			f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: credential, Cause: record.Paper})
		}
	}
	switch {
	case order.Admit != nil:
		f.Admissions = append(f.Admissions, *order.Admit)
	case order.Cancel != nil:
		f.Cancellations = append(f.Cancellations, *order.Cancel)
	case order.Reinstate != nil:
		f.Cancellations = append(f.Cancellations, record.Cancellation{Credential: order.Reinstate.Credential})
	}
}
