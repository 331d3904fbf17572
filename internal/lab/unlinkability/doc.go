// Package unlinkability measures what a curious office or relay can learn of
// whose ballot is whose. It holds only tests.
//
// They record all that one office's replicas see, and all that its relays see,
// in a simulated vote of the real code with dropouts, jammers, late voters and
// failovers. Each known leak is then an analysis of a recording and the public
// record, which says whom it suspects of each ballot. It must do no better than
// guessing, and must succeed in a control vote with that one defence off.
// docs/privacy.md gives the results of
//
//	go test ./internal/lab/unlinkability -v -voters 12000
package unlinkability
