package door

import (
	"testing"
	"time"

	"referendum/internal/node/host"
	"referendum/protocol"
)

// A hall is a porch with a waiting room, and counts the sheets that its door posts.
type hall struct {
	*porch
	posts *int
}

type postCounter struct {
	host.Room
	posts *int
}

func (h hall) Room() host.Room            { return postCounter{posts: h.posts} }
func (postCounter) Expect(_, _ int)       {}
func (c postCounter) Post([]byte, func()) { *c.posts++ }

func TestAFollowerSignsNoSheetThatWouldLongOutliveItsLeader(t *testing.T) {
	for life, want := range map[time.Duration]int{protocol.LongestLife: 1, protocol.LongestLife + time.Second: 0} {
		p, posts := newPorch(t), 0
		p.Door.Host = hall{p, &posts}
		sheet := protocol.Sheet{At: p.Wall(), Lag: time.Hour, Life: life}
		p.Note(Note{Kind: Calling, Body: Call{Sheet: town.Signer(0, leader).Statement(protocol.PurposeSheet, sheet.Body())}.Encode()})
		if posts != want {
			t.Errorf("it posted a sheet with a life of %v %d times", life, posts)
		}
	}
}
