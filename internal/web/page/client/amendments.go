//go:build js && wasm

package main

import (
	"fmt"
	"syscall/js"
	"time"

	"referendum/federation"
)

// lookPause is the least time between two looks at the page's server for new amendments.
const lookPause = 30 * time.Second

// amendments gets those that the page's server has. Doors send them too, but an office could keep back
// that of a relay whose old key it has, and one that has moved all its servers cannot be asked.
// It needs no lock, because WebAssembly runs one goroutine at a time.
type amendments struct {
	download js.Value
	failed   map[federation.ReplicaID]bool // since any server was last reached
	looked   time.Time
}

// teach has a manifest learn the amendments that the page came with, or else those that its server has now.
func (a *amendments) teach(m *federation.Manifest, anew bool) error {
	file, err := await(a.download.Invoke(anew))
	if err == nil && file.Get("byteLength").Int() > 0 {
		err = m.Amend(bytesFrom(file))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDownload, err)
	}
	return nil
}

// noteCall takes the outcome of a call to a server. It looks for amendments once all of an office's replicas have failed.
func (a *amendments) noteCall(m *federation.Manifest, to federation.ReplicaID, failure error) {
	if failure == nil {
		clear(a.failed)
		return
	}
	a.failed[to] = true
	for replica := range m.Offices[to.Office].Replicas {
		if !a.failed[federation.ReplicaID{Office: to.Office, Replica: replica}] {
			return
		}
	}
	if time.Since(a.looked) >= lookPause {
		a.looked = time.Now()
		go func() { _ = a.teach(m, true) }() // the voter goes on trying the addresses that it has
	}
}
