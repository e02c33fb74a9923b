package main

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"time"
)

const heartbeatPeriod = 250 * time.Millisecond

type chatMessage struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

type chatRequest struct {
	Model    string        `json:"model"`
	Stream   bool          `json:"stream"`
	User     string        `json:"user"`
	Messages []chatMessage `json:"messages"`
}

type chatChunk struct {
	ID      string `json:"id"`
	Choices []struct {
		Delta struct {
			Content   string `json:"content"`
			ToolCalls []struct {
				Function toolCall `json:"function"`
			} `json:"tool_calls"`
		} `json:"delta"`
	} `json:"choices"`
}

type toolCall struct {
	Name      string `json:"name"`
	Arguments string `json:"arguments"`
}

// converse asks the model and calls its tool, whose result it returns. sdk.go has another.
var converse = func(a *agent, ask ask) (string, error) {
	call, err := a.askModel(ask)
	if err != nil || call == nil {
		return "", err
	}
	return a.callTool(ask.Turn, call)
}

func (a *agent) takeTurn(ask ask) {
	stop := make(chan struct{})
	go a.heartbeat(stop)
	outcome := done{Turn: ask.Turn}
	var err error
	if outcome.Result, err = converse(a, ask); err != nil {
		outcome.Error = err.Error()
	}
	close(stop)
	if a.chain.hasRewound() {
		a.alarm(errors.New("monotonic time went back"))
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	a.progress.Busy = false
	a.send(body{Done: &outcome})
}

// heartbeat makes timers and entropy part of the history. It runs only during a turn, so that
// an idle harness is really idle.
func (a *agent) heartbeat(stop <-chan struct{}) {
	for {
		start := time.Now()
		timer := time.NewTimer(heartbeatPeriod)
		select {
		case <-stop:
			timer.Stop()
			return
		case <-timer.C:
		}
		slept := time.Since(start)
		if slept < heartbeatPeriod {
			a.alarm(fmt.Errorf("a timer of %v fired after %v", heartbeatPeriod, slept))
		}
		a.chain.observe(fmt.Append(nil, int64(slept), rand.Text()))
	}
}

func (a *agent) askModel(ask ask) (*toolCall, error) {
	request := chatRequest{Model: "lab", Stream: true, User: rand.Text()}
	a.chain.observe([]byte(request.User))
	a.heapMu.Lock()
	for _, passage := range a.heap.recall(ask.PromptBytes) {
		request.Messages = append(request.Messages, chatMessage{"user", passage})
	}
	a.heapMu.Unlock()

	path, payload, relay := "/v1/chat/completions", any(request), a.relay
	if os.Getenv("BACKGROUND") != "" {
		path, relay = "/v1/responses", a.relayResponse
		payload = responseRequest{Model: "lab", Stream: true, Background: true, User: request.User, Input: request.Messages}
	}
	answer, err := a.post(a.modelURL+path, ask.Turn, payload)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	call, err := relay(observedReader{answer, a.chain})
	if err != nil {
		return nil, err
	}

	a.heapMu.Lock()
	err = a.heap.churn(a.churnBytes)
	a.heapMu.Unlock()
	if err != nil {
		a.alarm(err)
	}
	return call, nil
}

// relay passes the model's server-sent events on to the user, one message for each.
func (a *agent) relay(answer io.Reader) (call *toolCall, err error) {
	finished := false
	lines := bufio.NewReader(answer)
	for {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF {
			if !finished {
				a.alarm(errors.New("the model's answer was cut short, yet ended cleanly"))
			}
			return call, nil
		} else if err != nil {
			return nil, err
		}
		data, isData := bytes.CutPrefix(bytes.TrimSpace(line), []byte("data: "))
		if finished = finished || string(data) == "[DONE]"; finished || !isData {
			continue
		}
		var chunk chatChunk
		if err := json.Unmarshal(data, &chunk); err != nil || len(chunk.Choices) != 1 {
			a.alarm(fmt.Errorf("the model's event %q is garbled", data))
			continue
		}
		if news := chunk.Choices[0].Delta; len(news.ToolCalls) > 0 {
			call = &news.ToolCalls[0].Function
		} else if news.Content != "" {
			a.mu.Lock()
			a.send(body{Delta: &delta{chunk.ID, a.progress.Events, news.Content}})
			a.progress.Events++
			a.mu.Unlock()
		}
	}
}

func (a *agent) callTool(turn int, call *toolCall) (string, error) {
	answer, err := a.post(a.toolURL+"/tools/"+call.Name, turn, call)
	if err != nil {
		return "", err
	}
	defer answer.Close()
	result, err := io.ReadAll(observedReader{answer, a.chain})
	return string(result), err
}

func (a *agent) post(url string, turn int, payload any) (io.ReadCloser, error) {
	data, err := json.Marshal(payload)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequest(http.MethodPost, url, bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Lab-Origin", fmt.Sprintf("%d %d %d %s", a.index, turn, crc32.ChecksumIEEE(data), a.chain.stamp()))
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 200))
		return nil, fmt.Errorf("%s: %s: %s", url, response.Status, reason)
	}
	return response.Body, nil
}
