package audit

import "iter"

// inOrder maps inputs through work on up to width goroutines, and yields the
// results in the order of the inputs. An error among the inputs passes through
// in its place. At most width results exist at once, which bounds the memory of
// an audit, and no goroutine outlives the loop.
func inOrder[In, Out any](width int, inputs iter.Seq2[In, error], work func(In) (Out, error)) iter.Seq2[Out, error] {
	type result struct {
		out Out
		err error
	}
	return func(yield func(Out, error) bool) {
		var pending []chan result
		defer func() {
			for _, done := range pending {
				<-done
			}
		}()
		yieldFirst := func() bool {
			first := <-pending[0]
			pending = pending[1:]
			return yield(first.out, first.err)
		}
		for in, err := range inputs {
			done := make(chan result, 1)
			pending = append(pending, done)
			go func() {
				r := result{err: err}
				if err == nil {
					r.out, r.err = work(in)
				}
				done <- r
			}()
			if len(pending) == width && !yieldFirst() {
				return
			}
		}
		for len(pending) > 0 {
			if !yieldFirst() {
				return
			}
		}
	}
}

// upTo yields the numbers from 0 to n-1, as inputs for inOrder.
func upTo(n int) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		for i := range n {
			if !yield(i, nil) {
				return
			}
		}
	}
}
