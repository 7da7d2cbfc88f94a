#include "rerun/process/child.hpp"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <csignal>
#include <numeric>

#include "base/files.hpp"
#include "base/limits.hpp"
#include "game/io/game_io.hpp"
#include "game/loader/game.hpp"
#include "game/runtime/cards.hpp"
#include "rerun/process/absent_chunks.hpp"
#include "rerun/process/changed_lines.hpp"
#include "rerun/process/channel.hpp"
#include "rerun/process/interruption.hpp"
#include "rerun/process/player.pb.h"
#include "rerun/process/sandbox.hpp"
#include "rerun/process/thread_limit.hpp"
#include "rerun/process/watched_world.hpp"
#include "rerun/trial/assets.hpp"
#include "rerun/trial/live_match.hpp"
#include "sdk/capture/hasher.hpp"
#include "sdk/capture/threads.hpp"
#include "state/hand_over/hand_over.hpp"

namespace tickrec::rerun {
namespace {

constexpr size_t kFlushBytes = 256 << 10;
// In a step. Fewer cost little to send, beside what it takes to play.
constexpr size_t kPagesWorthWithholding = 64;
// The sandbox limits addresses, so these cannot reserve room to grow. They lie where nothing is.
constexpr uint64_t kSentWorldAddress = game::kWorldAddress + 4 * limits::kWorldBytes;
constexpr uint64_t kOriginalWorldAddress = kSentWorldAddress + 2 * limits::kWorldBytes;

// Not /proc/self, which a debugger would take for its own.
std::string library_path() { return fmt::format("/proc/{}/fd/{}", getpid(), int{kLibraryFd}); }

capture::MemoryFile inherited(int fd) {
  return capture::MemoryFile(Fd(dup(fd), "use a memory file"));
}

Bytes read_inherited(int fd) {
  const capture::Mapping mapping(inherited(fd), capture::Mapping::Access::kRead);
  return {mapping.bytes().data(), mapping.bytes().size()};
}

void end_parents_nap() { send(kSignalFd, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL); }

class Child {
 public:
  explicit Child(game::Marks marks) : marks_(marks) {}

  void serve() {
    answer_.set_is_ready(true);
    send_answer();
    for (Order order;;) {
      Channel::Patience for_ever;
      if (!channel_.has_unread()) end_parents_nap();
      channel_.receive(order, for_ever);
      answer_.Clear();
      if (order.with_world() && is_unwatched()) {
        order.clear_with_world();
        order.clear_with_hash();
      }
      if (carry_out(order)) send_answer();
    }
  }

  void report(Cause cause, const char* text, bool is_unrecorded = false) {
    answer_.Clear();
    answer_.set_is_unrecorded(is_unrecorded);
    answer_.set_cause(static_cast<uint32_t>(cause));
    answer_.set_error(text);
    send_answer();
  }

 private:
  bool is_unwatched() {
    char byte = 0;
    return is_unwatched_ = is_unwatched_ || recv(kSignalFd, &byte, 1, MSG_DONTWAIT) == 1;
  }

