// Package shuffletest plays runs of the shuffle in memory. No server or client imports it.
package shuffletest
