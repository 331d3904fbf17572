// Package largest has only a test. It builds each message, list and status as large as
// a manifest can make it, and holds it against the limit of whoever reads it.
package largest
