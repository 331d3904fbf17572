// Package fan puts one question to several servers side by side, so that a
// silent one costs no time. The caller decides which answers are enough.
package fan

import (
	"context"
	"iter"
	"time"

	"referendum/internal/base/pause"
)

// An Answer is what came from one of those asked.
type Answer[T any] struct {
	From  int
	Value T
	Err   error
}

// An Ask puts the question to one server. It returns soon after ctx ends.
type Ask[T any] func(ctx context.Context, whom int) (T, error)

// Once asks each of n servers, and yields all n answers as they come. Leaving
// the loop ends the questions that are still open.
func Once[T any](ctx context.Context, n int, ask Ask[T]) iter.Seq[Answer[T]] {
	return func(yield func(Answer[T]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan Answer[T], n)
		for whom := range n {
			go func() {
				value, err := ask(ctx, whom)
				answers <- Answer[T]{whom, value, err}
			}()
		}
		for range n {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// InTurn is like Once, but gives each server a head start over the next, which ends if an answer
// comes. If spare is not nil, it gets the values that come without an error after the loop is left.
func InTurn[T any](ctx context.Context, n int, headStart time.Duration, ask Ask[T], spare func(T)) iter.Seq[Answer[T]] {
	return func(yield func(Answer[T]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers, left := make(chan Answer[T]), make(chan struct{})
		defer close(left)
		put := func(whom int) {
			value, err := ask(ctx, whom)
			select {
			case answers <- Answer[T]{whom, value, err}:
			case <-left:
				if err == nil && spare != nil {
					spare(value)
				}
			}
		}
		for asked, answered := 0, 0; answered < n; {
			var next <-chan time.Time
			if asked < n {
				go put(asked)
				asked, next = asked+1, time.After(headStart)
			}
			select {
			case a := <-answers:
				if answered++; !yield(a) {
					return
				}
			case <-next:
			}
		}
	}
}

// Again is like Once, but asks each server anew a pause after its answer, until ctx ends.
func Again[T any](ctx context.Context, n int, between time.Duration, ask Ask[T]) iter.Seq[Answer[T]] {
	return func(yield func(Answer[T]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan Answer[T])
		for whom := range n {
			go func() {
				for wait := time.Duration(0); pause.For(ctx, wait) == nil; wait = between {
					value, err := ask(ctx, whom)
					select {
					case answers <- Answer[T]{whom, value, err}:
					case <-ctx.Done():
					}
				}
			}()
		}
		for {
			select {
			case a := <-answers:
				if !yield(a) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
