package ballotbox

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/record/recordtest"
)

func TestNoEarlierCloseVouchesForAForgedRequest(t *testing.T) {
	first, second := recordtest.Request(town(), 0, 1), recordtest.Request(town(), 0, 2)
	forged := first
	forged.Rest[0]++
	var g genuineRequests
	for i, c := range []struct{ listed, want []federation.Request }{
		{[]federation.Request{first}, []federation.Request{first}},
		{[]federation.Request{first, forged, second, forged}, []federation.Request{first, second}},
		{[]federation.Request{forged, second}, []federation.Request{second}},
	} {
		if got := g.keep(town().Manifest, 0, c.listed); !slices.Equal(got, c.want) {
			t.Errorf("close %d keeps %d requests, want %d", i, len(got), len(c.want))
		}
	}
}
