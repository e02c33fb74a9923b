package main

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// The user of rank r arrives r to this power times less often than the first.
	zipf = 0.8
	// One user in this many never hangs up, so that a message which is lost shows as an open try.
	patientOneIn = 10
	greeting     = 5
	// An anchor keeps only so many connections that have yet to send a request.
	greetEvery = 2 * time.Millisecond
)

type settings struct {
	Name string
	// One for each user.
	URLs []string
	HTTP bool
	// Answers have from half to one and a half times this many.
	Tokens          int
	TokensPerSecond float64
	PromptBytes     int
	// A user hangs up when an answer is this many seconds late.
	Patience float64
	Tries    int
}

// A group is the users of one app. Questions arrive at random, whatever the cluster does, and each
// goes to a user who has none.
type group struct {
	settings
	book *record

	mu        sync.Mutex
	idle      []*user
	perSecond float64
	// Closed when the rate changes.
	changed chan struct{}
}

func newGroup(it settings, book *record) *group {
	g := &group{settings: it, book: book, changed: make(chan struct{})}
	book.Lock()
	book.Delays[it.Name] = histograms{}
	book.Unlock()
	for number, rank := range rand.Perm(len(it.URLs)) {
		weight := math.Pow(float64(rank+1), -zipf)
		isPatient := rank%patientOneIn == patientOneIn-1
		g.idle = append(g.idle, &user{group: g, url: it.URLs[number], weight: weight, isPatient: isPatient})
	}
	return g
}

func (g *group) offer(it offer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	close(g.changed)
	g.perSecond, g.changed = it.PerSecond, make(chan struct{})
	if it.PerSecond > 0 {
		go g.arrive(it.PerSecond, g.changed)
	}
	for pause := time.Duration(0); it.Greet && len(g.idle) > 0; pause += greetEvery {
		g.begin(0, greeting, pause)
	}
}

func (g *group) isStopped() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.perSecond == 0
}

func (g *group) arrive(perSecond float64, changed <-chan struct{}) {
	for next := time.Now(); ; {
		next = next.Add(seconds(rand.ExpFloat64() / perSecond))
		select {
		case <-changed:
			return
		case <-time.After(time.Until(next)):
		}
		g.mu.Lock()
		if len(g.idle) == 0 {
			g.book.close(g.book.open(try{Group: g.Name, Attempt: 1, Asked: now()}), "no idle user")
		} else {
			g.begin(g.pick(), g.Tokens/2+rand.IntN(g.Tokens+1), 0)
		}
		g.mu.Unlock()
	}
}

// pick needs g.mu.
func (g *group) pick() int {
	total := 0.0
	for _, it := range g.idle {
		total += it.weight
	}
	left := rand.Float64() * total
	for place, it := range g.idle {
		if left -= it.weight; left < 0 {
			return place
		}
	}
	return 0
}

// begin needs g.mu.
func (g *group) begin(place, tokens int, after time.Duration) {
	u, last := g.idle[place], len(g.idle)-1
	g.idle[place], g.idle = g.idle[last], g.idle[:last]
	g.book.busyUsers.Add(1)
	go func() {
		time.Sleep(after)
		u.ask(tokens)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.idle = append(g.idle, u)
		g.book.busyUsers.Add(-1)
	}()
}
