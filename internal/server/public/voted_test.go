package public_test

import (
	"fmt"
	"testing"

	"referendum/sig"
)

func TestVoted(t *testing.T) {
	n := start(t, 3)
	voted, idle, stranger := sig.PublicKey{1}, sig.PublicKey{2}, sig.PublicKey{3}
	n.Offices[town].Change(func() { n.Offices[town].Tokens = map[sig.PublicKey][]int{voted: {0}, idle: nil} })
	for _, c := range []struct {
		credential []byte
		status     int
		body       string
	}{
		{voted[:], 200, fmt.Sprintf(`{"referenda":[%q]}`, n.Manifest.Referenda[0].ID)},
		{idle[:], 200, `{"referenda":[]}`},
		{stranger[:], 404, ""},
		{voted[:31], 400, ""},
	} {
		got := ask(t, n, town, "GET", fmt.Sprintf("/v1/voted/%x", c.credential), "")
		if got.status != c.status || c.status == 200 && got.body != c.body {
			t.Errorf("%x: %d %s", c.credential, got.status, got.body)
		}
	}
}
