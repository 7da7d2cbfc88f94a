// Keeps a second site up, a round trip away from this network, until it is killed.
// bench/recorder/repair.py runs it.

#include <unistd.h>

#include <iostream>

#include "base/error.hpp"
#include "load/sites.hpp"

int main(int count, char** words) {
  using tickrec::load::Sites;
  if (count != 2) {
    std::cerr << "usage: far-site ROUND_TRIP_MS\n";
    return 2;
  }
  const Sites sites(2, std::chrono::milliseconds(std::stoi(words[1])));
  std::cout << fmt::format(R"({{"event": "ready", "address": "{}", "network": "/proc/{}/fd/{}"}})",
                           Sites::address(1), ::getpid(), sites.network(1))
            << '\n'
            << std::flush;
  ::pause();
}
