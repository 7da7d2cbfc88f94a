#include <unistd.h>

#include "base/priority.hpp"
#include "cli/command.hpp"
#include "rerun/process/child.hpp"

namespace tickrec::cli {
namespace {

struct Player {
  std::optional<uint64_t> memory_bytes;
  bool debuggable = false;

  void declare(Arguments& arguments) {
    arguments.optional("--sandbox", memory_bytes, "Confine it, to this many bytes of addresses");
    arguments.flag("--debuggable", debuggable, "Let the parent's debugger attach");
  }

  Exit run(Context& /*context*/) const {
    // A worker has seen to it already, and chosen which of its players come first.
    if (!debuggable && nice(0) < kNicenessBesideSteps) give_way_to_steps();
    rerun::run_child(memory_bytes, debuggable);
  }
};

const Registered<Player> kPlayer(Topic::kReruns, "player", "",
                                 "A re-run starts this to run its game.");

}  // namespace
}  // namespace tickrec::cli
