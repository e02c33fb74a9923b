//go:build wasip1

package http

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
)

const (
	// callHeader is `CALL.TRY`. With it the host can tell an SDK's repeat from a new call.
	callHeader = "Driftwood-Call"
	// nextTryHeader is kept in the request that an SDK's tries are copied from, which is never sent.
	nextTryHeader = "Driftwood-Next-Try"
)

var callsNamed atomic.Uint64

// OpenAI's and Anthropic's SDKs build one request for a call, and clone it for each try. Go allows no
// overlay for a downloaded module, so this is where their calls are named.
//
//driftwood:replace request.go
func (r *Request) Clone(ctx context.Context) *Request {
	clone := r.stock_Clone(ctx)
	delete(clone.Header, nextTryHeader)
	caller, _, _, _ := runtime.Caller(1)
	if r.Header == nil || r.Header.has(callHeader) || !makesTries(runtime.FuncForPC(caller).Name()) {
		return clone
	}
	var call, try uint64
	if _, err := fmt.Sscanf(r.Header.Get(nextTryHeader), "%d.%d", &call, &try); err != nil {
		call = callsNamed.Add(1)
	}
	clone.Header.Set(callHeader, fmt.Sprintf("%d.%d", call, try))
	r.Header.Set(nextTryHeader, fmt.Sprintf("%d.%d", call, try+1))
	return clone
}

// makesTries leaves out the SDKs' own Clone methods, which begin another call, for a list's next page.
func makesTries(function string) bool {
	_, method, isSDK := strings.Cut(function, "/internal/requestconfig.(*RequestConfig).")
	return isSDK && !strings.HasPrefix(method, "Clone")
}
