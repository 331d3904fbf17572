package audit

import "referendum/protocol"

// checkShutting holds the time of the close against the interruptions that the seal lists. That the list is complete stays the office's word.
func (c *recount) checkShutting() error {
	office := protocol.Breadth(&c.manifest.Offices[c.seal.Office])
	return c.seal.CheckShutting(c.manifest, office, c.entitlements.Closes(), uint64(c.entitlements.Electorate()))
}
