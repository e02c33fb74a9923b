package main

import (
	"encoding/gob"
	"net/http"
	"time"
)

// A larger heap is not handed over, and the new code goes on with the one that it has built.
const handedOverPassagesMax = (32 << 20) / passageBytes

// state is all that the lab could tell from a harness that had never been upgraded.
type state struct {
	Instance                string
	Hash, Outputs, Previous uint64
	Age                     time.Duration
	Progress                progress
	Users                   map[string][2]int
	Current                 string
	Passages                []string
	Sums                    []uint32
	Total                   uint32
}

func (a *agent) serveState(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Driftwood-State", "1")
	a.mu.Lock()
	defer a.mu.Unlock()
	var s state
	if r.Method == http.MethodPut {
		if err := gob.NewDecoder(r.Body).Decode(&s); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		a.restore(s)
	} else if a.progress.Busy || len(a.unsent) > 0 {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else {
		gob.NewEncoder(w).Encode(a.save())
	}
}

func (a *agent) save() state {
	c := a.chain
	s := state{Instance: a.instance, Progress: a.progress, Users: map[string][2]int{}}
	s.Hash, s.Outputs, s.Previous, s.Age = c.hash, c.outputs, c.previous, c.age
	for key, u := range a.users {
		s.Users[key] = [2]int{u.sent, u.received}
		if u == a.user {
			s.Current = key
		}
	}
	if len(a.heap.passages) <= handedOverPassagesMax {
		s.Passages, s.Sums, s.Total = a.heap.passages, a.heap.sums, a.heap.total
	}
	return s
}

func (a *agent) restore(s state) {
	c := a.chain
	c.hash, c.outputs, c.previous, c.age, c.born = s.Hash, s.Outputs, s.Previous, s.Age, time.Now().Add(-s.Age)
	a.instance, a.progress = s.Instance, s.Progress
	for key, counts := range s.Users {
		a.users[key] = &user{sent: counts[0], received: counts[1]}
	}
	a.user = a.users[s.Current]
	if s.Passages != nil {
		a.heap.passages, a.heap.sums, a.heap.total = s.Passages, s.Sums, s.Total
	}
}
