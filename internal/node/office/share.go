package office

import "referendum/internal/node/municipal/line"

// Share tells a leader's own door how to keep to its part of the voters. It reports false at any other replica.
func (n *Node) Share() (line.Share, bool) {
	if n.municipal == nil || n.municipal.line == nil {
		return line.Share{}, false
	}
	return n.municipal.line.Share(), true
}
