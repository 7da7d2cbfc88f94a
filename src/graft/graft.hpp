// Links a patched build again, so that each of its functions, constants and globals lies where the
// recorded build had it. The recorded world then suits it as it is. docs/internals/graft.md
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "graft/obstacle.hpp"
#include "state/types/program.hpp"

namespace tickrec::graft {

struct Options {
  // New globals get side memory, at their first values. Otherwise each is an obstacle.
  bool afresh = false;
  // Treats every function as changed. It is for tests: a build that is grafted onto itself would
  // otherwise move nothing.
  bool moves_all_code = false;
};

// None of either build's code runs here. Any thread may use a finished one.
class Graft {
 public:
  // Both must outlive it. Throws kInvalid if either is damaged. An obstacle is no error.
  Graft(const types::Program& recorded, const types::Program& patched, const Options& options = {});
  ~Graft();

  // All that the two files show. If there is any, library() must not be played (rule 22).
  const std::vector<Obstacle>& obstacles() const;
  // The further ones that depend on the world at which the patch takes over. `world` is all of its
  // bytes. It may be asked even if obstacles() has some, so that one run names them all.
  std::vector<Obstacle> obstacles_in(BytesView world) const;
  // If not, obstacles_in() finds none in any world, which need not be fetched for it.
  bool depends_on_world() const;
  // Replaced code traps. If a play of library() crashes at such an instruction, the crash is no
  // verdict, and this is why.
  std::optional<Obstacle> obstacle_at(uint64_t instruction) const;

  // An ordinary game's library, with the patch's symbols and debug information at their new
  // addresses. game::Game, types::Program and a debugger take it like any other, and it resumes
  // the recorded build's worlds. Empty if there are obstacles().
  const SharedBytes& library() const;

  // Whether the constructors or create() can reach anything that the patch changes. If so, the
  // caller must have library() make step 0, and report other_set_up() unless it has the live hash.
  bool may_change_step_0() const;
  bool changes_only_assets() const;
  // Empty unless an engine that owns its memory is changed. It is the recorded library, but crashes
  // in any code that the patch changes. The caller must have it load the world, and report
  // other_load() if it cannot.
  const Bytes& load_probe() const;
  // Whether a function that names this variable of the recorded build uses anything that the patch
  // changes, or is called by a changed one.
  bool is_near_a_change(const elf::Symbol& variable) const;
  // Whether it may change what runs under that guard of a function's static.
  bool may_change_initialiser(const elf::Symbol& guard) const;
  // The paths of the globals in side memory. That is outside the world, so it is not hashed, and
  // each new process has their first values.
  const std::vector<std::string>& new_globals() const;
  // Its size, by its address. Empty if there is none. There must be no obstacles().
  std::map<uint64_t, uint64_t> side_memory() const;

 private:
  struct Parts;
  std::unique_ptr<const Parts> parts_;
};

}  // namespace tickrec::graft
