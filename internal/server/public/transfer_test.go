package public

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/internal/timing"
)

// A thinClient takes an answer at some rate, and minds the deadline as a connection does.
type thinClient struct {
	http.ResponseWriter
	perSecond, got int
	deadline       time.Time
}

func (c *thinClient) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *thinClient) Write(p []byte) (int, error) {
	takes, left := time.Duration(len(p))*time.Second/time.Duration(c.perSecond), time.Until(c.deadline)
	if time.Sleep(min(takes, left)); takes > left {
		return 0, os.ErrDeadlineExceeded
	}
	c.got += len(p)
	return len(p), nil
}

func TestAnAnswerEndsOnlyForLackOfProgress(t *testing.T) {
	for perSecond, want := range map[int]int{timing.ThinnestLine: api.MaxChainSize, timing.ThinnestLine / 8: api.MaxChainSize, 1: 0} {
		synctest.Test(t, func(t *testing.T) {
			client := &thinClient{ResponseWriter: httptest.NewRecorder(), perSecond: perSecond}
			if new(resource).write(client, make([]byte, api.MaxChainSize)); client.got != want {
				t.Errorf("at %d bytes a second a client got %d bytes, want %d", perSecond, client.got, want)
			}
		})
	}
}
