// Reads the files 0, 1 and so on of a folder, plays a second, presses F8, and plays until it is
// stopped.
#include <fcntl.h>
#include <stdio.h>
#include <tickrec/server.h>
#include <unistd.h>

static char buffer[1 << 20];
unsigned long sum;

__attribute__((noipa)) void play(int frame) { sum += frame == 20 ? DAMAGE : 0; }

int main(int count, char** arguments) {
  for (int number = 0; count > 1; ++number) {
    snprintf(buffer, sizeof buffer, "%s/%d", arguments[1], number);
    const int file = open(buffer, O_RDONLY);
    if (file < 0) break;
    for (long size; (size = read(file, buffer, sizeof buffer)) > 0;)
      sum = 3 * sum + buffer[size - 1];
    close(file);
  }
  for (int frame = 0;; ++frame) {
    if (frame == 1) puts("playing"), fflush(stdout);
    if (frame == 30) tickrec_mark(1, "tester", "");
    play(frame);
    tickrec_end_step();
  }
}
