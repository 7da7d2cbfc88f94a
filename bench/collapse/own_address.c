// Has a program call from the address MACHINE_IP. On loopback it would get the one that it calls.
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int fd, const struct sockaddr* to, socklen_t size) {
  const char* own = getenv("MACHINE_IP");
  if (own && to->sa_family == AF_INET) {
    struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr = {inet_addr(own)}};
    setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
    if (bind(fd, (struct sockaddr*)&from, sizeof from) != 0) return -1;
  }
  return (int)syscall(SYS_connect, fd, to, size);
}
