// Asks a model on each user's behalf, and relays its answer event by event.
package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
)

var model = cmp.Or(os.Getenv("MODEL_URL"), "http://model")

type event struct {
	Choices []struct {
		Delta struct{ Content string }
	}
}

func relay(w http.ResponseWriter, r *http.Request) error {
	question := strings.NewReader(`{"stream": true}`)
	request, err := http.NewRequestWithContext(r.Context(), "POST", model+"/v1/chat", question)
	if err != nil {
		return err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	lines := bufio.NewScanner(answer.Body)
	for lines.Scan() {
		if data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); ok {
			var event event
			if err := json.Unmarshal(data, &event); err != nil {
				return err
			}
			fmt.Fprintln(w, event.Choices[0].Delta.Content)
			w.(http.Flusher).Flush()
		}
	}
	return lines.Err()
}

var answers = make(chan io.ReadCloser)

// ask passes a request on to the model, and leaves the answer to whoever watches.
func ask(w http.ResponseWriter, r *http.Request) {
	answer, err := http.Post(model+"/"+r.PathValue("path"), "application/json", r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	answers <- answer.Body
}

func watch(w http.ResponseWriter, r *http.Request) {
	w.(http.Flusher).Flush()
	answer, buffer := <-answers, make([]byte, 4096)
	defer answer.Close()
	for r.Context().Err() == nil {
		count, err := answer.Read(buffer)
		w.Write(buffer[:count])
		w.(http.Flusher).Flush()
		if err == io.EOF {
			return
		} else if err != nil {
			fmt.Fprint(w, "ERROR ", err)
			return
		}
	}
}

// chat answers Vercel's useChat from OpenAI's Responses API.
func chat(w http.ResponseWriter, r *http.Request) {
	answer, err := http.Post(model+"/v1/responses", "application/json", strings.NewReader(`{"stream": true, "background": true}`))
	if err != nil {
		panic(err)
	}
	defer answer.Body.Close()
	w.Header().Set("Content-Type", "text/event-stream")
	fmt.Fprint(w, `data: {"type": "text-start", "id": "0"}`, "\n\n")
	lines := bufio.NewScanner(answer.Body)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		var event struct{ Delta string }
		if json.Unmarshal(bytes.TrimPrefix(lines.Bytes(), []byte("data: ")), &event) == nil && event.Delta != "" {
			fmt.Fprintf(w, `data: {"type": "text-delta", "id": "0", "delta": %q}`+"\n\n", event.Delta)
			w.(http.Flusher).Flush()
		}
	}
	if lines.Err() != nil {
		panic(lines.Err())
	}
}

func main() {
	http.HandleFunc("/api/chat", chat)
	http.HandleFunc("/ask/{path...}", ask)
	http.HandleFunc("/watch", watch)
	http.HandleFunc("/ping", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if err := relay(w, r); err != nil {
			log.Print(err)
		}
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
