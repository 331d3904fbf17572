package server

import (
	"encoding/json"
	"strings"
	"testing"

	"referendum/api"
	"referendum/internal/base/self"
)

func TestTheStatusAndTheMetricsNameTheRelease(t *testing.T) {
	t.Parallel()
	r := newCluster(t).start(0, 0)
	var status api.Status
	if body := r.get(api.Prefix + api.StatusName).body; json.Unmarshal([]byte(body), &status) != nil || status.Release != self.Release {
		t.Errorf("the status is %s", body)
	}
	if body := r.get("/metrics").body; !strings.Contains(body, `referendum_build_info{release="`+self.Release+`"} 1`) {
		t.Errorf("the metrics are %s", body)
	}
}
