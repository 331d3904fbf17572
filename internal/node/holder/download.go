package holder

import (
	"time"

	"referendum/wire"
)

const (
	// firstWindow pieces are all that most towns have.
	firstWindow = 4
	// WindowBytes bounds the pieces that are asked for at once. It is well below what a link between offices lets wait.
	WindowBytes = 4 << 20
	// slowPiece is the time from one piece to the next that shows a thin line. It is then given one piece at a time, and has room for all else.
	slowPiece = time.Second
)

// A download takes pieces in any order, and gives them out in theirs. It holds at most a window of them.
type download[T any] struct {
	pieces int
	open   func(n int, r *wire.Reader) (T, error)

	next, asked int // the first piece that has not been given out, and the first that has not been asked for
	held        map[int]T
	window      int
	lastAt      time.Duration // of the last piece, or of the start
	news        bool
}

func newDownload[T any](pieces int, now time.Duration, open func(int, *wire.Reader) (T, error)) *download[T] {
	return &download[T]{pieces: pieces, open: open, held: map[int]T{}, window: firstWindow, lastAt: now}
}

// more returns the pieces that the window has room for, and that have not been asked for.
func (d *download[T]) more() (want []int) {
	for ; d.asked < min(d.next+d.window, d.pieces); d.asked++ {
		want = append(want, d.asked)
	}
	return want
}

// missing returns the pieces that have been asked for and have not come.
func (d *download[T]) missing() (want []int) {
	for n := d.next; n < d.asked; n++ {
		if _, has := d.held[n]; !has {
			want = append(want, n)
		}
	}
	return want
}

// take reports whether a piece is one that was missing.
func (d *download[T]) take(encoded []byte, now time.Duration) (isNews bool, _ error) {
	r := wire.NewReader(encoded)
	n := readNumber(r, d.pieces)
	if _, has := d.held[n]; has || n < d.next || n >= d.asked || r.Err() != nil {
		return false, r.Err()
	}
	piece, err := d.open(n, r)
	if err != nil {
		return false, err
	}
	if d.window = max(1, min(d.window+1, MaxWant, WindowBytes/len(encoded))); now-d.lastAt >= slowPiece {
		d.window = 1
	}
	d.held[n], d.lastAt, d.news = piece, now, true
	return true, nil
}

// hasNews reports whether a piece has come since it was last called.
func (d *download[T]) hasNews() (news bool) {
	news, d.news = d.news, false
	return news
}

// hasNext reports whether the next piece has come.
func (d *download[T]) hasNext() bool {
	_, has := d.held[d.next]
	return has
}

// giveNext gives out the next piece, which must have come.
func (d *download[T]) giveNext() T {
	piece := d.held[d.next]
	delete(d.held, d.next)
	d.next++
	return piece
}

func (d *download[T]) isDone() bool { return d.next == d.pieces }
