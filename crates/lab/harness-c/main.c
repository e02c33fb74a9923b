// The least harness that passes the lab's checks. It relays each event, and has no heap, no timer and no prompt,
// so what it costs on a cluster is Driftwood's own cost.
//
// It knows only the lab's own messages, and serves one user at a time. It aborts if a server fails it, so it
// is for workloads in which no anchor dies and no call fails.
#define _GNU_SOURCE
#include <poll.h>

#include "handshake.h"
#include "sockets.h"

// with-heap/main.c replaces these.
#ifndef HAS_HEAP
static void build_heap(uint64_t seed) {}
static void churn_heap(void) {}
static int is_heap_sound(void) { return 1; }
#endif

enum { MESSAGE_BYTES = 4096, RESULT_BYTES = 32, FRAME_HEAD_BYTES = 4 };
enum { TEXT = 1, CLOSE = 8, PING = 9, PONG = 10, FINAL = 0x80, LONG_LENGTH = 126 };

static struct {
    int socket, length;
    uint64_t messages;
    char bytes[MESSAGE_BYTES];
} user;

// The request that is under way, to the model or to the tool.
static struct {
    int socket, is_in_head, is_tool, length, line_length;
    long chunk_left;
    char bytes[16384], line[MESSAGE_BYTES];
} call = {.socket = -1};

static struct {
    int number, events, calls_tool;
} turn;

static uint64_t instance, outputs, last_stamp;

// Writing.

static char out[2 * MESSAGE_BYTES], *at;

static void put(const char *bytes, size_t count) { at = mempcpy(at, bytes, count); }
#define PUT(literal) put(literal, sizeof literal - 1)

static inline void put_number(uint64_t number, unsigned base) {
    char digits[20], *first = digits + sizeof digits;
    do *--first = "0123456789abcdef"[number % base];
    while (number /= base);
    put(first, digits + sizeof digits - first);
}

// Copies the JSON string that opens at `quote`, with its quotes.
static void put_string(const char *quote) {
    const char *end = quote + 1;
    while (*end != '"') end += *end == '\\' ? 2 : 1;
    put(quote, end + 1 - quote);
}

// The lab checks that all stamps join into one chain.
static void put_stamp(void) {
    put_number(outputs++, 16);
    PUT(":");
    put_number(last_stamp, 16);
    PUT(":");
    last_stamp = (last_stamp ^ instance ^ outputs) * 0x9e3779b97f4a7c15;
    put_number(last_stamp, 16);
}

static void send_frame(int kind) {
    int length = at - out - FRAME_HEAD_BYTES;
    if (length < LONG_LENGTH) {
        out[2] = FINAL | kind, out[3] = length;
        write_all(user.socket, out + 2, length + 2);
    } else {
        out[0] = FINAL | kind, out[1] = LONG_LENGTH, out[2] = length >> 8, out[3] = length;
        write_all(user.socket, out, length + FRAME_HEAD_BYTES);
    }
}

static void begin_message(void) {
    at = out + FRAME_HEAD_BYTES;
    PUT("{\"n\":");
    put_number(user.messages++, 10);
    PUT(",\"stamp\":\"");
    put_stamp();
    PUT("\",\"body\":{");
}

static void send_message(void) {
    PUT("}}}");
    send_frame(TEXT);
}

// The model and the tool.

static uint32_t crc32(const char *text) {
    uint32_t crc = ~0u;
    for (; *text; text++) {
        crc ^= *text;
        for (int bit = 0; bit < 8; bit++) crc = crc >> 1 ^ (0xedb88320 & -(crc & 1));
    }
    return ~crc;
}

static void post(const char *variable, const char *path, int is_tool) {
    const char *host = getenv(variable) + strlen("http://");
    const char *body = "{\"model\":\"lab\",\"stream\":true,\"messages\":[]}";
    at = out + sprintf(out, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %zu\r\nLab-Origin: %s %d %u ", path, host,
                       strlen(body), getenv("HARNESS"), turn.number, crc32(body));
    put_stamp();
    at += sprintf(at, "\r\n\r\n%s", body);
    call.socket = dial(host);
    call.is_in_head = 1, call.is_tool = is_tool;
    call.length = call.line_length = call.chunk_left = 0;
    write_all(call.socket, out, at - out);
}

// `result` is the tool's.
static void end_call(const char *result) {
    close(call.socket);
    call.socket = -1;
    if (turn.calls_tool && !result) return post("TOOL_URL", "/tools/search", 1);
    begin_message();
    PUT("\"done\":{\"turn\":");
    put_number(turn.number, 10);
    if (result) {
        PUT(",\"result\":\"");
        put(result, RESULT_BYTES);
        PUT("\"");
    }
    send_message();
}

// What follows `prefix`, if `text` begins with it.
static const char *after(const char *text, const char *prefix) {
    return strncmp(text, prefix, strlen(prefix)) ? 0 : text + strlen(prefix);
}

