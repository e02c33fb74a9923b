// A guest that does what its URL's path says, one request at a time.
//   /ping                     pong
//   /cat/PATH                 one of its files
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include <wasi/api.h>

__attribute__((import_module("driftwood"), import_name("listen"))) int dw_listen(int *);

static char in[1 << 16], out[1 << 20];

static void put(int fd, const char *bytes, long count) {
    for (long done; count > 0 && (done = write(fd, bytes, count)) > 0; bytes += done) count -= done;
}

static int read_file(const char *path) {
    int file = open(path, O_RDONLY), size = 0, count;
    while ((count = read(file, out + size, sizeof out - size)) > 0) size += count;
    close(file);
    return size;
}

int main() {
    int listener, user;
    dw_listen(&listener);
    for (;;) {
        if (__wasi_sock_accept(listener, 0, &user)) continue;
        int size = 0, count;
        for (in[0] = 0; !strstr(in, "\r\n\r\n") && (count = read(user, in + size, sizeof in - 1 - size)) > 0;) in[size += count] = 0;
        char word[256];
        size = sprintf(out, "pong");
        if (sscanf(in, "GET /cat%255s", word) == 1) size = read_file(word);
        char head[99];
        put(user, head, sprintf(head, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", size));
        put(user, out, size);
        close(user);
    }
}