  // False if the order gets no answer.
  bool carry_out(const Order& order) {
    switch (order.kind()) {
      case Order::LOAD:
        game_.emplace(library_path(), marks_);
        if (order.doubts_unknown_files()) game_->io().simulate_for_patch();
        if (order.has_usual_readings()) game_->io().simulate_other_play(order.usual_readings());
        if (order.invents_other_results()) game_->io().invent_other_results();
        if (order.has_still_step()) game_->io().stand_still_in(order.still_step());
        game_->io().begin_recorded({});
        game_->io().log_to(readings_);
        return false;
      case Order::ALLOW_IMPORTS:
        for (const std::string& name : order.allowed_imports()) game_->allow_import(name);
        return false;
      case Order::READINGS:
        readings_.append(order.readings());
        return false;
      case Order::OVERWRITE:
        overwrites_.push_back(order);
        return false;
      case Order::PLAN_HAND_OVER:
        plan_hand_over(order);
        return false;
      case Order::MEASURE:
        begin_readings(order);
        answer_.set_world_bytes(game_->world_bytes(order.config()));
        return true;
      case Order::CONSTRUCT_GLOBALS:
        begin_readings(order);
        game_->construct_globals(
            capture::map_populated(inherited(kWorldFd), game::kWorldAddress).size());
        return true;
      case Order::MEASURE_HAND_OVER:
        hand_over_->keep({order.written_constants().begin(), order.written_constants().end()});
        original_world_.emplace(kWorldFd, inherited(kWorldFd).size(), kOriginalWorldAddress);
        for (const Order& pages : overwrites_) overwrite(original_world_->bytes(), pages);
        answer_.set_world_bytes(hand_over_->world_bytes(original_world_->view()));
        for (const std::string& key : hand_over_->wanted_first_values())
          answer_.add_wanted_first_values(key);
        return true;
      case Order::HASH_FROM_SCRATCH:
        find_changes();
        answer_.set_hash(static_cast<uint64_t>(capture::hash_from_scratch(world_->bytes())));
        return true;
      case Order::STEP:
        step(order);
        break;
      case Order::CREATE:
        create(order);
        break;
      case Order::HAND_OVER:
        begin_readings(order);
        take_over(order);
        if (order.has_live()) start_matching(StateHash{order.live().hash()});
        break;
      default:
        resume(order);
    }
    answer_.set_unrecorded_call(game_->take_unrecorded_call().value_or(""));
    if (const char* const obstacle = game_->obstacle()) answer_.set_obstacle(obstacle);
    describe_step(order);
    return true;
  }

  void begin_readings(const Order& order) {
    if (!order.reads_machine())
      return game_->io().begin_recorded(std::exchange(readings_, {}) + order.readings());
    const auto in_us = [](auto time) {
      return time.time_since_epoch() / std::chrono::microseconds(1);
    };
    game_->io().begin_live({in_us(std::chrono::system_clock::now()),
                            in_us(std::chrono::steady_clock::now()) - in_us(started_)});
  }

  void step(const Order& order) {
    if (!overwrites_.empty()) jump();
    begin_readings(order);
    const auto began = std::chrono::steady_clock::now();
    note(order, game_->step(Step(order.step()), order.actions()));
    answer_.set_step_ms((std::chrono::steady_clock::now() - began) / std::chrono::milliseconds(1));
  }

  void plan_hand_over(const Order& order) {
    original_.emplace(read_inherited(kOriginalLibraryFd));
    patched_.emplace(read_inherited(kLibraryFd));
    if (order.has_control()) {
      types::MockChanges mocked;
      for (const std::string& name : order.control().moved_types()) mocked[name] = true;
      for (const std::string& name : order.control().types_rebuilt_in_place()) mocked[name] = false;
      const auto& pages = order.control().pointing_pages();
      hand_over_.emplace(*original_, *patched_, std::move(mocked),
                         types::HandOver::Pages(pages.begin(), pages.end()));
      hand_over_->grow_by(order.control().growth());
    } else {
      hand_over_.emplace(*original_, *patched_);
      // Step 0 is handed over only to be compared with the patch's own.
      if (order.step() == 0) hand_over_->trust_untyped_memory();
    }
  }

  void create(const Order& order) {
    const size_t size = capture::map_populated(inherited(kWorldFd), game::kWorldAddress).size();
    note(order, game_->create(size, order.seed(), order.config()));
    const size_t grown = game_->grows() ? game::Game::world_bytes_now() : size;
    const BytesView world(reinterpret_cast<char*>(game::kWorldAddress), grown);
    if (grown > size) {
      lseek(kWorldFd, 0, SEEK_END);
      write_all(kWorldFd, world.substr(size));
      answer_.set_grown_bytes(grown);
    }
    // Now, while its pages are mapped.
    const StateHash hash =
        order.has_file_hash() ? StateHash{order.file_hash()} : capture::hash_from_scratch(world);
    start_from_file(grown, hash, tracking());
  }

