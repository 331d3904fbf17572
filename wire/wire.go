// Package wire is the binary encoding that every format shares: big-endian
// integers of fixed width, and byte strings behind a 32-bit length. Each value
// has exactly one encoding, so equal values hash alike.
//
// Writers append to a slice. A Reader remembers its first error, so a decoder
// reads all its fields and asks once, with Done.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// ErrMalformed is wrapped by every error that a Reader makes itself.
var ErrMalformed = errors.New("malformed data")

// AppendU8 appends the low 8 bits of v.
func AppendU8(b []byte, v int) []byte { return append(b, byte(v)) }

// AppendU16 appends the low 16 bits of v.
func AppendU16(b []byte, v int) []byte { return binary.BigEndian.AppendUint16(b, uint16(v)) }

// AppendU32 appends the low 32 bits of v.
func AppendU32(b []byte, v int) []byte { return binary.BigEndian.AppendUint32(b, uint32(v)) }

// AppendU64 appends v.
func AppendU64(b []byte, v uint64) []byte { return binary.BigEndian.AppendUint64(b, v) }

// AppendBool appends one byte, 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendDuration appends d as 32 bits of whole milliseconds, from 0 to 2^31-1.
func AppendDuration(b []byte, d time.Duration) []byte {
	return AppendU32(b, int(min(max(d.Milliseconds(), 0), math.MaxInt32)))
}

// AppendBytes appends v behind its 32-bit length.
func AppendBytes(b, v []byte) []byte { return append(AppendU32(b, len(v)), v...) }

// AppendList appends a 32-bit count and then each item.
func AppendList[T any](b []byte, items []T, each func([]byte, T) []byte) []byte {
	b = AppendU32(b, len(items))
	for _, item := range items {
		b = each(b, item)
	}
	return b
}

// A Reader takes values off the front of a byte slice. After an error it
// returns zeros. Slices that it returns alias the input.
type Reader struct {
	rest []byte
	err  error
}

// NewReader returns a Reader of b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records a fault that the decoder found, unless there is an earlier one.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
	r.rest = nil
}

// Take returns the next n bytes, or nil if there are fewer.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("ends early")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

// Fill copies the next len(dst) bytes into dst.
func (r *Reader) Fill(dst []byte) { copy(dst, r.Take(len(dst))) }

func (r *Reader) uint(width int) (v uint64) {
	for _, c := range r.Take(width) {
		v = v<<8 | uint64(c)
	}
	return v
}

// U8 reads one byte.
func (r *Reader) U8() int { return int(r.uint(1)) }

// U16 reads a 16-bit integer.
func (r *Reader) U16() int { return int(r.uint(2)) }

// U32 reads a 32-bit integer.
func (r *Reader) U32() int { return int(r.uint(4)) }

// U64 reads a 64-bit integer.
func (r *Reader) U64() uint64 { return r.uint(8) }

// Duration reads what AppendDuration wrote.
func (r *Reader) Duration() time.Duration {
	ms := r.uint(4)
	if ms > math.MaxInt32 {
		r.Fail("a time of %d ms is over the limit", ms)
		return 0
	}
	return time.Duration(ms) * time.Millisecond
}

// Bool reads one byte, which must be 0 or 1.
func (r *Reader) Bool() bool {
	v := r.U8()
	if v > 1 {
		r.Fail("%d is not a truth value", v)
	}
	return v == 1
}

// Version reads one byte, which must be want.
func (r *Reader) Version(want int) {
	if v := r.U8(); v != want {
		r.Fail("format version %d, but this program reads version %d", v, want)
	}
}

// VersionUpTo reads one byte, which must be from 1 to latest.
func (r *Reader) VersionUpTo(latest int) int {
	v := r.U8()
	if v < 1 || v > latest {
		r.Fail("format version %d, but this program reads versions up to %d", v, latest)
	}
	return v
}

// Count reads a 32-bit count of at most limit items. Each item takes at least
// a byte, so a count beyond the input is refused before anyone allocates for it.
func (r *Reader) Count(limit int) int {
	n := r.U32()
	if n < 0 || n > limit || n > len(r.rest) {
		r.Fail("a length of %d is past the limit of %d or the end of the data", n, limit)
		return 0
	}
	return n
}

// Bytes reads what AppendBytes wrote, up to limit bytes long.
func (r *Reader) Bytes(limit int) []byte { return r.Take(r.Count(limit)) }

// ReadList reads what AppendList wrote, up to limit items long.
func ReadList[T any](r *Reader, limit int, each func(*Reader) T) []T {
	n := r.Count(limit)
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := 0; i < n && r.err == nil; i++ {
		items[i] = each(r)
	}
	return items
}

// Rest takes all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.rest)) }

// Len returns the number of bytes left.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns the first error so far.
func (r *Reader) Err() error { return r.err }

// Done returns the first error. Bytes left over are one too.
func (r *Reader) Done() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes left over", len(r.rest))
	}
	return r.err
}
