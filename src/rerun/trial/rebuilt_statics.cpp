#include "rerun/trial/rebuilt_statics.hpp"

#include "state/types/guards.hpp"
#include "state/types/value.hpp"

namespace tickrec::rerun {
namespace {

using ingame::kPageBytes;
using ingame::kWorldAddress;

// A build that has taken a snapshot's world over, and plays on by itself.
class Successor {
 public:
  Successor(const format::SessionInfo& session, const Snapshot& start, Step last,
            const Bytes& library, const Trial& trial)
      : giver_(session, start, last,
               {.player = trial.player.silent(),
                .watch = true,
                .wait_at_first_step = true,
                .verify = false},
               &library),
        replay_(giver_, library) {
    replay_.go_on();
    replay_.take_over(giver_);
  }

  Replay& replay() { return replay_; }

 private:
  Replay giver_;
  Replay replay_;
};

struct Static {
  std::string path;
  uint64_t address;
  uint64_t guard;
  const types::Catalogue::Global* declared;

  bool is_built(const Replay& in) const { return in.world().read<uint8_t>(guard) != 0; }
  uint64_t digest(const Replay& in) const {
    return types::Value(in.world(), *declared->type, address).digest();
  }
};

std::vector<Static> guarded_statics_of(const types::Program& program) {
  const types::Guards guards(program);
  std::vector<Static> statics;
  for (const auto& [path, symbol] : program.named_globals()) {
    if (const uint64_t guard = guards.of(*symbol))
      statics.push_back({path, symbol->address, guard, program.types().global(*symbol)});
  }
  return statics;
}

bool holds_only_data(const types::Type& type, std::set<const types::Type*>& seen) {
  if (!seen.insert(&type).second || type.is_number() || type.is_string()) return true;
  if (type.kind == types::Kind::kPointer) {
    return type.points_to_const ||
           (type.element != nullptr && type.element->kind == types::Kind::kCode);
  }
  if (type.is_smart_pointer() && !type.points_to_const) return false;
  if (type.kind == types::Kind::kOpaque || type.kind == types::Kind::kUnion) return false;
  return (type.element == nullptr || holds_only_data(*type.element, seen)) &&
         std::ranges::all_of(type.fields, [&](const types::Field& field) {
           return holds_only_data(*field.type, seen);
         });
}

bool has_rows(const types::Type& type) {
  return type.is_container() || type.kind == types::Kind::kArray ||
         (type.kind == types::Kind::kStruct &&
          std::ranges::any_of(type.fields, [](const auto& one) { return has_rows(*one.type); }));
}

// Any other constant may lead to state, or be an id or a time that depends on when it is built.
bool is_a_constant_table(const types::Catalogue::Global& declared) {
  std::set<const types::Type*> seen;
  return declared.is_const && has_rows(*declared.type) && holds_only_data(*declared.type, seen);
}

std::vector<uint64_t> of_constant_tables(const std::vector<uint64_t>& guards,
                                         const types::Program& program) {
  std::vector<uint64_t> found;
  for (const Static& one : guarded_statics_of(program)) {
    if (std::ranges::count(guards, one.guard) > 0 && is_a_constant_table(*one.declared))
      found.push_back(one.guard);
  }
  return found;
}

struct Rebuilt {
  bool is_a_constant_table;
  bool is_as_it_was;  // After the step that built it again, with the one that was kept.
};

struct Outcome {
  std::map<std::string, Rebuilt> reached;  // By path.
  // How the play ends, only with the statics built again, before it has reached the rest.
  bool stops = false;
  bool wants_a_reading = false;
  std::map<std::string, Rebuilt> unreached;  // Only if it stops.

