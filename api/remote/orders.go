package remote

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
	"referendum/internal/majority"
	"referendum/record"
	"referendum/sig"
)

// leaveOutPause gives a leader time to call the keeper between two copies of the order.
const leaveOutPause = time.Second

// settleFor is time for the followers to apply what a leader has proposed, even if they must elect another first.
const settleFor = 4 * time.Second

var errPending = errors.New("the order is not in the log yet")

// Order hands a complete order to all replicas of a municipal office, again and
// again, until a majority say that it is carried out. If they refuse it for good, the
// error is api.ErrRefused. After any other error the order may yet take effect, and it
// is safe to send it again.
func (c *Client) Order(ctx context.Context, office int, order *record.Order) error {
	body := order.Dispatched()
	err := c.insist(ctx, office, api.OrdersName, body)
	if !errors.Is(err, api.ErrRefused) {
		return err
	}
	// Followers that lag may refuse what their leader is proposing. So unless all refuse, the refusal must last.
	settling, cancel := context.WithTimeout(ctx, settleFor)
	defer cancel()
	if c.allRefuse(settling, office, body) {
		return err
	}
	<-settling.Done()
	return c.insist(ctx, office, api.OrdersName, body)
}

func (c *Client) allRefuse(ctx context.Context, office int, order []byte) bool {
	left := len(c.manifest.Offices[office].Replicas)
	for a := range fan.Once(ctx, left, c.handOver(api.OrdersName, order).At(office)) {
		if errors.Is(a.Err, api.ErrRefused) {
			left--
		}
	}
	return left == 0
}

// Occasions returns [record.LeaveOut.Occasions] for an office as it is now. A majority of its replicas must answer.
func (c *Client) Occasions(ctx context.Context, office int) ([]uint64, error) {
	const patience = 5 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o := &c.manifest.Offices[office]
	occasions := make([]uint64, len(o.Replicas))
	if err := majority.Once(ctx, c.manifest, office, c.Status).Each(func(replica int, status api.Status) bool {
		occasions[replica] = status.Occasion
		return false // any of them may be the leader
	}); err != nil {
		return nil, fmt.Errorf("no majority of %s answers: %w", o.ID, err)
	}
	return occasions, nil
}

// LeaveOut is [Client.Order] for an order to leave out a keeper, at an office of any level. Only the
// leader says that it is carried out. Replicas keep it in memory until then, so all get it again and again.
func (c *Client) LeaveOut(ctx context.Context, order *record.Order) error {
	o := &c.manifest.Offices[order.Office]
	refusing, trouble := map[int]bool{}, errPending
	for a := range fan.Again(ctx, len(o.Replicas), leaveOutPause, c.handOver(api.OrdersName, order.Encode()).At(order.Office)) {
		delete(refusing, a.From)
		switch {
		case a.Err == nil:
			return nil
		case api.PlainNo(a.Err):
			refusing[a.From], trouble = true, a.Err
		case len(refusing) == 0 && ctx.Err() == nil:
			trouble = a.Err
		}
		if len(refusing) >= o.Majority() {
			break
		}
	}
	return trouble
}

func (c *Client) insist(ctx context.Context, office int, name string, body []byte) error {
	_, err := agreed(ctx, c, office, c.handOver(name, body), func(_, _ struct{}) bool { return true })
	return err
}

// handOver posts an order or an announcement to one replica, and fails unless it is carried out.
func (c *Client) handOver(name string, body []byte) majority.Ask[struct{}] {
	return func(ctx context.Context, id federation.ReplicaID) (struct{}, error) {
		_, err := c.post(ctx, id, name, body)
		return struct{}{}, err
	}
}

func (c *Client) post(ctx context.Context, id federation.ReplicaID, name string, body []byte) (answer api.OrderAnswer, err error) {
	err = c.exchangeJSON(ctx, request{to: id, name: name, body: body}, &answer)
	if err == nil && !answer.Done {
		err = errPending
	}
	return answer, err
}

// Cancellation returns the order that cancelled a credential, or nil if there is none. It asks until a majority of
// the office's replicas agree. The officials' signatures are not enough, since the office may have refused the order.
func (c *Client) Cancellation(ctx context.Context, office int, credential sig.PublicKey) (*record.Order, error) {
	order, err := agreed(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) (*record.Order, error) {
		return c.reader(ctx, id, 0).Cancellation(credential)
	}, func(a, b *record.Order) bool { return a.Hash() == b.Hash() })
	if errors.Is(err, api.ErrNotFound) {
		return nil, nil
	}
	return order, err
}

// Admitted returns how many residents an office has admitted with a vote in a referendum, as a majority of its replicas give that.
func (c *Client) Admitted(ctx context.Context, office, referendum int) (uint64, error) {
	return agreed(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) (uint64, error) {
		status, err := c.Status(ctx, id)
		if err == nil && !status.Ready {
			err = api.ErrNotReady
		}
		for _, r := range status.Referenda {
			if r.ID == c.manifest.Referenda[referendum].ID && r.Desk != nil {
				return r.Desk.Added(), err
			}
		}
		return 0, err
	}, func(a, b uint64) bool { return a == b })
}

// Voted returns the ids of the referenda in which a credential has its token, as
// a majority of the office's replicas give them.
func (c *Client) Voted(ctx context.Context, office int, credential sig.PublicKey) ([]string, error) {
	answer, err := c.Participation(ctx, office, credential)
	return answer.Referenda, err
}

// Participation is like Voted, with all of the answer.
func (c *Client) Participation(ctx context.Context, office int, credential sig.PublicKey) (api.Voted, error) {
	return agreed(ctx, c, office, func(ctx context.Context, id federation.ReplicaID) (answer api.Voted, err error) {
		err = c.exchangeJSON(ctx, request{to: id, name: api.VotedName(credential)}, &answer)
		return answer, err
	}, func(a, b api.Voted) bool {
		return a.Replaces == b.Replaces && slices.Equal(a.Referenda, b.Referenda) && slices.Equal(a.Paper, b.Paper) && slices.Equal(a.NotServed, b.NotServed) &&
			slices.Equal(a.Held, b.Held) && slices.Equal(a.NotAsked, b.NotAsked) && a.Reinstated == b.Reinstated && slices.Equal(a.Withdrew, b.Withdrew)
	})
}

func (c *Client) exchangeJSON(ctx context.Context, q request, answer any) error {
	const maxAnswerSize = 1 << 20
	q.limit = maxAnswerSize
	body, err := c.exchange(ctx, q)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}
