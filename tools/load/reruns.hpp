#pragma once

#include <map>

#include "load/ledger.hpp"
#include "load/run.hpp"

namespace tickrec::load {

// Re-runs, each in new processes with an empty cache, judged against the ledger. The driver only
// asks: where they are played, and in how many pieces, is up to the product.
class Reruns {
 public:
  explicit Reruns(Run& run) : run_(run) {}

  // A folder for one re-run's files, which goes with this object. Whoever writes there makes it:
  // a busy disk must not stall the driver's loop.
  class Scratch {
   public:
    Scratch(Reruns& reruns, Machine machine);
    Scratch(const Scratch&) = delete;
    ~Scratch();

    Machine machine;  // Where the command is typed.
    bool on_workers;
    std::filesystem::path folder;
    bool cached = false;  // Whether the re-run leaves what it fetched for a patched one.
    bool unsplit = false;
    std::vector<Machine> barred;  // No piece should be played on these.

   private:
    Reruns& reruns_;
  };

  struct Result {
    bool exact = false;
    std::optional<std::string> could_not_play;
    PhaseTimes phases_ms;
  };

  // Plays `window` of `subject`, a mark or a session.
  os::Task<Result> verify(std::string subject, Window window, bool full_hash,
                          const Scratch& scratch);
  // Plays the mark with a planted patch, and counts a wrong report.
  os::Task<> verify_patched(Mark mark, const Scratch& scratch);
  // Asks for steps that need a lost record, and counts it if they are played.
  os::Task<> try_across_gap(std::string session, uint64_t lost_step, Machine machine);

 private:
  // With no window, it has default options.
  Launch launch(const std::string& subject, const Window* window, const Scratch& scratch) const;
  // As an engineer would, it tries again for a while if the cluster does not answer.
  os::Task<Finished> play(Launch launch);
  void tally_pieces(const Finished& finished, const Scratch& scratch, Tally& tally);
  const Bytes& planted_library(const RoomGroup& rooms);

  Run& run_;
  uint64_t scratches_ = 0;
  std::map<std::string, Bytes> planted_libraries_;
};

}  // namespace tickrec::load
