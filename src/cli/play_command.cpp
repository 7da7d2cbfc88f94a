#include "cli/command.hpp"
#include "worker/play_process.hpp"

namespace tickrec::cli {
namespace {

struct Play {
  void declare(Arguments& /*arguments*/) {}

  static Exit run(Context& /*context*/) {
    worker::run_play_process();
    return Exit::kOk;
  }
};

const Registered<Play> kPlay(Topic::kReruns, "play", "",
                             "A worker starts this for a command's re-run.");

}  // namespace
}  // namespace tickrec::cli