  void resume(const Order& order) {
    start_from_file(
        inherited(kWorldFd).size(),
        order.has_file_hash() ? std::optional(StateHash{order.file_hash()}) : std::nullopt,
        tracking());
    if (const auto& absent = order.absent_chunks(); !absent.empty()) {
      absent_.emplace(world_->bytes(), std::span(absent.data(), absent.size()),
                      [this](uint32_t chunk) { return await(chunk); });
    }
    game_->resume();
  }

  bool await(uint32_t chunk) {
    Answer request;
    request.set_wanted_chunk(chunk);
    channel_.queue(request);
    channel_.flush();
    end_parents_nap();
    bool has_all = false;
    if (TEMP_FAILURE_RETRY(read(kSignalFd, &has_all, 1)) != 1) _exit(0);
    return has_all;
  }

  // Only the changes in a patched world's hash mean anything, so it can start at zero.
  void take_over(const Order& order) {
    types::FirstValues first_values;
    for (const FirstValue& first : order.first_values())
      first_values[first.key()] = {first.value(), first.has_unused_zeros(), first.unknown()};
    start_from_file(hand_over_->world_bytes(original_world_->view()), StateHash{},
                    capture::Tracking::kAutomatic);  // The hand-over's own writes have no marks.
    hand_over_->make_up(order.made_up_number());
    const auto outcome = hand_over_->carry_out(original_world_->view(), *game_, first_values);
    for (const std::string& note : outcome.notes) answer_.add_notes(note);
    for (const std::string& name : outcome.new_state) answer_.add_new_state(name);
    for (const std::string& key : outcome.made_up) answer_.add_made_up(key);
    answer_.set_needs_control(outcome.needs_control);
    for (const std::string& place : outcome.guesses) answer_.add_guesses(place);
    for (const uint32_t page : hand_over_->pointing_pages()) answer_.add_pointing_pages(page);
    order.keeps_old_assets() ? serve_old_assets(*original_, *patched_) : reload_assets();
    for (const std::string& asset : order.also_reloaded()) {
      if (!game_->reload(asset)) answer_.add_doubts(fmt::format("it does not reload {}", asset));
    }
    find_changes();
    hasher_->change_tracking(tracking());
  }

  void start_matching(StateHash original_hash) {
    original_view_ = original_world_->view();
    patched_view_ = world_->view();
    match_.emplace(types::WorldView::following(*original_, original_view_),
                   original_world_->bytes(), original_hash,
                   types::WorldView::following(*patched_, patched_view_), changed_);
    hasher_->on_change = [this](auto page, uint64_t hash) { match_->note_change(page, hash); };
  }

  // True if this step and all before it were as the live room's.
  bool repeats_live_room(const Order& order) {
    try {
      if (match_ && order.has_live() && order.live().digest() == answer_.digest() &&
          match_->has_hash(StateHash{order.live().hash()}))
        return true;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the re-run finds the damage too.
    }
    stop_matching();
    return false;
  }

  void stop_matching() {
    hasher_->on_change = nullptr;
    match_.reset();
  }

  // The original has grown alike, if it was as large. The step's hash will tell.
  void match_growth() {
    if (original_view_.size() != patched_view_.size()) return stop_matching();
    patched_view_ = world_->view();
    original_world_->grow(patched_view_.size());
    original_view_ = original_world_->view();
    match_->follow_growth();
  }

  // Called for each step that repeats the live room. Withholding costs a copy of the world, so it
  // begins once the steps that are left seem likely to change as many pages.
  bool withholds_world(uint64_t steps_left) {
    if (live_world_) {
      match_->write_last_step(extend_live_world());
      return true;
    }
    pages_matched_ += hasher_->changed_pages().size();
    const uint64_t pages_in_step = pages_matched_ / ++steps_matched_;
    if (pages_in_step < kPagesWorthWithholding ||
        pages_in_step * steps_left < original_view_.size() / capture::kPageBytes)
      return false;
    match_->write_all_steps(extend_live_world());
    return true;
  }

