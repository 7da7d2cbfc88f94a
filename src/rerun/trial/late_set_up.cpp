#include "rerun/trial/late_set_up.hpp"

#include <fmt/ranges.h>

#include <ranges>

#include "base/text.hpp"
#include "graft/obstacle.hpp"
#include "rerun/trial/graft_method.hpp"
#include "rerun/trial/induction.hpp"
#include "rerun/trial/side_by_side.hpp"
#include "sdk/capture/hasher.hpp"
#include "state/types/static_memory.hpp"

namespace tickrec::rerun {
namespace {

using types::Static;
using Statics = std::vector<const Static*>;

// Most statics are filled in a room's first moments, where it costs little to look for them all.
constexpr uint64_t kOpeningSeconds = 10;
constexpr size_t kMostNamed = 8;

bool has_entries(const Static& one) {
  if (one.type == nullptr) return one.size > sizeof(uint64_t);
  return one.type->kind == types::Kind::kArray || one.type->is_container();
}

std::string names_of(const Statics& statics) {
  std::set<std::string> paths;
  for (const Static* one : statics) paths.insert(printable(one->path));
  return fmt::format("{}{}", fmt::join(paths | std::views::take(kMostNamed), ", "),
                     paths.size() > kMostNamed ? " and more" : "");
}

// Whether the replay's last step has left it with other bytes than it has in `before`.
bool has_changed(const Static& one, const Replay& replay, const types::WorldView& before) {
  const WatchedWorld& world = replay.player().world();
  const auto address_of = [&](const char* byte) {
    return ingame::kWorldAddress + (byte - world.view().data());
  };
  const auto end_of = [&](std::span<char> edit) { return address_of(edit.data()) + edit.size(); };
  for (auto edit = std::ranges::upper_bound(world.edits(), one.address, {}, end_of);
       edit != world.edits().end() && address_of(edit->data()) < one.address + one.size; ++edit) {
    if (!one.exists_in(before)) return one.bytes_in(replay.world()) != one.first_bytes;
    const uint64_t begin = std::max(one.address, address_of(edit->data()));
    const uint64_t size = std::min(one.address + one.size, end_of(*edit)) - begin;
    if (replay.world().bytes(begin, size) != before.bytes(begin, size)) return true;
  }
  return false;
}

void follow(const WatchedWorld& world, WorldFile& copy) {
  if (world.view().size() > copy.view().size()) copy.grow(world.view().size());
  for (const std::span<char> edit : world.edits())
    std::ranges::copy(edit, copy.bytes().begin() + (edit.data() - world.view().data()));
}

Statics take_out(Statics& statics, const std::function<bool(const Static&)>& is_wanted) {
  Statics taken;
  std::erase_if(statics, [&](const Static* one) {
    if (!is_wanted(*one)) return false;
    taken.push_back(one);
    return true;
  });
  return taken;
}

Statics with_other_memory(const Statics& statics, const types::WorldView& one,
                          const types::WorldView& other) {
  const auto ours = types::memory_of(statics, one), theirs = types::memory_of(statics, other);
  Statics found;
  for (size_t index = 0; index < statics.size(); ++index) {
    if (ours[index] != theirs[index]) found.push_back(statics[index]);
  }
  return found;
}

void remove_from(Statics& statics, const Statics& unwanted) {
  const std::set<const Static*> set(unwanted.begin(), unwanted.end());
  std::erase_if(statics, [&](const Static* one) { return set.contains(one); });
}

// False if a build stops or wants what is not recorded, or if unmarked history has just gone.
bool gets_through(const std::function<void()>& play) {
  try {
    play();
    return true;
  } catch (const Stopped&) {
    return false;
  } catch (const Unrecorded&) {
    return false;
  } catch (const Interrupted&) {
    throw;
  } catch (const Error& error) {
    if (error.cause() != Cause::kRefused && error.cause() != Cause::kUnavailable) throw;
    return false;
  }
}

class LateSetUp {
 public:
  LateSetUp(const Occasion& occasion, const GraftedPatch& patch, bool is_strict)
      : occasion_(occasion),
        trial_(occasion.trial),
        session_(occasion.recording.session()),
        recorded_(occasion.recorded),
        patch_(patch),
        is_strict_(is_strict),
        all_(types::written_statics(recorded_.view())) {
    for (const Static& one : all_) {
      if (is_strict || patch.is_near_a_change(*one.symbol)) untried_.push_back(&one);
    }
  }

