package keeper

import (
	"testing"
	"time"
)

func TestNeitherAnOldPaceNorABurstHidesAThinLine(t *testing.T) {
	f := Feeder{lines: make([]line, 2), lineIsBusy: true}
	for _, piece := range []struct {
		keeper      int
		at, perByte time.Duration
		thin        bool
	}{
		{0, time.Second, 1, false}, {1, time.Minute, 8 * time.Microsecond, true}, {1, 61 * time.Second, 1, true}, {1, 2 * time.Minute, 1, false},
	} {
		f.lines[piece.keeper] = line{perByte: piece.perByte, timedAt: piece.at}
		f.timeLine(piece.at)
		if thin, _ := f.ThinLine(); thin != piece.thin {
			t.Errorf("%+v gives %v", piece, thin)
		}
	}
}
