package embargo

import (
	"math"
	"time"

	"referendum/wire"
)

const version = 2

// A bound is a closing time in Unix milliseconds. It says of some towns that all with an earlier one have closed.
// That stays true, since a closing time only moves on and a close is final.
type bound int64

const allClosed bound = math.MaxInt64

func boundAt(closes time.Time) bound { return bound(closes.UnixMilli()) }

// A message to the parent speaks of the towns at or beneath its sender. One to a child speaks of the whole district.
type message struct {
	referendum int
	bound      bound
}

func (m message) encode() []byte {
	return wire.AppendU64(wire.AppendU32([]byte{version}, m.referendum), uint64(m.bound))
}

func parse(body []byte) (message, error) {
	r := wire.NewReader(body)
	r.Version(version)
	m := message{r.U32(), bound(r.U64())}
	return m, r.Done()
}
