//go:build js && wasm

package main

import (
	"bytes"
	"fmt"
	"syscall/js"
	"time"

	"referendum/federation"
)

// lookEvery is how often an open page asks its server for new amendments. Nothing that befalls a voter
// changes that pace: outages are public, so a look that followed one would show the voter's town.
const lookEvery = 15 * time.Second

// amendments gets those that the page's server has. Doors send them too, but an office could keep back
// that of a relay whose old key it has, and one that has moved all its servers cannot be asked.
// It needs no lock, because WebAssembly runs one goroutine at a time.
type amendments struct {
	download js.Value
	taught   map[*federation.Manifest][]byte // the file that each has last learned
}

// teach has a manifest learn the amendments that the page came with, and from then on those that watch finds.
func (a *amendments) teach(m *federation.Manifest) error {
	file, err := await(a.download.Invoke(false))
	if err == nil {
		err = a.amend(m, bytesFrom(file))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDownload, err)
	}
	return nil
}

func (a *amendments) amend(m *federation.Manifest, file []byte) error {
	if len(file) > 0 && !bytes.Equal(file, a.taught[m]) {
		if err := m.Amend(file); err != nil {
			return err
		}
	}
	a.taught[m] = file
	return nil
}

// watch runs for as long as the page is open. After a failure, voters go on with the addresses that they have.
func (a *amendments) watch() {
	for range time.Tick(lookEvery) {
		go func() { // so that one request which hangs does not end the watch
			if file, err := await(a.download.Invoke(true)); err == nil {
				for m := range a.taught {
					_ = a.amend(m, bytesFrom(file))
				}
			}
		}()
	}
}
