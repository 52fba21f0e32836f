// A TCP proxy on 127.0.0.1 that holds every byte for a time, each way: delay MICROS LISTEN:TARGET...
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { CHUNKS = 64, CHUNK_BYTES = 256 << 10 };
static long delay;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static void start(void *(*run)(void *), int one, int other) { pthread_t t; pthread_create(&t, 0, run, (void *)((long)one << 32 | other)); pthread_detach(t); }

static void *pump(void *pair) {
  int from = (long)pair >> 32, to = (int)(long)pair;
  struct { long due, bytes; char data[CHUNK_BYTES]; } *ring = calloc(CHUNKS, sizeof *ring);
  for (long head = 0, tail = 0, open = 1; open || head < tail;) {
    long wait = head < tail ? ring[head % CHUNKS].due - now() : 999999999;
    struct pollfd input = {open && tail - head < CHUNKS ? from : -1, POLLIN, 0};
    if (wait <= 0) {
      if (write(to, ring[head % CHUNKS].data, ring[head % CHUNKS].bytes) < 0) break;
      if (++head == tail) head = tail = 0;
    } else if (ppoll(&input, 1, &(struct timespec){0, wait}, 0) > 0) {
      ring[tail % CHUNKS].due = now() + delay;
      open = (ring[tail % CHUNKS].bytes = read(from, ring[tail % CHUNKS].data, CHUNK_BYTES)) > 0;
      tail += open;
    }
  }
  shutdown(to, SHUT_RDWR), close(from), close(to), free(ring);
  return 0;
}

static void *serve(void *ports) {
  int one = 1, server = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, htons((long)ports >> 32), {htonl(INADDR_LOOPBACK)}};
  setsockopt(server, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
  if (bind(server, (void *)&address, sizeof address) || listen(server, 128)) perror("listen"), exit(1);
  address.sin_port = htons((int)(long)ports);
  for (;;) {
    int client = accept(server, 0, 0), target = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(target, (void *)&address, sizeof address)) { close(client), close(target); continue; }
    setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    setsockopt(target, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    start(pump, dup(client), dup(target)), start(pump, target, client);
  }
}

int main(int count, char **words) {
  delay = atol(words[1]) * 1000;
  signal(SIGPIPE, SIG_IGN), prctl(PR_SET_TIMERSLACK, 1);
  for (int i = 2, listened, target; i < count && sscanf(words[i], "%d:%d", &listened, &target) == 2; i++) start(serve, listened, target);
  pause();
}
