#include "rerun/doctor/examination.hpp"

#include <random>
#include <thread>

#include "base/limits.hpp"
#include "game/server/config.hpp"
#include "rerun/doctor/game_process.hpp"
#include "rerun/doctor/library_checks.hpp"
#include "rerun/doctor/races.hpp"
#include "rerun/doctor/server_checks.hpp"
#include "rerun/doctor/server_costs.hpp"
#include "rerun/doctor/stacks.hpp"
#include "rerun/doctor/unrepeatable_instructions.hpp"
#include "rerun/process/stop.hpp"
#include "rerun/replay/escaped_pointers.hpp"
#include "state/compare/comparison.hpp"
#include "tickrec/game.h"

namespace tickrec::doctor {
namespace {

constexpr uint64_t kRestores = 4;
constexpr uint64_t kStepsBetweenDrawings = 25;
constexpr uint64_t kTrapDistance = 512 << 20;  // Nothing is mapped that far above the actions.
constexpr const char* kRemedyForServersCrash =
    "Mend any other fault first. `tickrec record --off` shows its output.";
constexpr auto kThreadPatience = std::chrono::milliseconds(100);

std::vector<std::string> differences(const types::WorldView& first,
                                     const types::WorldView& second) {
  std::vector<std::string> places;
  for (const types::Difference& found : types::locate_differences(first, second)) {
    places.push_back(fmt::format("{}: {} against {}", found.path, found.original, found.patched));
  }
  return places;
}

// Trouble of the machine's or of the doctor's own is no finding.
bool is_the_games(const Error& error) {
  return error.cause() != Cause::kSystem && error.cause() != Cause::kUnavailable &&
         error.cause() != Cause::kDiskFull && error.cause() != Cause::kInternal;
}

class Examination {
 public:
  Examination(const types::Program& program, const Exercise& exercise)
      : program_(program),
        exercise_(exercise),
        live_(program, GameProcess::Setting::kLive, exercise.step_timeout, exercise.allowed),
        twin_(program, GameProcess::Setting::kElsewhere, exercise.step_timeout) {
    if (has_parallel_loops(program))
      backwards_.emplace(program, GameProcess::Setting::kJobsBackwards, exercise.step_timeout);
  }

  std::vector<Finding> run() {
    const StepRecord first = exercise_.record(step_);
    live_.create(exercise_.seed, exercise_.config, readings_for_room(first));
    if (is_server_) server_orders_.note(step_, live_.messages());
    bool is_alive = survives([&] {
      twin_.create(exercise_.seed, exercise_.config, live_.readings());
      if (backwards_) backwards_->create(exercise_.seed, exercise_.config, live_.readings());
      check_step(first);
    });
    while (findings_.empty() && step_ < exercise_.last_step) {
      const StepRecord record = exercise_.record(step_ + 1);  // Its failure is not the game's.
      is_alive = survives([&] { advance(record); });
    }
    if (!is_alive && occasion_ == kInRoom) return server_orders_.add_findings(findings_), findings_;
    check_pointers();
    if (findings_.empty() && !pointers_to_actions_.empty()) {
      findings_.push_back(
          {false, "kept_action",
           "The world has the address of an action or the config, but did not follow it.",
           pointers_to_actions_,
           "If it is a pointer or a view, copy the data instead. In padding or other unset bytes "
           "it is harmless: add --allow kept_action.",
           Finding::Risk::kOpen});
    }
    if (findings_.empty() && stack_warning_) findings_.push_back(*stack_warning_);
    finish_server();
    if (shared_write_) findings_.push_back(*shared_write_);
    if (read_warning_) findings_.push_back(*read_warning_);
    check_obstacles();
    if (build_warning_) findings_.push_back(*build_warning_);
    server_orders_.add_findings(findings_);
    if (is_server_) {
      server_costs_.add_findings(server_wire::Config::unpack(exercise_.config).steps_per_second,
                                 findings_);
    }
    return findings_;
  }

 private:
  static constexpr std::string_view kInRoom = "In a room";

  // Another build may read other files than the recorded one.
  GameProcess::Readings readings_for_room(const StepRecord& record) const {
    return exercise_.is_recorded_build ? GameProcess::Readings(record.readings) : std::nullopt;
  }