  // Adds what its file lacks of the original's world.
  std::span<char> extend_live_world() {
    const size_t size = live_world_ ? live_world_->bytes().size() : 0;
    if (size < original_view_.size()) {
      write_all(kLiveWorldFd, original_view_.substr(size));
      live_world_.emplace(inherited(kLiveWorldFd), capture::Mapping::Access::kReadWrite);
      madvise(live_world_->bytes().data(), original_view_.size(), MADV_POPULATE_READ);
    }
    return live_world_->bytes();
  }

  // From here on that file stays as it is, and the re-run's view of this world starts from it.
  void stop_withholding() {
    live_world_.reset();
    sent_->rebase(kLiveWorldFd);
    changed_.resize(world_->bytes().size() / capture::kPageBytes);
    std::iota(changed_.begin(), changed_.end(), 0);
    answer_.set_starts_from_live_world(true);
  }

  // The world may have been made from an asset, and only the game knows what to do about that.
  void reload_assets() {
    for (const ChangedAsset& asset : changed_assets(*original_, *patched_)) {
      if (game_->reload(asset.name)) {
        answer_.add_notes(fmt::format("the asset {} was reloaded", asset.name));
      } else if (!asset.is_new) {
        answer_.add_doubts(
            fmt::format("it changes the asset {}, which the game does not reload", asset.name));
      }
    }
  }

  capture::Tracking tracking() const {
    return game_->why_unmarked() ? capture::Tracking::kAutomatic : capture::Tracking::kMarks;
  }

  void overwrite_world(const Order& pages) {
    overwrite(world_->bytes(), pages);
    if (tracking() != capture::Tracking::kMarks) return;
    for (const uint64_t page : pages.pages())
      game::cards::mark(game::kWorldAddress + page * capture::kPageBytes, capture::kPageBytes);
  }

  // From here on the game's writes are its own.
  void start_from_file(size_t size, std::optional<StateHash> hash, capture::Tracking tracking) {
    hasher_.reset();
    world_.emplace(kWorldFd, size, game::kWorldAddress);
    sent_.emplace(kWorldFd, size, kSentWorldAddress);
    hasher_.emplace(world_->bytes(), sent_->bytes(),
                    hash ? *hash : capture::hash_from_scratch(sent_->bytes()), tracking);
    for (const Order& pages : std::exchange(overwrites_, {})) overwrite_world(pages);
  }

  // To a later step, which the re-run has already.
  void jump() {
    for (const Order& pages : overwrites_) overwrite_world(pages);
    hasher_->update();
    for (const Order& pages : std::exchange(overwrites_, {})) overwrite(sent_->bytes(), pages);
    game_->resume();
  }

  void follow_growth() {
    const uint64_t size = game_->grows() ? game::Game::world_bytes_now() : 0;
    if (size <= world_->bytes().size()) return;
    world_->note_growth(size);
    sent_->grow(size);
    if (match_) match_growth();
    hasher_->grow(size);
    answer_.set_grown_bytes(size);
  }

  // Returns the pages that have changed since the last answer, in order.
  std::span<const uint32_t> find_changes() {
    absent_ ? hasher_->update(absent_->present_pages(world_->bytes().size())) : hasher_->update();
    follow_growth();
    std::vector<uint32_t> pages;
    std::ranges::set_union(changed_, hasher_->changed_pages(), std::back_inserter(pages));
    return changed_ = std::move(pages);
  }

  void note(const Order& order, const game::Outgoing& outgoing) {
    answer_.set_digest(static_cast<uint64_t>(outgoing.digest));
    answer_.set_readings(std::exchange(readings_, {}));
    if (order.with_world()) answer_.set_messages(outgoing.packed.data(), outgoing.packed.size());
  }