  bool ends_early() const { return stops || wants_a_reading; }
};

Outcome rebuild(const format::SessionInfo& session, const Snapshot& built, const Snapshot& unbuilt,
                Step last, const Bytes& library, const Trial& trial) {
  Outcome found;
  try {
    Successor keeper(session, built, last, library, trial);
    Successor builder(session, unbuilt, last, library, trial);
    Replay &kept = keeper.replay(), &anew = builder.replay();
    std::vector<Static> waiting = guarded_statics_of(anew.program());
    std::erase_if(waiting,
                  [&](const Static& one) { return one.is_built(anew) || !one.is_built(kept); });
    while (!waiting.empty() && !anew.at_end()) {
      kept.advance();
      try {
        anew.advance();
      } catch (const Stopped&) {
        found.stops = true;
        for (const Static& one : waiting)
          found.unreached[one.path] = {is_a_constant_table(*one.declared), false};
        break;
      } catch (const Unrecorded&) {
        found.wants_a_reading = true;
        break;
      }
      std::erase_if(waiting, [&](const Static& one) {
        if (!one.is_built(anew)) return false;
        found.reached[one.path] = {is_a_constant_table(*one.declared),
                                   one.digest(anew) == one.digest(kept)};
        return true;
      });
    }
  } catch (const Stopped&) {
    return found;
  } catch (const Unrecorded&) {
    return found;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused) throw;
  }
  return found;
}

std::optional<std::string> test_statics(const format::SessionInfo& session,
                                        const Snapshot& handed_over,
                                        const std::vector<uint64_t>& guards, Step last,
                                        const Trial& trial, bool& ends_early) {
  const std::optional<Snapshot> unbuilt = with_statics_unbuilt(handed_over, guards);
  if (!unbuilt || last <= handed_over.step) return std::nullopt;
  Outcome patchs = rebuild(session, handed_over, *unbuilt, last, *trial.patched, trial);
  std::erase_if(patchs.reached, [](const auto& one) { return one.second.is_as_it_was; });
  ends_early = patchs.ends_early();
  const auto is_a_table = [](const auto& one) { return one.second.is_a_constant_table; };
  // Otherwise the loss of some state may have stopped it.
  const bool stops_by_tables = patchs.stops && std::ranges::all_of(patchs.reached, is_a_table) &&
                               std::ranges::all_of(patchs.unreached, is_a_table);
  const bool stops_by_one = patchs.stops && guards.size() == 1;
  if (patchs.reached.empty() && !stops_by_tables && !stops_by_one) return std::nullopt;
  // One that is state comes out otherwise in both builds. One that the original resets does not,
  // and is doubted.
  const Outcome originals =
      rebuild(session, handed_over, *unbuilt, last, handed_over.library, trial);
  for (const auto& [path, rebuilt] : patchs.reached) {
    const auto original = originals.reached.find(path);
    if (original != originals.reached.end() ? original->second.is_as_it_was
                                            : rebuilt.is_a_constant_table)
      return path;
  }
  ends_early = ends_early || originals.ends_early();
  if (originals.stops) return std::nullopt;
  if (stops_by_tables) return "a constant table, with which the patch crashes or hangs,";
  for (const auto& [path, rebuilt] : patchs.unreached) {
    const auto original = originals.reached.find(path);
    if (stops_by_one && original != originals.reached.end() && original->second.is_as_it_was)
      return path + ", with which the patch crashes or hangs,";
  }
  return std::nullopt;
}

}  // namespace

std::optional<Snapshot> with_statics_unbuilt(Snapshot start, const std::vector<uint64_t>& guards) {
  const BytesView world = start.world.file->view();
  std::map<uint64_t, Bytes> pages;
  for (const uint64_t guard : guards) {
    const uint64_t offset = guard - kWorldAddress;
    if (world[offset] == 0) continue;
    const uint64_t page = offset / kPageBytes;
    Bytes& bytes =
        pages.try_emplace(page, world.substr(page * kPageBytes, kPageBytes)).first->second;
    bytes[offset % kPageBytes] = 0;
  }
  if (pages.empty()) return std::nullopt;

  TICKREC_ASSERT(start.world.overwrites.empty());
  Order& order = start.world.overwrites.emplace_back();
  order.set_kind(Order::OVERWRITE);
  for (const auto& [page, bytes] : pages) {
    order.add_pages(page);
    order.mutable_contents()->append(bytes);
  }
  return start;
}

std::optional<std::string> static_that_the_patch_builds_otherwise(
    const format::SessionInfo& session, const Snapshot& handed_over,
    const std::vector<uint64_t>& guards, Step last, const Trial& trial) {
  const auto test = [&](const std::vector<uint64_t>& some, bool& ends_early) {
    return test_statics(session, handed_over, some, last, trial, ends_early);
  };
  bool ends_early = false;
  if (auto path = test(guards, ends_early); path || !ends_early) return path;
  const std::vector<uint64_t> tables =
      of_constant_tables(guards, types::Program(handed_over.library));
  if (auto path = tables.size() < guards.size() ? test(tables, ends_early) : std::nullopt)
    return path;
  return test_apart(guards, test);
}

}  // namespace tickrec::rerun