  bool survives(const auto& play) {
    try {
      play();
      return true;
    } catch (const Error& error) {
      if (!is_the_games(error)) throw;
      findings_.push_back({.kind = "crash",
                           .what = fmt::format("{}, {}.", occasion_, error.what()),
                           .remedy = remedy_for_crash()});
      return false;
    }
  }

  const char* remedy_for_crash() const {
    if (is_server_) return kRemedyForServersCrash;
    return exercise_.is_made_up
               ? "If it cannot take made-up actions, give it real ones with --like."
               : "The recorded room finished that step. `tickrec debug` shows "
                 "where a build stops.";
  }

  void advance(const StepRecord& record) {
    const uint64_t interval = std::max<uint64_t>(exercise_.last_step.number() / (kRestores + 1), 1);
    // The restore that a mark's re-run makes is the last, so that it is followed to the end.
    const bool is_as_rerun = restored_ && restored_step_ == exercise_.rerun_step;
    if (step_.number() > 0 && !is_as_rerun &&
        (step_.number() % interval == 0 || step_ == exercise_.rerun_step)) {
      restore();
    }
    exercise_.progress(++step_);
    const Bytes& actions = record.actions;
    most_actions_ = std::max(most_actions_, unpack_actions(actions).size());
    const bool draws = step_.number() % kStepsBetweenDrawings == 0;
    step_in_room(record);
    occasion_ = "In a second process";
    twin_.step(step_, actions, live_.readings(), draws);
    occasion_ = "With its jobs in another order";
    if (backwards_) backwards_->step(step_, actions, live_.readings(), false);
    occasion_ = "After a restore";
    if (restored_) restored_->step(step_, actions, live_.readings(), false);

    check_step(record);
    if (findings_.empty()) draws ? check_drawing() : check_stacks();
    check_traps(actions);
  }

  void step_in_room(const StepRecord& record) {
    occasion_ = kInRoom;
    live_.step(step_, record.actions, readings_for_room(record), false);
    check_size_of_readings();
    if (is_server_) server_costs_.note(live_);
    if (is_server_) server_orders_.note(step_, live_.messages());
  }

  // Whatever else is wrong with a server, its user should learn of each call that fails.
  void finish_server() {
    for (bool is_alive = is_server_; is_alive && step_ < exercise_.last_step;) {
      const StepRecord record = exercise_.record(++step_);
      is_alive = survives([&] { step_in_room(record); });
    }
  }

  void check_size_of_readings() {
    if (read_warning_ || live_.readings().size() <= limits::kStepReadingBytes) return;
    read_warning_ = {false,
                     "large_read",
                     fmt::format("Step {} reads over {} MiB, so a room's log has a gap there.",
                                 step_, limits::kStepReadingBytes / limits::kMiB),
                     {},
                     "Read it while the world is created, or over several steps. If no re-run "
                     "needs to cross that step, add --allow large_read.",
                     Finding::Risk::kOpen};
  }

  void restore() {
    occasion_ = "After a restore";
    set_traps(check_pointers());
    restored_.emplace(program_, GameProcess::Setting::kElsewhere, exercise_.step_timeout);
    restored_->restore(live_.world().world());
    restored_step_ = step_;
  }

  void check_step(const StepRecord& record) {
    if (check_threads()) return;
    if (backwards_ && !shared_write_) shared_write_ = shared_write(*backwards_, step_);
    if (!twin_.agrees_with(live_)) {
      add_divergence(
          twin_, "nondeterministic",
          fmt::format("Two runs from one seed, with the same actions, differ at step {}.", step_),
          "Look at what writes these for a clock, a random source, a file, an environment "
          "variable, an uninitialised value, or the address or order of something outside the "
          "world. If they are bytes that a temporary left unset, construct it in place instead, as "
          "with emplace_back.");
      add_suspects(unrepeatable_instructions(program_.file()));
    } else if (backwards_ && !backwards_->agrees_with(live_)) {
      findings_.push_back(order_matters(step_, differences_from(*backwards_)));
    } else if (restored_ && !restored_->agrees_with(live_)) {
      const bool saves = program_.definition().owns_its_memory;
      add_divergence(
          *restored_, "outside_state",
          fmt::format("Restored at step {} in a new process, it differs at step {}.",
                      restored_step_, step_),
          saves ? "Its save callback leaves something out, or load does not bring it back."
                : "It depends on state that is outside the world. Move that into the world.");
      std::vector<std::string> globals = globals_outside_world(program_);
      for (std::string& global : globals) global += " is not restored";
      add_suspects(globals);
    } else if (!build_warning_) {
      check_against(record);
    }
  }

