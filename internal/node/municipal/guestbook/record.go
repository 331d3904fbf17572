package guestbook

import (
	"slices"
	"time"

	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/municipal/door"
	"referendum/wire"
)

// mostAtOnce bounds the joins of one note, whose signatures the receiver may have to check in one turn.
const mostAtOnce = 512

// A record is a join as books store it and send it to each other.
type record struct {
	ballotbox.Waiter
	came time.Time // by the office's clock
}

func appendRecord(b []byte, r record) []byte {
	return wire.AppendU64(ballotbox.AppendWaiter(b, r.Waiter), uint64(r.came.UnixMilli()))
}

func readRecord(r *wire.Reader) record {
	return record{ballotbox.ReadWaiter(r), time.UnixMilli(int64(r.U64()))}
}

// send queues some joins for the books of some replicas.
func send(outbox *door.Outbox, records []record, to ...int) {
	for some := range slices.Chunk(records, mostAtOnce) {
		note := door.Note{Kind: door.Unlogged, Body: wire.AppendList(nil, some, appendRecord)}
		for _, replica := range to {
			outbox.Add(replica, note)
		}
	}
}

// parseRecords decodes the body of such a note. It returns nil for anything else.
func parseRecords(body []byte) []record {
	r := wire.NewReader(body)
	if some := wire.ReadList(r, mostAtOnce, readRecord); r.Done() == nil {
		return some
	}
	return nil
}

// parseEntered decodes the body of a note of the kind [door.Entered], which is records with nothing between them. It returns nil for anything else.
func parseEntered(body []byte) (some []record) {
	r := wire.NewReader(body)
	for r.Len() > 0 && r.Err() == nil && len(some) < mostAtOnce {
		some = append(some, readRecord(r))
	}
	if r.Done() != nil {
		return nil
	}
	return some
}
