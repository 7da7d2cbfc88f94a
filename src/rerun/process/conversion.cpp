#include "rerun/process/conversion.hpp"

#include <unistd.h>

#include "base/files.hpp"
#include "base/text.hpp"
#include "rerun/process/child.hpp"
#include "rerun/process/world_file.hpp"
#include "state/hand_over/hand_over.hpp"
#include "state/scripts/swap.hpp"

namespace tickrec::rerun {
namespace {

// A world that grows may have no other room for a swap of scripts, once its reserve is used.
constexpr uint64_t kSpareBytes = 4 * ingame::kWorldGrainBytes;

// A script lives in the world, which would otherwise go on with the old one.
void update_assets(const types::Program& original, const types::Program& later, game::Game& game,
                   std::span<char> world, Answer& answer) {
  const scripts::Assets before = scripts::assets_of(original);
  scripts::Assets loaded = before;
  for (const auto& [name, content] : scripts::assets_of(later)) {
    if (!before.contains(name) || before.at(name) == content) continue;
    const scripts::Assets so_far = loaded;
    loaded[name] = content;
    const scripts::Swap swap = scripts::swap_scripts(world, later, so_far, loaded, true);
    for (const std::string& note : swap.notes) answer.add_notes(note);
    if (swap.obstacles.empty()) continue;
    if (game.reload(name)) {
      answer.add_notes(fmt::format("the game has reloaded {}", printable(name)));
      if (game.grows()) world = {world.data(), game::Game::world_bytes_now()};
    } else if (swap.obstacles.front().reason == scripts::Obstacle::Reason::kNotAScript) {
      answer.add_notes(fmt::format("the world keeps what it made of the old {}", printable(name)));
    } else if (scripts::swap_scripts(world, later, so_far, loaded, true, true).obstacles.empty()) {
      answer.set_needs_retuning(true);
    } else {
      fail(Cause::kRefused, "{}, and the game does not reload it", swap.obstacles.front().clause);
    }
  }
}

}  // namespace

void convert_world_file(const Conversion& order, game::Game& game, BytesView library,
                        Answer& answer) {
  Bytes file(lseek(kWorldFd, 0, SEEK_END), '\0');
  for (size_t done = 0; done < file.size();) {
    const ssize_t count =
        pread(kWorldFd, &file[done], file.size() - done, static_cast<off_t>(done));
    if (count <= 0) fail_errno("read the recorded world");
    done += count;
  }
  const BytesView recorded = BytesView(file).substr(0, order.world_bytes());
  types::Program original(Bytes(file.substr(order.world_bytes(), order.library_bytes())));
  for (const std::string& rename : order.renames()) original.rename(types::Rename::parse(rename));
  const types::Program later{Bytes(library)};
  types::FirstValues first_values;
  for (const FirstValue& first : order.first_values())
    first_values[first.key()] = {first.value(), first.has_unused_zeros()};

  const types::HandOver hand_over(original, later, game.grows() ? kSpareBytes : 0,
                                  std::move(first_values));
  WorldCopy world(kWorldFd, hand_over.world_bytes(recorded), game::kWorldAddress);
  const std::span<char> added = world.bytes().subspan(recorded.size());
  std::ranges::fill(added.first(std::min(added.size(), file.size() - recorded.size())), '\0');
  for (const std::string& note : hand_over.carry_out(recorded, game)) answer.add_notes(note);
  if (game.grows()) world.note_growth(game::Game::world_bytes_now());
  if (!later.definition().owns_its_memory)
    update_assets(original, later, game, world.bytes(), answer);
  if (game.grows()) world.note_growth(game::Game::world_bytes_now());

  lseek(kWorldFd, 0, SEEK_SET);
  write_all(kWorldFd, Bytes(world.view()));
  answer.set_world_bytes(world.view().size());
}

}  // namespace tickrec::rerun