static void relay_event(const char *line) {
    const char *id = after(line, "data: {\"id\":"), *choice = id ? strchr(id, '{') : 0;
    const char *delta = choice ? strchr(choice + 1, '{') : 0, *text;
    if (!delta) return;
    if (!(text = after(delta, "{\"content\":"))) {
        turn.calls_tool |= after(delta, "{\"tool_calls\"") != 0;
        return;
    }
    begin_message();
    PUT("\"delta\":{\"answer\":");
    put_string(id);
    PUT(",\"index\":");
    put_number(turn.events++, 10);
    PUT(",\"text\":");
    put_string(text);
    send_message();
}

static void read_answer(void) {
    int count = read(call.socket, call.bytes + call.length, sizeof call.bytes - 1 - call.length);
    if (count <= 0) abort();
    char *next = call.bytes, *end = next + (call.length += count), *found;
    *end = 0;
    if (call.is_in_head) {
        if (!(found = strstr(next, "\r\n\r\n"))) return;
        next = found + 4, call.is_in_head = 0;
    }
    if (call.is_tool && end - next >= RESULT_BYTES) return end_call(next);
    while (!call.is_tool && next < end) {
        if (!call.chunk_left) {
            next += strspn(next, "\r\n");
            if (!(found = strchr(next, '\n'))) break;
            if (!(call.chunk_left = strtol(next, 0, 16))) return end_call(0);
            next = found + 1;
            continue;
        }
        long taken = end - next < call.chunk_left ? end - next : call.chunk_left;
        if ((found = memchr(next, '\n', taken))) taken = found + 1 - next;
        if (call.line_length + taken >= MESSAGE_BYTES) abort();
        memcpy(call.line + call.line_length, next, taken);
        call.line_length += taken, next += taken, call.chunk_left -= taken;
        if (found) {
            call.line[call.line_length] = 0, call.line_length = 0;
            relay_event(call.line);
        }
    }
    memmove(call.bytes, next, call.length = end - next);
}

// The user.

static void obey(const char *message) {
    const char *found;
    if ((found = strstr(message, "\"note\":{\"text\":"))) {
        begin_message();
        PUT("\"ack\":{\"text\":");
        put_string(found + strlen("\"note\":{\"text\":"));
        send_message();
    } else if (strstr(message, "\"join\"")) {
        begin_message();
        PUT("\"hello\":{\"instance\":\"");
        put_number(instance, 16);
        PUT("\",\"turn\":0,\"busy\":false,\"events\":0");
        send_message();
    } else if (strstr(message, "\"audit\"")) {
        if (!is_heap_sound()) abort();
        begin_message();
        PUT("\"audited\":{");
        send_message();
    } else if ((found = strstr(message, "\"turn\":"))) {
        turn.number = atoi(found + strlen("\"turn\":")), turn.events = turn.calls_tool = 0;
        churn_heap();
        post("MODEL_URL", "/v1/chat/completions", 0);
    }
}

// These three return whether the user is still there.
static int read_more(void) {
    int count = read(user.socket, user.bytes + user.length, sizeof user.bytes - 1 - user.length);
    if (count > 0) user.bytes[user.length += count] = 0;
    return count > 0;
}

static int read_frames(void) {
    if (!read_more()) return 0;
    for (unsigned char *frame = (void *)user.bytes; user.length >= 6;) {
        int kind = frame[0] & 15, length = frame[1] & 127, head = 6;
        if (length == LONG_LENGTH) length = frame[2] << 8 | frame[3], head = 8;
        if (user.length < head + length) break;
        char message[MESSAGE_BYTES];
        const unsigned char *mask = frame + head - 4;
        for (int i = 0; i < length; i++) message[i] = frame[head + i] ^ mask[i & 3];
        message[length] = 0;
        memmove(frame, frame + head + length, user.length -= head + length);
        if (kind == CLOSE) return 0;
        if (kind == TEXT) obey(message);
        if (kind == PING) {
            at = mempcpy(out + FRAME_HEAD_BYTES, message, length);
            send_frame(PONG);
        }
    }
    return 1;
}

static int shake_hands(void) {
    user.length = user.bytes[0] = 0;
    while (!strstr(user.bytes, "\r\n\r\n")) {
        if (!read_more()) return 0;
    }
    const char *header = strcasestr(user.bytes, "sec-websocket-key: ");
    if (!header) return 0;
    at = out;
    PUT("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: ");
    accept_key(header + strlen("sec-websocket-key: "), at);
    at += ACCEPT_BYTES;
    PUT("\r\n\r\n");
    write_all(user.socket, out, at - out);
    user.messages = user.length = 0;
    return 1;
}

int main(void) {
    getentropy(&instance, sizeof instance);
    build_heap(instance);
    for (int listener = listen_for_users();; close(user.socket)) {
        user.socket = accept_user(listener);
        for (int is_there = shake_hands(); is_there;) {
            struct pollfd either[2] = {{user.socket, POLLIN}, {call.socket, POLLIN}};
            poll(either, call.socket < 0 ? 1 : 2, -1);
            if (either[1].revents) read_answer();
            if (either[0].revents) is_there = read_frames();
        }
    }
}
