#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/step.hpp"
#include "load/ledger.hpp"
#include "load/run.hpp"

// What the product says of itself, asked as an operator would. All throw kUnavailable.
namespace tickrec::load {

struct ClusterStatus {
  std::set<Machine> up;  // Recorders.
  double held_bytes = 0;
  // Each recorder's totals since it last started, by its id and then by name.
  struct Counters {
    Machine machine = 0;
    std::map<std::string, double> totals;
  };
  std::map<std::string, Counters> counters;
};
os::Task<ClusterStatus> read_status(const Run& run);

// The marks that are held, of one session or (if that is empty) of all: each one's id, and the
// names of the machines that hold it.
using Holders = std::map<std::string, std::vector<std::string>>;
os::Task<Holders> list_marks(const Run& run, std::string session);
// Only those that lack a copy once the `destroyed` machines are left out, whether or not the
// gateway has noticed that they are gone. Listing all of a fleet's would load the gateways under
// test.
os::Task<Holders> list_short_marks(const Run& run, const std::set<std::string>& destroyed);

// What a mark's own holders say, with no gateway between.
struct HoldersWord {
  bool one_has_it = false;
  bool one_is_silent = false;  // Of those whose machines are there.
};
os::Task<HoldersWord> ask_holders(const Run& run, Mark mark);

struct ShownMark {
  std::string origin;
  std::string state;
  std::string room;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(ShownMark, origin, state, room)
};
os::Task<ShownMark> show_mark(const Run& run, std::string mark);

struct KeptSteps {
  std::vector<StepRange> kept;
  std::vector<StepRange> gaps;
};
os::Task<KeptSteps> read_kept_steps(const Run& run, std::string session);

struct ListedScreenshots {
  std::vector<Screenshot> screenshots;
  unsigned silent_recorders = 0;  // They may have more.
};
os::Task<ListedScreenshots> list_screenshots(const Run& run, std::string session);

}  // namespace tickrec::load
