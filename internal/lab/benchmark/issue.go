package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/federation"
	"referendum/internal/base/pause"
	"referendum/internal/server/transport"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

const (
	// joinsAtOnce keeps several runs under way.
	joinsAtOnce = 800
	// spareVoters covers those whom each call of issue leaves in the queue.
	spareVoters = 2000
)

// mixing makes batches full or nearly so, without a long wait for any.
var mixing = federation.Mixing{Batch: 100, Floor: 80, Patience: 100 * time.Millisecond, LastCall: time.Second}

// A tokens value holds the tokens of each run, by member and then referendum.
type tokens map[shuffle.RunID][][]record.TokenKey

// issue has voters shuffle at the office until they hold at least so many tokens.
// They are real members who never drop out, and deposit nothing.
func (o *office) issue(ctx context.Context, count int) (tokens, error) {
	// The last to come may be too few for a batch, so nobody waits for them.
	credentials := o.Credentials[municipal][o.joined:][:count/len(o.Manifest.Referenda)+mixing.Batch]
	o.joined += len(credentials)

	var mu sync.Mutex
	issued, whole, memo := tokens{}, tokens{}, sig.NewMemo(1<<16)
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(joinsAtOnce)
	for i, credential := range credentials {
		group.Go(func() error {
			v := &member{Member: shuffle.NewMember(shuffle.MemberConfig{
				Manifest: o.Manifest, Office: municipal, Credential: credential.Key(), Rand: rand.Reader, Memo: memo,
			})}
			outcome, err := o.shuffle(ctx, v, i%replicas)
			if err != nil {
				return fmt.Errorf("a voter got no tokens: %w", err)
			}
			mu.Lock()
			defer mu.Unlock()
			issued[v.Run()] = append(issued[v.Run()], v.tokens)
			if members := outcome.Members.Len(); len(issued[v.Run()]) == members {
				whole[v.Run()] = issued[v.Run()]
				if count -= members * len(v.tokens); count <= 0 {
					enough()
				}
			}
			return nil
		})
	}
	if err := group.Wait(); count > 0 {
		return nil, err
	}
	return whole, nil // an office refuses a bundle that has only a few of its batch
}

type member struct {
	*shuffle.Member
	tokens []record.TokenKey
}

func (o *office) shuffle(ctx context.Context, v *member, door int) (outcome record.Outcome, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := o.dial(ctx, door)
	if err != nil {
		return outcome, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	for sent := protocol.Kind(0); sent != protocol.KindVector; {
		frame, err := conn.Receive()
		if err == nil {
			frame, err = v.answer(o.Manifest, frame)
		}
		if err == nil && frame != nil {
			sent, _ = protocol.Split(frame)
			err = conn.Send(frame)
		}
		if err != nil {
			return outcome, err
		}
	}
	if outcome, err = o.relay.outcome(ctx, v.Run()); err != nil {
		return outcome, err
	}
	return outcome, v.Issued(outcome.Members, outcome.Polynomials)
}

// dial connects a voter to a door, and comes back when an overloaded one says.
func (o *office) dial(ctx context.Context, door int) (*transport.WebSocket, error) {
	for {
		conn, err := transport.DialLeg(ctx, nil, o.Manifest.Replica(federation.ReplicaID{Office: municipal, Replica: door}), protocol.Named)
		refusal, refused := errors.AsType[protocol.Refusal](err)
		if !refused || pause.For(ctx, refusal.RetryAfter) != nil {
			return conn, err
		}
	}
}

// answer returns the frame that answers one from the office, if any does.
func (v *member) answer(m *federation.Manifest, frame []byte) ([]byte, error) {
	switch kind, body := protocol.Split(frame); kind {
	case protocol.KindHello:
		hello, err := protocol.ParseHello(body)
		if err != nil {
			return nil, err
		}
		join, err := v.Join(hello.Term, hello.Nonce)
		// Hundreds of voters share this process, so each is a slow device.
		return protocol.Join{Nonce: hello.Nonce, Work: 3 * time.Second, Body: join}.Frame(), err
	case protocol.KindInvitation:
		commit, err := v.Commit(body, func(referendum int) sig.PublicKey {
			v.tokens = append(v.tokens, record.NewTokenKey(m, v.Run(), referendum, sig.Random(rand.Reader)))
			return v.tokens[len(v.tokens)-1].Public()
		})
		return protocol.Frame(protocol.KindCommit, commit), err
	case protocol.KindList:
		vector, err := v.Vector(body)
		return protocol.Frame(protocol.KindVector, vector), err
	case protocol.KindRefusal:
		refusal, err := protocol.CheckRefusal(m, municipal, body, nil)
		return nil, errors.Join(refusal, err)
	default:
		return nil, nil
	}
}
