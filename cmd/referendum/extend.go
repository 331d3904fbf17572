package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/record"
)

var (
	errUnconfirmed = errors.New("the offices named above have not confirmed the extension; it is safe to run this again")
	errDeclined    = errors.New("the offices named above have not confirmed the extension, for the reasons given; to run this again changes nothing")
)

// worse returns how the command ends, given how it would so far and one more office's failure.
func worse(soFar, failure error) error {
	if errors.Is(failure, api.ErrRefused) {
		return cmp.Or(soFar, errDeclined)
	}
	return errUnconfirmed
}

type extendCmd struct {
	Office     string   `arg:"" help:"The office that stays open, with all beneath it."`
	Referendum []string `required:"" placeholder:"ID" help:"The referendum, which takes the other two of its group along. May be repeated."`
	Until      string   `required:"" placeholder:"TIME" help:"The voters' new deadline if the plan names a deadline, and otherwise the new closing time. Write it as in the plan: 2031-03-02T22:00:00 in the vote's time zone, or 2031-03-02T22:00:00+01:00."`
	Paper      bool     `help:"Keep only the paper polls open. This also works after the online close, until they have closed."`
	Reason     string   `required:"" placeholder:"TEXT" help:"Why, such as the court's order. It is published."`
	signing
	errand
}

func (c *extendCmd) Run(ctx context.Context) error {
	m, office, err := c.findOffice(c.Office)
	if err != nil {
		return err
	}
	until, err := setup.ReadTime("--until", c.Until, m)
	if err != nil {
		return err
	}
	c.Referendum = withTheirGroups(m, c.Referendum)
	var documents []*record.Document
	orders, err := readEach(c.Referendum, func(id string) (*record.Order, error) {
		referendum, err := findReferendum(m, id)
		if err != nil {
			return nil, err
		}
		if district := m.Referenda[referendum].District; !m.Offices[office].Holds(referendum) {
			return nil, fmt.Errorf("%s is a question of %s, so name that office or one beneath it, in a command of its own", id, m.Offices[district].ID)
		}
		order, err := record.NewExtension(m, office, record.Extension{Referendum: referendum, Closes: m.ClosingFor(referendum, c.Paper, until), Reason: c.Reason, Paper: c.Paper})
		if err == nil {
			documents = append(documents, &order.Document)
		}
		return order, err
	})
	if err != nil {
		return err
	}
	if complete, err := c.sign(m, documents...); !complete {
		return err
	}
	return c.deliver(ctx, remote.NewClient(m, remote.ClientConfig{Official: true}), orders)
}

// withTheirGroups adds the other questions of each group that some ids name. Were one extended alone, the counts
// of the others would come out meanwhile, and the late voters would have no say in which text is adopted.
func withTheirGroups(m *federation.Manifest, ids []string) (all []string) {
	for _, id := range ids {
		named := []string{id}
		if referendum, found := m.ReferendumIndex(id); found {
			if group, _, grouped := m.GroupOf(referendum); grouped {
				named = nil
				for _, member := range group.Referenda() {
					named = append(named, m.Referenda[member].ID)
				}
			}
		}
		all = append(all, slices.DeleteFunc(named, func(id string) bool { return slices.Contains(all, id) })...)
	}
	return all
}

// deliver sends all orders at once, so that none waits for a dead office while its referendum closes.
func (c *extendCmd) deliver(ctx context.Context, client *remote.Client, orders []*record.Order) (err error) {
	defer client.Close()
	deliveries := make([][]clerk.Delivery, len(orders))
	var senders sync.WaitGroup
	for i, order := range orders {
		senders.Go(func() {
			deliveries[i] = clerk.Deliver(client, order, func() (context.Context, context.CancelFunc) { return context.WithTimeout(ctx, c.Timeout) })
		})
	}
	senders.Wait()
	for i, all := range deliveries {
		confirmed := len(all)
		for _, d := range all {
			if d.Err != nil {
				confirmed--
				fmt.Fprintf(stdout, "%s: %v\n", client.Manifest().Offices[d.Office].ID, d.Err)
				err = worse(err, d.Err)
			} else if d.Untold != nil {
				fmt.Fprintf(stdout, "%s has the extension, and passes it on when it can. But %v\n", client.Manifest().Offices[d.Office].ID, d.Untold)
				err = worse(err, d.Untold)
			}
		}
		m, open, closes := client.Manifest(), "open", orders[i].Extend.Closes
		if c.Paper {
			open = "open on paper"
		}
		fmt.Fprintf(stdout, "%s is %s until %s at %d of %d offices.\n", c.Referendum[i], open, m.Local(closes).Format(time.RFC3339), confirmed, len(all))
		if deadline := m.DeadlineBefore(orders[i].Extend.Referendum, c.Paper, closes); !deadline.IsZero() {
			fmt.Fprintf(stdout, "  The voters' deadline there is %s.\n", m.Local(deadline).Format(time.RFC3339))
		}
	}
	return err
}