  // Only the live run has been told what is allowed.
  void check_obstacles() {
    const bool is_fault = !live_.obstacle().empty();
    if (!is_fault && twin_.obstacle().empty()) return;
    findings_.push_back({is_fault,
                         "obstacle",
                         is_fault ? "A room would answer F8 with `cannot_rerun`."
                                  : "A room must allow this too, or F8 is answered `cannot_rerun`.",
                         {(is_fault ? live_ : twin_).obstacle()},
                         "Give --allow what the room's TICKREC_ALLOW_IMPORTS names.",
                         is_fault ? Finding::Risk::kNone : Finding::Risk::kAllowed});
  }

  // Runs that agree with each other may all lack something that the recorded room had.
  void check_against(const StepRecord& record) {
    std::vector<std::string> places;
    if (record.hash && *record.hash != live_.hash()) places.emplace_back("its world");
    if (record.messages && *record.messages != live_.digest())
      places.emplace_back("its outgoing messages");
    if (places.empty()) return;
    if (exercise_.is_recorded_build) {
      findings_.push_back(
          {true, "not_reproduced",
           fmt::format("Its runs here agree, but differ from the recorded room at step {}.", step_),
           std::move(places),
           "Look for what only that room had: an environment variable, a file, its machine, or a "
           "server that writes the world. Pass it in the room's config, or as an action."});
      add_suspects(unrepeatable_instructions(program_.file()));
    } else {
      build_warning_ = {
          false, "other_build",
          fmt::format("The recording is of another build, and this one differs from it at step {}.",
                      step_),
          std::move(places),
          "That is no fault. To learn why the recording diverges, if it does, examine its build."};
    }
  }

  std::vector<std::string> differences_from(const GameProcess& other) const {
    std::vector<std::string> places = differences(live_.world(), other.world());
    if (!other.sent_the_same_as(live_)) places.emplace_back("its outgoing messages");
    return places;
  }

  void add_divergence(const GameProcess& other, std::string kind, std::string what,
                      std::string remedy) {
    findings_.push_back(
        {true, std::move(kind), std::move(what), differences_from(other), std::move(remedy)});
  }

  // To the latest finding. They get half of the places that are printed.
  void add_suspects(const std::vector<std::string>& suspects) {
    if (suspects.empty()) return;
    std::vector<std::string>& places = findings_.back().places;
    places.resize(std::min(places.size(), kMostPlaces / 2));
    for (const std::string& suspect : suspects) places.push_back("suspect: " + suspect);
  }

  // Returns whether it found a fault. Each new thread is watched once.
  bool check_threads() {
    const uint64_t threads = live_.threads();
    if (std::exchange(watched_threads_, threads) >= threads) return false;
    std::this_thread::sleep_for(kThreadPatience);
    return check_untouched(
        live_, {.kind = "second_thread",
                .what = fmt::format("Another thread wrote the world after step {}.", step_),
                .remedy = "Only the step may write the world. Pass results in as actions."});
  }

  void check_drawing() {
    check_untouched(twin_, {.kind = "drawing",
                            .what = fmt::format("Drawing step {} changed the world.", step_),
                            .remedy = "draw() must only read: a live room never calls it."});
  }

  // The game process's world was the live one when its step ended.
  bool check_untouched(const GameProcess& game_process, Finding finding) {
    const Bytes now = game_process.world_now();
    if (now == live_.world().world()) return false;
    finding.places = differences(live_.world(), {program_, now});
    findings_.push_back(std::move(finding));
    return true;
  }

  // Returns the words that only playing on can judge.
  std::vector<uint64_t> check_pointers() {
    if (std::ranges::count(findings_, "escaped_pointer", &Finding::kind) > 0) return {};
    rerun::EscapedPointers found =
        rerun::escaped_pointers(live_.world(), live_.pid(), most_actions_);
    if (!found.certain.empty()) add_escaped_pointers(step_, std::move(found.certain));
    pointers_to_actions_ = std::move(found.to_actions);
    return std::move(found.words_to_actions);
  }

