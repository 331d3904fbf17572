// Package majority turns the answers of an office's replicas into the answer of the office.
//
// One replica may lie, and one that is cut off goes on serving what it had. So a read is of one of three kinds:
//
//   - [Poll.Any] is for what is signed and never changes, such as a seal.
//   - [Poll.Agreed] is for what nobody signs, such as whether a resident has voted.
//   - [Poll.Newest] is for what is signed and may be superseded, such as the list of an office's officials.
//
// A read without an error gives a value. [api.ErrNotFound] and [api.ErrNotSealed] mean that the thing is absent, and
// take a majority. After any other error it is unknown. For example, if one of three replicas says "not found" and
// the other two are silent, the error is [api.ErrUnreachable].
package majority

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
)

// An Ask puts a question to one replica, and checks any signatures of the answer.
type Ask[T any] func(context.Context, federation.ReplicaID) (T, error)

// At is the same question for package fan, which knows replicas by number.
func (ask Ask[T]) At(office int) fan.Ask[T] {
	return func(ctx context.Context, replica int) (T, error) {
		return ask(ctx, federation.ReplicaID{Office: office, Replica: replica})
	}
}

// A Poll is a question to all replicas of an office, side by side. Each call of a method sends it.
type Poll[T any] struct {
	manifest *federation.Manifest
	office   int
	answers  iter.Seq[fan.Answer[T]]
	ended    func() error // the error of its context
}

// Once returns a poll that asks each replica once.
func Once[T any](ctx context.Context, m *federation.Manifest, office int, ask Ask[T]) Poll[T] {
	return Poll[T]{m, office, fan.Once(ctx, len(m.Offices[office].Replicas), ask.At(office)), ctx.Err}
}

// Await is [Poll.Agreed] for a caller who can wait. It asks each replica again after a pause, until ctx ends.
func Await[T any](ctx context.Context, m *federation.Manifest, office int, pause time.Duration, ask Ask[T], alike func(a, b T) bool) ([]T, error) {
	return Poll[T]{m, office, fan.Again(ctx, len(m.Offices[office].Replicas), pause, ask.At(office)), ctx.Err}.Agreed(alike)
}

// Any returns the first valid answer.
func (p Poll[T]) Any() (first T, err error) {
	err = p.Each(func(_ int, value T) bool {
		first = value
		return true
	})
	return first, err
}

// Newest gives keep the valid answers of the first majority, so that it can keep the newest. Whatever the office has
// confirmed is on a majority, and so is in one of them. After an error keep has seen too few to know that.
func (p Poll[T]) Newest(keep func(replica int, shown T)) error {
	missing := p.majority()
	return p.Each(func(replica int, shown T) bool {
		keep(replica, shown)
		missing--
		return missing == 0
	})
}

// Each gives take the valid answers as they come, until it has enough. If it never has, then a majority must have given one.
func (p Poll[T]) Each(take func(replica int, value T) (enough bool)) error {
	failures, values := api.NewFailures(p.manifest, p.office), 0
	for a := range p.answers {
		if a.Err != nil {
			if failures.Add(a.From, a.Err); failures.No() != nil {
				return failures.No()
			}
		} else if values++; take(a.From, a.Value) {
			return nil
		}
	}
	if values < p.majority() {
		return failures.Err()
	}
	return nil
}

// Agreed returns the answers of a majority that are alike, in the order of the replicas, or the plain no that a
// majority give. A replica counts once, with its latest answer.
func (p Poll[T]) Agreed(alike func(a, b T) bool) ([]T, error) {
	latest := make([]*fan.Answer[T], len(p.manifest.Offices[p.office].Replicas))
	trouble := errors.New("its replicas are silent, or do not agree")
	for a := range p.answers {
		if latest[a.From] = &a; a.Err != nil && !api.PlainNo(a.Err) {
			if p.ended() == nil { // otherwise the error says nothing of the replica
				trouble = a.Err
			}
			continue
		}
		var same []T
		for _, b := range latest {
			if b != nil && (a.Err == nil && b.Err == nil && alike(a.Value, b.Value) || a.Err != nil && api.StatusOf(a.Err) == api.StatusOf(b.Err)) {
				same = append(same, b.Value)
			}
		}
		if len(same) >= p.majority() {
			return same, a.Err
		}
	}
	return nil, fmt.Errorf("no majority of %s answered in time: %w", p.manifest.Offices[p.office].ID, trouble)
}

func (p Poll[T]) majority() int { return p.manifest.Offices[p.office].Majority() }
