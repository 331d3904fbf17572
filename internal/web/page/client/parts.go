//go:build js && wasm && casting

package main

import (
	"fmt"

	"referendum/federation"
)

// The client for casting is the one that every voter waits for. It reads only the part of
// the manifest that a code needs, and checks no count. whole.go takes this file's place in the other.

func (c *client) moreMethods() map[string]any { return nil }

func (c *client) readManifest() error { return nil }

// manifestFor returns a part that has a credential's office as its own.
func (c *client) manifestFor(credential federation.Credential) (*federation.Manifest, error) {
	for office, m := range c.manifests {
		if own, err := m.OfficeOf(credential); err == nil && own == office {
			return m, nil
		}
	}
	file, err := c.download(credential.Issuer())
	if err != nil {
		return nil, err
	}
	if len(file) == 0 {
		return nil, fmt.Errorf("%w (%s)", federation.ErrForeignCredential, credential.Issuer())
	}
	part, err := federation.ParsePart(file, c.voteHash)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDownload, err)
	}
	if office, err := part.Manifest.OfficeOf(credential); err == nil && office != part.Office {
		return nil, fmt.Errorf("%w: it is the part of another office", errDownload) // which would lack this one's questions
	}
	if err := c.amendments.teach(part.Manifest); err != nil {
		return nil, err
	}
	c.use(part.Manifest, part.Office)
	return part.Manifest, nil
}
