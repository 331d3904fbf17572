// Package unlinkability measures what a curious office or relay can learn of
// whose ballot is whose. It holds only tests.
//
// They record all that one office's replicas see and store, and apart from that
// all that its relays see, in a simulated vote of the real code with dropouts,
// jammers, voters who leave and return, and failovers. Each known leak is then an
// analysis of one recording and the public record, which says whom it suspects of
// each ballot. It must do no better than guessing, and must succeed in a control
// that lacks the defence. docs/evidence.md gives the results of
//
//	go test ./internal/lab/unlinkability -v -timeout 0 -voters 12000 -storms 1-2000
package unlinkability
