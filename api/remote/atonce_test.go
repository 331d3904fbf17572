package remote

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/federation/federationtest"
)

// The results and the monitor would otherwise show an error for an office that is only still voting.
func TestAQuickLiarHidesNoMajoritysNo(t *testing.T) {
	t.Parallel()
	m := federationtest.New(federationtest.Flat(40)).Manifest
	synctest.Test(t, func(t *testing.T) {
		_, err := first(t.Context(), NewClient(m, ClientConfig{}), 0, func(r api.Reader) (any, error) {
			if r.Replica == 0 {
				return nil, errors.New("forged")
			}
			time.Sleep(time.Second)
			return nil, api.ErrNotSealed
		})
		if !errors.Is(err, api.ErrNotSealed) {
			t.Errorf("got %v", err)
		}
	})
}
