package keyring

import "slices"

// Finished reports whether the entries so far give the whole seal of each of the office's referenda.
func (k *Keyring) Finished() bool {
	return k.closed == len(k.m.Offices[k.self.Office].Referenda) &&
		!slices.ContainsFunc(k.counts, func(c *count) bool { return k.openings[c.hash] == nil })
}
