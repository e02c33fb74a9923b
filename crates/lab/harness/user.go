package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"sync"

	"github.com/coder/websocket"
)

type agent struct {
	index             int
	instance          string
	modelURL, toolURL string
	churnBytes        int
	chain             *chain

	heapMu sync.Mutex
	heap   *heap

	// mu is held while a message is sent, so that a hello describes exactly what came before it.
	mu       sync.Mutex
	user     *user
	users    map[string]*user // by the key in their handshakes, which an upgrade repeats
	progress progress
	unsent   []body // what must not be missed, but happened while no user was connected
}

type user struct {
	socket         messageWriter
	sent, received int
}

// A messageWriter is a WebSocket, or the body of a response.
type messageWriter interface {
	Write(context.Context, websocket.MessageType, []byte) error
}

type connKey struct{}

type request struct {
	N    int `json:"n"`
	Body struct {
		Join  *struct{} `json:"join"`
		Ask   *ask      `json:"ask"`
		Note  *note     `json:"note"`
		Audit *struct{} `json:"audit"`
	} `json:"body"`
}

type ask struct {
	Turn        int    `json:"turn"`
	PromptBytes int    `json:"prompt_bytes"`
	Text        string `json:"text"`
	Opens       bool   `json:"opens"`
}

type note struct {
	Text string `json:"text"`
}

type reply struct {
	N     int    `json:"n"`
	Stamp string `json:"stamp"`
	Body  body   `json:"body"`
}

type body struct {
	Hello   *hello    `json:"hello,omitempty"`
	Delta   *delta    `json:"delta,omitempty"`
	Done    *done     `json:"done,omitempty"`
	Ack     *note     `json:"ack,omitempty"`
	Lost    *lost     `json:"lost,omitempty"`
	Audited *struct{} `json:"audited,omitempty"`
	Alarm   string    `json:"alarm,omitempty"`
}

type hello struct {
	Instance string `json:"instance"`
	progress
}

type progress struct {
	Turn   int  `json:"turn"`
	Busy   bool `json:"busy"`
	Events int  `json:"events"`
}

type delta struct {
	Answer string `json:"answer"`
	Index  int    `json:"index"`
	Text   string `json:"text"`
}

type done struct {
	Turn   int    `json:"turn"`
	Result string `json:"result,omitempty"`
	Error  string `json:"error,omitempty"`
}

type lost struct {
	Clean bool `json:"clean"`
}

func (a *agent) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/.driftwood/state" {
		a.serveState(w, r)
		return
	}
	if r.URL.Path == "/turn" {
		a.serveTurn(w, r)
		return
	}
	conn := r.Context().Value(connKey{}).(*observedConn)
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		log.Print(err)
		return
	}
	defer socket.CloseNow()
	socket.SetReadLimit(-1)
	key := r.Header.Get("Sec-WebSocket-Key")
	u := a.enter(key, socket)
	for {
		_, data, err := socket.Read(context.Background())
		if err != nil {
			a.leave(key, conn.sawEOF || websocket.CloseStatus(err) == websocket.StatusNormalClosure)
			return
		}
		if err := a.handle(u, data); err != nil {
			a.alarm(err)
		}
	}
}

func (a *agent) handle(u *user, data []byte) error {
	var request request
	if err := json.Unmarshal(data, &request); err != nil {
		return fmt.Errorf("the user's message %q is garbled: %w", data, err)
	}
	if request.N != u.received {
		return fmt.Errorf("the user's message %d came in place of %d", request.N, u.received)
	}
	u.received++

	a.mu.Lock()
	defer a.mu.Unlock()
	switch message := request.Body; {
	case message.Join != nil:
		a.user = u
		a.send(body{Hello: &hello{a.instance, a.progress}})
		for _, news := range a.unsent {
			a.send(news)
		}
		a.unsent = nil
	case a.user != u:
		// The user has moved to a newer connection, whose hello did not count this message.
	case message.Ask != nil:
		a.progress = progress{Turn: message.Ask.Turn, Busy: true}
		go a.takeTurn(*message.Ask)
	case message.Note != nil:
		a.send(body{Ack: message.Note})
	case message.Audit != nil:
		a.heapMu.Lock()
		defer a.heapMu.Unlock()
		if err := a.heap.audit(); err != nil {
			return err
		}
		a.send(body{Audited: &struct{}{}})
	}
	return nil
}

func (a *agent) enter(key string, socket *websocket.Conn) *user {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.users[key] == nil {
		a.users[key] = &user{}
	}
	a.users[key].socket = socket
	return a.users[key]
}

func (a *agent) leave(key string, clean bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	u := a.users[key]
	delete(a.users, key)
	if a.user == u {
		a.user = nil
	}
	if u.received > 0 {
		a.sendOrKeep(body{Lost: &lost{clean}})
	}
}

// alarm reports a broken promise that only the inside of the program can see.
func (a *agent) alarm(err error) {
	log.Print(err)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sendOrKeep(body{Alarm: err.Error()})
}

func (a *agent) sendOrKeep(news body) {
	if !a.send(news) {
		a.unsent = append(a.unsent, news)
	}
}

// send needs a.mu.
func (a *agent) send(body body) bool {
	if a.user == nil {
		return false
	}
	data, err := json.Marshal(reply{a.user.sent, a.chain.stamp(), body})
	if err != nil {
		log.Fatal(err)
	}
	a.user.sent++
	return a.user.socket.Write(context.Background(), websocket.MessageText, data) == nil
}
