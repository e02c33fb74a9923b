package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/coder/websocket"
)

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}}

type nextMessage func() ([]byte, error)

type socket struct {
	*websocket.Conn
	sent int
}

type refusal struct{ retryAfter float64 }

func (refusal) Error() string { return "refused" }

// explain takes only a 503 with Retry-After for a refusal.
func explain(response *http.Response) error {
	defer response.Body.Close()
	why, _ := io.ReadAll(response.Body)
	wait, err := strconv.Atoi(response.Header.Get("Retry-After"))
	if response.StatusCode != http.StatusServiceUnavailable || err != nil {
		return fmt.Errorf("%s: %.100s", response.Status, why)
	}
	return refusal{float64(wait)}
}

func (u *user) send(ctx context.Context, it *try) (nextMessage, error) {
	ask := fmt.Sprintf(`{"turn":%d,"prompt_bytes":%d}`, it.id, u.group.PromptBytes)
	if u.group.HTTP {
		return u.post(ctx, ask)
	}
	if u.socket == nil {
		if err := u.connect(ctx); err != nil {
			return nil, err
		}
	}
	return u.socket.reader(ctx), u.socket.say(ctx, `"ask":`+ask)
}

func (u *user) post(ctx context.Context, ask string) (nextMessage, error) {
	url := "http" + strings.TrimPrefix(u.url, "ws") + "/turn"
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(ask))
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, explain(response)
	}
	context.AfterFunc(ctx, func() { response.Body.Close() })
	lines := bufio.NewReader(response.Body)
	return func() ([]byte, error) { return lines.ReadSlice('\n') }, nil
}

func (u *user) connect(ctx context.Context) error {
	conn, response, err := websocket.Dial(ctx, u.url+"/", nil)
	if err != nil && response != nil {
		return explain(response)
	} else if err != nil {
		return err
	}
	u.socket = &socket{Conn: conn}
	// The harness says nothing to a socket that has not joined.
	return u.socket.say(ctx, `"join":{}`)
}

func (u *user) disconnect() {
	if u.socket != nil {
		u.socket.CloseNow()
		u.socket = nil
	}
}

func (s *socket) say(ctx context.Context, body string) error {
	message := fmt.Appendf(nil, `{"n":%d,"body":{%s}}`, s.sent, body)
	s.sent++
	return s.Write(ctx, websocket.MessageText, message)
}

// reader's messages last until the next is read.
func (s *socket) reader(ctx context.Context) nextMessage {
	var buffer bytes.Buffer
	return func() ([]byte, error) {
		_, message, err := s.Reader(ctx)
		if err != nil {
			return nil, err
		}
		buffer.Reset()
		_, err = buffer.ReadFrom(message)
		return buffer.Bytes(), err
	}
}
