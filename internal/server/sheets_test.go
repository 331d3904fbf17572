package server

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestASlowBillboardGetsFewerSheets(t *testing.T) {
	billboard := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) }))
	defer billboard.Close()
	var underWay []func()
	room, posted := &waitingRoom{address: billboard.URL, client: billboard.Client()}, 0
	room.aside = func(work, done func()) { underWay = append(underWay, func() { work(); done() }) }
	for range 2 {
		for range 10 {
			room.Post([]byte("sheet"), func() { posted++ })
		}
		for _, finish := range underWay {
			finish()
		}
		underWay = nil
	}
	if posted != 2*mostPosts {
		t.Errorf("it posted %d sheets in two round trips", posted)
	}
}

func TestASheetIsPostedAgainIfTheBillboardClosesAnIdleConnection(t *testing.T) {
	var requests atomic.Int32
	billboard := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 2 {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusNoContent)
	}))
	defer billboard.Close()
	room := &waitingRoom{address: billboard.URL, client: billboard.Client()}
	for range 2 {
		if err := room.post([]byte("sheet")); err != nil {
			t.Error(err)
		}
	}
}
