package server

import (
	"io"
	"net/http"

	"referendum/internal/server/admission"
)

// A request that waits for its client, and not for this replica, gives up its place when another needs it.

type awaitedBody struct {
	io.ReadCloser
	client *admission.Client
}

func (b awaitedBody) Read(p []byte) (int, error) {
	defer b.client.Await(admission.Sending)()
	return b.ReadCloser.Read(p)
}

type awaitedAnswer struct {
	http.ResponseWriter
	client *admission.Client
}

func (a awaitedAnswer) Write(p []byte) (int, error) {
	defer a.client.Await(admission.Reading)()
	return a.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (a awaitedAnswer) Unwrap() http.ResponseWriter { return a.ResponseWriter }
