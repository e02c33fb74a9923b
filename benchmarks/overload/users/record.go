package main

import (
	"encoding/json"
	"fmt"
	"log"
	"math"
	"sync"
	"sync/atomic"
)

// Histograms have this many buckets for each power of ten of microseconds.
const bucketsPerDecade = 50

// A try is one request or message. Times are in seconds, and End is 0 while it is open.
type try struct {
	Group string `json:"group"`
	// Its user's tries at one question count from 1, and the first was at Asked.
	Attempt int     `json:"attempt"`
	Asked   float64 `json:"asked"`
	Start   float64 `json:"start"`
	End     float64 `json:"end"`
	Outcome string  `json:"outcome"`
	Tokens  int     `json:"tokens"`
	// How far its latest token was behind a call to the model at Start.
	Late float64 `json:"late"`
	// The longest time between two tokens.
	Silence float64 `json:"silence"`
	// How often the model was called for it.
	Calls int `json:"calls"`

	id, length int
	perSecond  float64
}

// histograms has one for each second.
type histograms map[int64]map[int]int

func (h histograms) add(at, delay float64) {
	if h[int64(at)] == nil {
		h[int64(at)] = map[int]int{}
	}
	h[int64(at)][int(math.Round(bucketsPerDecade*math.Log10(max(1, delay*1e6))))]++
}

// A record is all that users and the model have seen. Its lock also guards each try.
type record struct {
	sync.Mutex
	Tries []*try `json:"tries"`
	// From the model's write to the user's read, by group.
	Delays map[string]histograms `json:"delays"`
	// How late the model's own timers were, which shows whether this process kept up.
	Lag histograms `json:"lag"`

	busyUsers atomic.Int64
}

func newRecord() *record {
	return &record{Tries: []*try{}, Delays: map[string]histograms{}, Lag: histograms{}}
}

func (r *record) open(it try) *try {
	r.Lock()
	defer r.Unlock()
	it.id, it.Start = len(r.Tries), now()
	r.Tries = append(r.Tries, &it)
	return &it
}

func (r *record) close(it *try, outcome string) {
	r.Lock()
	defer r.Unlock()
	it.Outcome, it.End = outcome, now()
}

func (r *record) report() []byte {
	r.Lock()
	defer r.Unlock()
	text, err := json.Marshal(r)
	if err != nil {
		log.Fatal(err)
	}
	return text
}

// token is the text of one of an answer's events. Its last word depends on the others.
func token(id, index int, writtenMicros int64) string {
	check := (uint64(id)<<20 ^ uint64(index) ^ uint64(writtenMicros)) * 0x9e3779b97f4a7c15 >> 40
	return fmt.Sprintf("%d %d %d %x ", id, index, writtenMicros, check)
}
