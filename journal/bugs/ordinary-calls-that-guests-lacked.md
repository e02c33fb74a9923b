# Ordinary calls that the guests lacked

2027-01-09. Found by an independent test of the clients, made by a model.

| How it showed | Cause, and fix | Test |
|---|---|---|
| curl waited a second before it sent a large body to the Python template. | That never answered `Expect: 100-continue`. It does now. | `ask_before_sending_a_body`, for each template |
| `signal.raise_signal` trapped, and ignored `add_signal_handler`. | Only `os.kill` knew of event loops. Both now take one path. | `case_a_program_signals_itself` |
| `MSG_PEEK` and `MSG_WAITALL` raised. | WASI has neither. `lookahead.py` keeps the bytes, and polls find them there. | Two cases of `differential/connections.py` |
| hapi threw as it started. | It takes a sample of `performance.eventLoopUtilization`, and seldom reads it. Now only reading one throws, and names the cause. Zeros would have been a wrong answer. | `platform/servers.js` |

**What is left.** While peeked bytes are unread, `detach`, `recvfrom` and `os.read` raise, and say why. A file that is opened on the socket's descriptor would miss them.

**Cost.** One more call in Python for each `recv` and `os.read`. Not measured. A program needs a new build, and an existing project the template's new `bodies.py`.
