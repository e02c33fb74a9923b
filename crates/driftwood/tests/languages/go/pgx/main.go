// Gives each user a connection to Postgres, and runs each message on it as SQL.
package main

import (
	"context"
	"log"
	"net/http"
	"os"
	"strings"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/jackc/pgx/v5"
)

type session struct {
	conn *pgx.Conn
	tx   pgx.Tx
}

// run returns the rows, which must each be one piece of text, with spaces between them.
func (s *session) run(ctx context.Context, sql string) (answer string, err error) {
	switch sql {
	case "begin":
		s.tx, err = s.conn.Begin(ctx)
		return "", err
	case "commit":
		err, s.tx = s.tx.Commit(ctx), nil
		return "", err
	}
	query := s.conn.Query
	if s.tx != nil {
		query = s.tx.Query
	}
	rows, _ := query(ctx, sql)
	values, err := pgx.CollectRows(rows, pgx.RowTo[string])
	return strings.Join(values, " "), err
}

func main() {
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		ctx := context.Background()
		conn, err := pgx.Connect(ctx, os.Getenv("DATABASE_URL"))
		if err != nil {
			log.Fatal(err)
		}
		defer conn.Close(ctx)
		socket, err := websocket.Accept(w, r, nil)
		if err != nil {
			log.Fatal(err)
		}
		defer socket.CloseNow()
		for user := (session{conn: conn}); ; {
			_, sql, err := socket.Read(ctx)
			if err != nil {
				return
			}
			if rows, err := user.run(ctx, string(sql)); err != nil {
				wsjson.Write(ctx, socket, map[string]string{"kind": "error", "text": err.Error()})
			} else {
				wsjson.Write(ctx, socket, map[string]string{"kind": "rows", "text": rows})
			}
		}
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
