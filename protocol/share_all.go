//go:build !leaderonly

package protocol

// ShareLoad says that a large office's replicas share its voters and bundles.
const ShareLoad = true
