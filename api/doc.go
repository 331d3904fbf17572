// Package api is what every replica publishes to anyone: the names, the formats,
// the errors, and a [Reader] that checks each answer against the manifest.
// docs/api.md describes the same for programs in other languages.
//
// It does no I/O. A remote.Client reads from running servers, and an
// audit.Archive from a directory.
package api