  std::vector<Obstacle> run() && {
    if (!untried_.empty()) leave_out_step_0();
    if (!untried_.empty()) gets_through([this] { try_kept_steps(); });
    take_out(untried_, [this](const Static& one) { return !is_required(one); });
    if (!untried_.empty() && obstacles_.empty()) gets_through([this] { try_filling_again(); });
    // With --from, the user has asked about that world as it is.
    if (untried_.empty() || !obstacles_.empty() || trial_.first_step_is_chosen) return obstacles_;
    add(untried_,
        "the patch may set up {} in another way, and the steps that did so are not in reach",
        fmt::format("With --from {} it takes that over as it is.", recorded_.step));
    return obstacles_;
  }

 private:
  // Is given the world before a step, the original after it, and the statics that it has filled.
  using Judge = std::function<void(const Snapshot&, Replay&, const Statics&)>;

  bool is_required(const Static& one) const { return is_strict_ || one.is_functions_own; }

  void add(const Statics& statics, fmt::format_string<const std::string&> what,
           std::string advice) {
    const std::string names = names_of(statics);
    obstacles_.push_back({std::string(name_of(graft::Reason::kStaticSetUp)), names,
                          fmt::format(what, names), std::move(advice)});
  }

  void note_tried(const Statics& statics) { remove_from(untried_, statics); }

  // The graft has compared that step already.
  void leave_out_step_0() {
    step_0_ = patch_.step_0
                  ? patch_.step_0
                  : open_room(recorded_.library, occasion_.recording, trial_.player).get();
    if (step_0_) untried_ = written_between(untried_, step_0_->view(), recorded_.view());
  }

  Statics written_between(Statics statics, const types::WorldView& earlier,
                          const types::WorldView& later) const {
    const Statics other = is_strict_ ? with_other_memory(statics, earlier, later) : Statics();
    const std::set<const Static*> written(other.begin(), other.end());
    return take_out(statics, [&](const Static& one) {
      return written.contains(&one) || one.bytes_in(earlier) != one.bytes_in(later);
    });
  }

  BytesView bytes_at_step_0(const Static& one) const {
    return step_0_ ? one.bytes_in(step_0_->view()) : one.first_bytes;
  }

  void try_kept_steps() {
    const StepRange kept = occasion_.recording.runnable_end_of({Step(0), recorded_.step});
    if (kept.first == kept.last) return;
    Trial plain = trial_;
    plain.check.reset();
    plain.shown = false;
    Snapshot start = recorded_at(occasion_.recording, kept, plain);
    start.program = recorded_.program;  // Its types have been read.
    const Statics written = written_between(untried_, start.view(), recorded_.view());
    Statics lost;  // Steps that are gone have written these.
    if (kept.first != Step(0) && step_0_) {
      lost = written_between(untried_, step_0_->view(), start.view());
    } else if (kept.first != Step(0)) {
      std::ranges::copy_if(untried_, std::back_inserter(lost), [&](const Static* one) {
        return one->bytes_in(start.view()) != one->first_bytes;
      });
    }
    Statics unfilled = untried_;
    remove_from(unfilled, lost);
    note_tried(take_out(unfilled, [&](const Static& one) {
      return one.bytes_in(start.view()) == one.bytes_in(recorded_.view());
    }));
    Statics rewritten = written;
    bool is_each_filled_once = is_strict_;
    play_first_writes(start, kept.last, true, std::move(unfilled),
                      [&](const Snapshot& before, Replay& after, const Statics& filled) {
                        try_step(before, after, filled);
                        note_tried(filled);
                        is_each_filled_once =
                            is_each_filled_once &&
                            with_other_memory(filled, after.world(), recorded_.view()).empty();
                        if (is_each_filled_once) remove_from(rewritten, filled);
                      });
    if (is_strict_ && obstacles_.empty() && !rewritten.empty() && !occasion_.before_confirming)
      try_all_writes(start, written);
  }

  // The patch plays every kept step before the window, and must itself make the statics that it has
  // taken over. What else it changes in those steps is not asked.
  void try_all_writes(const Snapshot& earliest, const Statics& written) {
    std::optional<Statics> other;
    gets_through([&] {
      const Agreement past = patch_.induction ? patch_.induction->past() : Agreement();
      if (past.last == recorded_.step) {
        other.emplace();
        return;
      }
      std::optional<Snapshot> start = patch_.take_over(
          past.last ? patch_.induction->recorded_world_of(past, recorded_.step) : earliest);
      if (!start) return;
      const StepRange only_the_last{recorded_.step, recorded_.step};
      Replay patched(session_, *std::move(start), only_the_last, watching_the_patch());
      catch_up(patched, trial_);
      other = with_other_memory(written, recorded_.view(),
                                {*recorded_.program, patched.world().world()});
      // Padding and what an empty optional holds are other memory, but no other value.
      if (!other->empty() && has_values_of(recorded_, patched)) other->clear();
    });
    if (!other) {
      add(written, "the steps that wrote {} cannot be fetched, or the patch stops in them",
          graft::other_set_up().advice);
    } else if (!other->empty()) {
      add(*other, "the patch fills {} in another way, which was done before the window",
          graft::other_set_up().advice);
    }
  }

