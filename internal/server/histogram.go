package server

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// The bounds of a histogram are 4 µs, 16 µs and so on to about 4 s.
const histogramBuckets = 11

// A histogram counts durations. Unlike Prometheus's own it needs no making, which an idle village would pay for.
type histogram struct {
	buckets [histogramBuckets + 1]atomic.Uint64
	sum     atomic.Int64
}

func (h *histogram) observe(d time.Duration) {
	bucket := (bits.Len64(uint64(max(d-1, 0)/(4*time.Microsecond))) + 1) / 2
	h.buckets[min(bucket, histogramBuckets)].Add(1)
	h.sum.Add(int64(d))
}

func (h *histogram) metric(name, help string) prometheus.Metric {
	var count uint64
	upTo := make(map[float64]uint64, histogramBuckets)
	for i := range h.buckets {
		if count += h.buckets[i].Load(); i < histogramBuckets {
			upTo[(4 * time.Microsecond << (2 * i)).Seconds()] = count
		}
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc("referendum_"+name, help, nil, nil), count, time.Duration(h.sum.Load()).Seconds(), upTo)
}
