// Chat is an agent with one conversation, which it keeps in an ordinary slice.
//
// Nothing here recovers from a crash, retries a request or resumes a stream. On Driftwood, the slice,
// the user's WebSocket and the model's half-finished answer outlive the machine all the same.
package main

import (
	_ "embed"
	"log"
	"net/http"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

//go:embed index.html
var page []byte

func main() {
	room := newRoom()
	questions := make(chan string, 16)
	agent := newAgent(room)
	go agent.answerAll(questions)

	http.HandleFunc("/.driftwood/state", agent.serveState)
	http.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Upgrade") == "" {
			w.Header().Set("Content-Type", "text/html; charset=utf-8")
			w.Write(page)
			return
		}
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			log.Print(err)
			return
		}
		defer socket.CloseNow()
		room.enter(socket, r.Header.Get("Driftwood-Resumed") != "")
		defer room.leave(socket)
		for {
			var question event
			if err := wsjson.Read(r.Context(), socket, &question); err != nil {
				log.Print("a user left: ", err)
				return
			}
			questions <- question.Text
		}
	})
	log.Print("ready")
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
