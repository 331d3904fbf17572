package transport

import "encoding/binary"

// recordHead is the size of a TLS record's head: its type, a version that begins with 3, and the length of its body.
const recordHead = 5

// An intake follows the TLS records in the bytes that a connection has received. Part of a record is of no use to the
// reader, and a record of 16 kB is 14 packets. If those come apart, as from a phone, each would wake the process for nothing.
type intake struct {
	head    [recordHead]byte
	inHead  int  // bytes of the next head that have come
	missing int  // bytes of the current body that have not
	lost    bool // the bytes are not TLS
	asked   int  // what wanted returned at the last wait
}

func (in *intake) follow(p []byte) {
	for len(p) > 0 && !in.lost {
		if in.missing > 0 {
			n := min(in.missing, len(p))
			in.missing, p = in.missing-n, p[n:]
			continue
		}
		n := copy(in.head[in.inHead:], p)
		if in.inHead, p = in.inHead+n, p[n:]; in.inHead < recordHead {
			return
		}
		const firstType, lastType, mostOverhead = 20, 23, 256
		size := int(binary.BigEndian.Uint16(in.head[3:]))
		in.lost = in.head[0] < firstType || in.head[0] > lastType || in.head[1] != 3 || size > recordSize+mostOverhead
		in.inHead, in.missing = 0, size
	}
}

// wanted returns how many bytes are worth a wake-up, or zero if the next packet is.
func (in *intake) wanted() int {
	if in.lost || in.missing <= safeSegment {
		return 0
	}
	return in.missing
}

// beforeWait is called when the socket is empty. The end of the connection wakes the reader in any case.
// It reports whether the reader must look again, for bytes that have just come and were too few by the old mark.
func (in *intake) beforeWait(fd uintptr) (again bool) {
	before := in.asked
	if in.asked = in.wanted(); in.asked != before {
		wakeAfter(fd, max(in.asked, 1))
	}
	return in.asked < before
}
