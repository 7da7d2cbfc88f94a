#include "cli/command.hpp"
#include "rerun/child.hpp"

namespace tickrec::cli {
namespace {

struct Player {
  uint64_t memory_bytes = 0;
  bool debuggable = false;

  void declare(Arguments& arguments) {
    arguments.required("MEMORY", memory_bytes, "The limit of its address space, in bytes");
    arguments.flag("--debuggable", debuggable, "Let the parent's debugger attach");
  }

  Exit run(Context& /*context*/) const { rerun::run_child(memory_bytes, debuggable); }
};

const Registered<Player> kPlayer("player", "", "A re-run starts this to run its game.");

}  // namespace
}  // namespace tickrec::cli
