// A module with state of every kind, and a name that its server has too.
#include <cstdio>
#include <stdexcept>
#include <string>

extern "C" int servers_number();

namespace {

struct Announcer {
  Announcer() { std::puts(NAME " starts"); }
  Announcer(const Announcer&) = delete;
  ~Announcer() { std::puts(NAME " ends"); }
} announcer;

std::string history = NAME;
int from_seven = 7;

}  // namespace

[[gnu::visibility("hidden")]] int calls;

extern "C" void play() {
  static int once = servers_number();
  history += " and again";
  try {
    throw std::runtime_error(history);
  } catch (const std::exception& error) {
    std::printf("%s: %d %d %d\n", error.what(), ++calls, ++from_seven, once);
  }
}