  void add_escaped_pointers(Step step, std::vector<std::string> places) {
    findings_.push_back(
        {true, "escaped_pointer",
         fmt::format("At step {}, the world points to memory that a restore does not bring back.",
                     step),
         std::move(places),
         "Copy the data into the world, or keep the pointer in a TICKREC_OUTSIDE global."});
  }

  // Moves what these words point to out of reach, so that a game which follows one crashes.
  void set_traps(const std::vector<uint64_t>& words) {
    trapped_.reset();
    if (words.empty()) return;
    Bytes world(live_.world().world());
    for (const uint64_t address : words) {
      const uint64_t trap = live_.world().read(address) + kTrapDistance;
      std::memcpy(&world[address - ingame::kWorldAddress], &trap, sizeof trap);
    }
    trapped_.emplace(program_, GameProcess::Setting::kElsewhere, exercise_.step_timeout);
    trapped_->restore(world);
  }

  void check_traps(BytesView actions) {
    try {
      if (trapped_) trapped_->step(step_, actions, live_.readings(), false);
    } catch (const rerun::Stopped&) {
      add_escaped_pointers(restored_step_, pointers_to_actions_);
    }
  }

  // A game that owns its memory saves no unset bytes.
  void check_stacks() {
    if (stack_warning_ || program_.definition().owns_its_memory) return;
    const Bytes stack = live_.stack();
    std::vector<std::string> places = stack_differences(program_, stack, twin_.stack());
    if (places.empty() && restored_)
      places = stack_differences(program_, stack, restored_->stack());
    if (places.empty()) return;
    stack_warning_ = {
        false,
        "unsteady_stack",
        fmt::format("After step {}, its stack differs between two processes.", step_),
        std::move(places),
        "Bytes that a temporary leaves unset could carry that into the world. Build it with this "
        "version of tickrec, and handle outside memory only in an OutsideWorld scope.",
        Finding::Risk::kOpen};
  }

  const types::Program& program_;
  const Exercise& exercise_;
  const bool is_server_ = is_server(program_.file());
  ServerOrders server_orders_;
  ServerCosts server_costs_;
  GameProcess live_;
  GameProcess twin_;
  std::optional<GameProcess> backwards_;
  std::optional<GameProcess> restored_;
  std::optional<GameProcess> trapped_;
  std::vector<std::string> pointers_to_actions_;
  size_t most_actions_ = 0;
  std::optional<Finding> stack_warning_;
  std::optional<Finding> build_warning_;
  std::optional<Finding> read_warning_;
  std::optional<Finding> shared_write_;
  Step step_;
  Step restored_step_;
  std::string_view occasion_ = "In a second process";
  uint64_t watched_threads_ = 1;
  std::vector<Finding> findings_;
};

}  // namespace

std::function<StepRecord(Step)> made_up_steps(uint64_t seed, Step last_step) {
  constexpr uint32_t kClients = 4;
  return [last_step, random = std::mt19937_64(seed)](Step step) mutable {
    const uint64_t leaving_step = last_step.number() * 3 / 4;
    StepRecord record{.step = step};
    if (step == Step(0)) return record;
    for (uint32_t client = 1; client <= kClients; ++client) {
      const auto add = [&](uint16_t kind, BytesView data) {
        append_action(record.actions, {kind, client, static_cast<uint32_t>(step.number()), data});
      };
      Bytes input(1 + random() % 16, '\0');
      for (char& byte : input) byte = static_cast<char>(random());
      if (step.number() == 1) {
        add(TICKREC_ACTION_JOIN, fmt::format("player {}", client));
      } else if (client == kClients && step.number() >= leaving_step) {
        if (step.number() == leaving_step) add(TICKREC_ACTION_LEAVE, "");
      } else if (random() % 50 == 0) {
        add(TICKREC_ACTION_CHAT, "hello");
      } else {
        add(TICKREC_ACTION_INPUT, input);
      }
    }
    return record;
  };
}

std::vector<Finding> examine(const types::Program& program, const Exercise& exercise) {
  try {
    return Examination(program, exercise).run();
  } catch (const Error& error) {
    if (!is_server(program.file()) || error.cause() != Cause::kRefused) throw;
    return {{.kind = "crash",
             .what = fmt::format("It did not start: {}.", error.what()),
             .remedy = kRemedyForServersCrash}};
  }
}

}  // namespace tickrec::doctor