  // For those whose steps are gone. They are emptied in the window's first world. If the original
  // then fills one as it was, that step can stand in for the lost one.
  void try_filling_again() {
    Replay window(session_, recorded_, {recorded_.step, trial_.steps.last}, watching(true));
    // What the window itself overwrites is state like any other. It may end in a crash.
    Statics unwritten = is_strict_ ? single_values() : untried_, state;
    gets_through([&] {
      while (!window.at_end() && window.next_record().messages &&
             (is_strict_ || !unwritten.empty())) {
        advance(window);
        std::ranges::copy(
            take_out(unwritten,
                     [&](const Static& one) { return has_changed(one, window, recorded_.view()); }),
            std::back_inserter(state));
      }
    });
    if (!is_strict_ || state.empty() || play_alike_without(state, window.step())) note_tried(state);
    if (untried_.empty()) return;
    Statics tables = untried_;
    remove_from(tables, state);
    // The lost step may have had other inputs, for which a changed initialiser gives another value.
    const Statics changed = take_out(untried_, [this](const Static& one) {
      return is_strict_ && types::is_guard(*one.symbol) &&
             patch_.may_change_initialiser(*one.symbol);
    });
    if (!changed.empty() && !trial_.first_step_is_chosen) {
      untried_ = changed;
      return;
    }
    play_first_writes(emptied(tables), window.step(), false, tables,
                      [&](const Snapshot& before, Replay& after, Statics filled) {
                        try_step(before, after, filled);
                        if (is_strict_)
                          remove_from(filled,
                                      with_other_memory(filled, after.world(), recorded_.view()));
                        note_tried(take_out(filled, [&](const Static& one) {
                          const uint64_t digest = one.digest_in(recorded_.view());
                          return one.digest_in(after.world()) == digest ||
                                 one.digest_in(window.world()) != digest;
                        }));
                      });
  }

  // Of the untried. A write to any other may leave its older entries in use.
  Statics single_values() const {
    const auto memory = types::memory_of(untried_, recorded_.view());
    Statics found;
    for (size_t index = 0; index < untried_.size(); ++index) {
      if (!memory[index].has_blocks && !has_entries(*untried_[index]))
        found.push_back(untried_[index]);
    }
    return found;
  }

  // Single values may be a cache of one entry. Once they are emptied, each build has to fill it.
  bool play_alike_without(const Statics& statics, Step last) const {
    const Snapshot start = emptied(statics);
    std::optional<Snapshot> taken_over = patch_.take_over(start);
    if (!taken_over) return false;
    Replay ours(session_, start, {start.step, last}, watching(false));
    Replay theirs(session_, *std::move(taken_over), {start.step, last}, watching_the_patch());
    for (bool has_same_bytes = true; !ours.at_end();) {
      if (!gets_through([&] { advance(ours); })) return true;  // A game can do without a cache.
      if (!gets_through([&] { theirs.advance(); }) ||
          ours.answer().digest() != theirs.answer().digest())
        return false;
      // Comparing values is slow, so it is done where the bytes part and at the end.
      const bool had_same_bytes =
          std::exchange(has_same_bytes, ours.answer().hash() == theirs.answer().hash());
      if ((had_same_bytes || ours.at_end()) && !are_the_same(ours, theirs)) return false;
    }
    return true;
  }

  Snapshot emptied(const Statics& statics) const {
    Snapshot start = with_own_world(recorded_);
    for (const Static* one : statics) {
      // A constructor may count on the zeros that a static starts with.
      if (one->value_address != one->address && one->type != nullptr)
        start.world->write(one->value_address - ingame::kWorldAddress, Bytes(one->type->size, 0));
    }
    for (const Static* one : statics) {
      Bytes bytes(bytes_at_step_0(*one));
      bytes.resize(one->size);
      start.world->write(one->address - ingame::kWorldAddress, bytes);
    }
    start.hash = capture::hash_from_scratch(start.world->view());
    return start;
  }

