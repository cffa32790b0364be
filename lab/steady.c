// steady PORT TOKEN RATE SECONDS PUT_PERCENT: open-loop plain HTTP on loopback, over a pool that reuses its latest connection.
#include <arpa/inet.h>
#include <math.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static int less(const void *a, const void *b) { return *(float *)a < *(float *)b ? -1 : 1; }
static int idle[4096], idles, opened, kind[8192], count[2], bad; static double due[8192]; static float took[2][1 << 21];
int main(int argc, char **argv) {
  double rate = atof(argv[3]), next = now(), end = next + atof(argv[4]); int ep = epoll_create1(0), one = 1; char b[65536];
  struct sockaddr_in to = {AF_INET, htons(atoi(argv[1])), {htonl(INADDR_LOOPBACK)}};
  while (now() < end) {
    while (next < now() && (idles || opened < 512)) {
      int fd;
      if (idles) fd = idle[--idles];
      else { fd = socket(AF_INET, SOCK_STREAM, 0); connect(fd, (void *)&to, sizeof to); setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        struct epoll_event e = {EPOLLIN, {.fd = fd}}; epoll_ctl(ep, EPOLL_CTL_ADD, fd, &e); opened++; }
      int put = kind[fd] = rand() % 100 < atoi(argv[5]), r = 20000 * pow(drand48(), 2);
      int n = sprintf(b, "%s /v1/tenants/t%d/records/r-%d HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\n%s\r\n", put ? "PUT" : "GET", r % 50, r / 50, argv[2], put ? "Content-Length: 300\r\n" : "");
      if (put) n += sprintf(b + n, "{\"id\":\"%0145d\",\"n\":\"%0139d\"}", rand(), rand());
      write(fd, b, n); due[fd] = next; next -= log(1 - drand48()) / rate;
    }
    struct epoll_event e[64];
    for (int n = epoll_wait(ep, e, 64, 0), i = 0; i < n; i++) {
      int fd = e[i].data.fd;
      if (read(fd, b, sizeof b) <= 0) { bad++; close(fd); continue; }
      bad += memcmp(b, "HTTP/1.1 200", 12) != 0; took[kind[fd]][count[kind[fd]]++] = now() - due[fd]; idle[idles++] = fd;
    }
  }
  printf("%d", count[0] + count[1]);
  for (int k = 0; k < 2; k++) { qsort(took[k], count[k], 4, less); printf(" %s %.2f/%.1fms", k ? "put" : "get", 1e3 * took[k][count[k] / 2], 1e3 * took[k][count[k] * 99 / 100]); }
  printf(" conns %d bad %d\n", opened, bad);
}