  void describe_step(const Order& order) {
    if (order.with_hash() || order.kind() != Order::STEP) {
      find_changes();
      answer_.set_hash(static_cast<uint64_t>(hasher_->hash()));
    }
    if (order.kind() == Order::STEP && order.with_world() && repeats_live_room(order) &&
        withholds_world(order.live().steps_left())) {
      changed_.clear();
      return answer_.set_withholds_world(true);
    }
    if (live_world_ && order.with_world()) stop_withholding();
    for (const uint64_t page : std::exchange(changed_, {})) {
      if (!order.with_world()) break;
      const uint64_t offset = page * capture::kPageBytes;
      const LineSet lines = copy_changed_lines(&world_->bytes()[offset], &sent_->bytes()[offset]);
      if (lines == 0) continue;
      answer_.add_pages(page);
      answer_.add_lines(lines);
    }
    if (order.with_shapes()) draw();
  }

  void draw() {
    const BytesView packed = game_->draw();
    answer_.set_shapes(packed.data(), packed.size());
  }

  void send_answer() {
    std::fflush(stdout);  // After any answer this process may be killed.
    channel_.queue(answer_);
    for (int i = 0; i < answer_.pages_size(); ++i) {
      for_each_run(&world_->bytes()[answer_.pages(i) * capture::kPageBytes], answer_.lines(i),
                   [&](std::span<char> run) { channel_.queue(BytesView(run.data(), run.size())); });
      if (channel_.queued_bytes() >= kFlushBytes) channel_.flush();
    }
    channel_.flush();
  }

  const game::Marks marks_;
  Channel channel_{Fd(kChannelFd)};
  Answer answer_;
  std::optional<game::Game> game_;
  const std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  Bytes readings_;  // For the next order, or of this one if it reads the machine.
  std::vector<Order> overwrites_;
  std::optional<WorldCopy> world_;
  std::optional<WorldCopy> sent_;  // The world as the re-run has it.
  std::optional<capture::Hasher> hasher_;
  std::optional<AbsentChunks> absent_;
  std::vector<uint32_t> changed_;
  bool is_unwatched_ = false;

  std::optional<types::Program> original_, patched_;
  std::optional<types::HandOver> hand_over_;
  std::optional<WorldCopy> original_world_;
  BytesView original_view_, patched_view_;  // Of the two worlds, for the match.
  std::optional<LiveMatch> match_;
  uint64_t steps_matched_ = 0;
  uint64_t pages_matched_ = 0;
  std::optional<capture::Mapping> live_world_;
};

}  // namespace

void run_child(std::optional<uint64_t> memory_bytes, bool debuggable) {
  prctl(PR_SET_NAME, "tickrec-player");
  prctl(PR_SET_PDEATHSIG, SIGKILL);  // A game that loops never finds the channel closed.
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);  // A crash must not lose what the game printed.
  if (debuggable) prctl(PR_SET_PTRACER, getppid());
  if (!debuggable) sort_signals_by_sender();
  capture::ensure_signal_stack();  // A handler must leave nothing on the game's.
  // A debugger's breakpoints go into the original code.
  Child child(debuggable ? game::Marks::kNone : game::Marks::kIfPossible);
  try {
    try {
      if (memory_bytes) {
        ask_before_starting_threads(Fd(kThreadsFd));
        enter_sandbox({library_path(), "/proc/self/pagemap"}, *memory_bytes);
      }
      child.serve();
    } catch (const game::Unrecorded& error) {
      child.report(error.cause(), error.what(), true);
    } catch (const Error& error) {
      child.report(error.cause(), error.what());
    } catch (const std::bad_alloc&) {
      child.report(Cause::kSystem, "it reached its memory limit");
    } catch (const std::exception& error) {
      child.report(Cause::kInternal, error.what());
    }
  } catch (const Channel::Closed&) {
    _exit(0);
  }
  _exit(1);  // Unloading the game would run its destructors on a world that may be broken.
}

}  // namespace tickrec::rerun