  ReplayOptions watching(bool is_as_live) const {
    return {.player = trial_.player.silent(), .watch = true, .verify = is_as_live};
  }

  ReplayOptions watching_the_patch() const {
    return {.player = occasion_.patch_player.silent(), .watch = true, .verify = false};
  }

  void advance(Replay& replay) const {
    replay.advance();
    if (trial_.progress) trial_.progress(replay.step(), trial_.steps);
  }

  // A step shows what it writes only when the world before it is gone. So a copy stays a step
  // behind.
  void play_first_writes(const Snapshot& start, Step last, bool is_as_live, Statics unfilled,
                         const Judge& judge) const {
    const Step opening_end = start.step + kOpeningSeconds * session_.steps_per_second();
    const auto is_sought = [&](const Static* one) { return is_required(*one); };
    if (unfilled.empty()) return;
    Replay leader(session_, start, {start.step, last}, watching(is_as_live));
    for (Snapshot before = with_own_world(start); !leader.at_end() && !unfilled.empty();) {
      if (leader.step() >= opening_end && std::ranges::none_of(unfilled, is_sought)) return;
      before.step = leader.step();
      before.hash = StateHash{leader.answer().hash()};
      advance(leader);
      const Statics filled = take_out(
          unfilled, [&](const Static& one) { return has_changed(one, leader, before.view()); });
      if (!filled.empty()) {
        before.log_cursor = LogCursor({{.step = before.step}, leader.record()});
        judge(before, leader, filled);
      }
      follow(leader.player().world(), *before.world);
    }
  }

  // Null if it does not get through that step.
  std::unique_ptr<Replay> patched_step(const Snapshot& before) const {
    std::optional<Snapshot> start = patch_.take_over(before);
    std::unique_ptr<Replay> patched;
    const auto play = [&] {
      patched =
          std::make_unique<Replay>(session_, *std::move(start),
                                   StepRange{before.step, before.step + 1}, watching_the_patch());
      patched->advance();
    };
    return start && gets_through(play) ? std::move(patched) : nullptr;
  }

  bool are_the_same(Replay& ours, const Replay& theirs) const {
    if (ours.answer().digest() != theirs.answer().digest()) return false;
    if (ours.answer().hash() == theirs.answer().hash()) return true;
    return has_values_of(ours.snapshot(), theirs);
  }

  bool has_values_of(const Snapshot& ours, const Replay& theirs) const {
    const std::optional<Snapshot> taken_over = patch_.take_over(ours);
    return taken_over && have_same_values(taken_over->view(), theirs.world(),
                                          {.ignored_paths = trial_.ignored_paths,
                                           .had_same_bytes = true,
                                           .has_side_memory = trial_.player.afresh});
  }

  void try_step(const Snapshot& before, Replay& ours, const Statics& filled) {
    Statics lasting = filled;  // Any other has been written again, as state is.
    take_out(lasting, [&](const Static& one) {
      return one.bytes_in(ours.world()) != one.bytes_in(recorded_.view());
    });
    if (lasting.empty() && !is_strict_) return;
    const std::unique_ptr<Replay> theirs = patched_step(before);
    if (theirs && (is_strict_ ? are_the_same(ours, *theirs)
                              : ours.answer().hash() == theirs->answer().hash()))
      return;
    // Both builds have each symbol at one address, so the recorded one's types suit either's world.
    const Statics other = take_out(lasting, [&](const Static& one) {
      return !theirs || one.digest_in(ours.world()) !=
                            one.digest_in({*recorded_.program, theirs->world().world()});
    });
    if (!other.empty()) {
      add(other, "the patch sets up {} in another way, which was done before the window",
          graft::other_set_up().advice);
    } else if (is_strict_) {
      add(filled, "the patch changes the step that first wrote {}, which is before the window",
          graft::other_set_up().advice);
    }
  }

  const Occasion& occasion_;
  const Trial& trial_;
  const format::SessionInfo& session_;
  const Snapshot& recorded_;
  const GraftedPatch& patch_;
  const bool is_strict_;
  const std::vector<Static> all_;
  Statics untried_;
  std::optional<Snapshot> step_0_;  // Nothing if the recorded build does not open its room again.
  std::vector<Obstacle> obstacles_;
};

}  // namespace

std::vector<Obstacle> try_late_set_up(const Occasion& occasion, const GraftedPatch& patch,
                                      bool is_to_be_called_the_same) {
  if (occasion.recorded.step == Step(0)) return {};
  return LateSetUp(occasion, patch, is_to_be_called_the_same).run();
}

}  // namespace tickrec::rerun
