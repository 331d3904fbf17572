// Package compat holds the files that each release wrote, and tests that
// today's code still reads them. It has no code outside its tests.
//
// testdata/VERSION is one small vote, stopped between its two closes: the
// officials' files, nine replicas' directories, wallets, receipts, a proof
// and an archive. Its keys were drawn for it alone, and protect nothing.
// The set 0.8.0 was written before that release was finished, and 0.8.0-final by the release itself.
//
// A vote under a manifest of version 1 to 4 still opens, seals, serves, passes the
// audit and verifies its receipts, but takes no more voters.
//
// A set is never changed. A new release adds its own beside the others:
//
//	go test ./internal/lab/compat -run TestKeep -release VERSION
//
// If a test fails on an earlier set, a format has changed. Give the new format
// a new version, go on reading the old one, and say so in CHANGELOG.md.
//
// Under one version of the manifest and of the links nothing may change at all, since such releases mix in one vote and can go back.
// layouts/ pins what the source encodes. Before a release, also hold a vote with the last one's binary:
//
//	go test ./internal/lab/compat -run TwoReleases -earlier /path/to/referendum
package compat
