package transport

import (
	"encoding/binary"
	"slices"
	"testing"
)

// However the bytes are cut, the reader never waits for more than the record under way still lacks.
func FuzzIntake(f *testing.F) {
	f.Add([]byte{0, 200, 3, 255}, uint16(7))
	f.Add([]byte{90, 0, 0, 90}, uint16(1208))
	f.Fuzz(func(t *testing.T, sizes []byte, cut uint16) {
		var stream []byte
		var lacking []int // after each byte
		for _, size := range sizes[:min(len(sizes), 8)] {
			body := int(size) * 64
			stream = append(binary.BigEndian.AppendUint16(append(stream, 23, 3, 3), uint16(body)), make([]byte, body)...)
			lacking = append(lacking, make([]int, recordHead-1)...)
			for left := range body + 1 {
				lacking = append(lacking, body-left)
			}
		}
		var in intake
		taken := 0
		for piece := range slices.Chunk(stream, 1+int(cut)) {
			in.follow(piece)
			taken += len(piece)
			if want := lacking[taken-1]; in.wanted() != want && (want > safeSegment || in.wanted() != 0) {
				t.Fatalf("after %d bytes it waits for %d, and the record lacks %d", taken, in.wanted(), want)
			}
		}
		if in.follow(append([]byte("GET /"), sizes...)); in.wanted() != 0 {
			t.Errorf("it waits for %d bytes of something that is not TLS", in.wanted())
		}
	})
}
