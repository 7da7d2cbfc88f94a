#include "sdk/room/live_room.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include "base/log.hpp"
#include "base/mark_id.hpp"
#include "base/text.hpp"
#include "format/create_time.hpp"
#include "game/io/game_io.hpp"
#include "game/loader/marked_code.hpp"
#include "game/runtime/exchange.hpp"
#include "tickrec/game.h"

namespace tickrec::room {
namespace {

// As much as a usual step needs for its actions, or for its messages.
constexpr size_t kUsualBufferBytes = 128 * limits::kKiB;

std::string text_of(const char* text) { return text != nullptr ? text : ""; }

// Throws kInvalid if it is past `limit`. `what` is a subject, such as "the note".
std::string limited(std::string_view what, const char* text, uint64_t limit = limits::kNameBytes) {
  limits::check_bytes(what, text != nullptr ? std::strlen(text) : 0, limit);
  return text_of(text);
}

// The uplink may be started again after the server has changed its folder.
std::string absolute(const std::string& path) { return std::filesystem::absolute(path).string(); }

std::string game_path(const tickrec_room_options& options) {
  const std::string path = limited("the game's path", options.game, PATH_MAX);
  if (path.empty()) fail(Cause::kInvalid, "a room needs a game; set options.game to its library");
  return absolute(path);
}

shared_memory::SessionStart describe_session(const tickrec_room_options& options,
                                             const GameFile& file, const game::Game& game) {
  limits::check_bytes("the config", options.config_size, limits::kConfigBytes);
  const auto since_1970 = std::chrono::system_clock::now().time_since_epoch();
  shared_memory::SessionStart start{
      .session = SessionId(shared_memory::random_bytes(SessionId::kSize)),
      .game_path = file.path(),
      .seed = options.seed,
      .config = Bytes(BytesView(static_cast<const char*>(options.config), options.config_size)),
      .room_name = limited("the room's name", options.room_name),
      .map_name = limited("the map's name", options.map_name),
      .steps_per_second = options.steps_per_second,
      .checkpoint_steps = options.checkpoint_steps,
      .started_unix_ms = std::chrono::floor<std::chrono::milliseconds>(since_1970).count()};
  if (start.steps_per_second == 0) start.steps_per_second = std::max(game.steps_per_second(), 1U);
  if (start.checkpoint_steps == 0) start.checkpoint_steps = (start.steps_per_second - 1) / 2 + 1;
  if (!text_of(options.world_file).empty()) start.first_step = Step(options.parent_step);
  if (!text_of(options.parent_session).empty()) {
    start.parent = SessionId::parse(options.parent_session);
  }
  return start;
}

std::vector<std::string> uplink_command(const tickrec_room_options& options) {
  if (options.recording != TICKREC_RECORD) return {};
  std::vector<std::string> command{find_tickrec(text_of(options.program)), "uplink"};
  if (command[0].find('/') != std::string::npos) command[0] = absolute(command[0]);
  const auto pass_on = [&](const char* flag, const std::string& path) {
    if (!path.empty()) command.insert(command.end(), {flag, absolute(path)});
  };
  pass_on("--config", text_of(options.settings));
  pass_on("--folder", text_of(options.folder));
  return command;
}

capture::Memory memory_for(const game::Game& game, uint64_t bytes) {
  return {game::kWorldAddress, bytes, game.grows() ? limits::kWorldBytes : bytes};
}

capture::Memory restored_world(const std::string& path, const game::Game& game) {
  const capture::MemoryFile file(
      Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open the world in " + printable(path)));
  if (file.size() == 0 || file.size() % ingame::kWorldGrainBytes != 0) {
    fail(Cause::kInvalid, "{} is not a whole world; write it again", printable(path));
  }
  const capture::Mapping restored(file, capture::Mapping::Access::kRead);
  capture::Memory memory = memory_for(game, file.size());
  std::ranges::copy(restored.bytes(), memory.bytes().begin());
  return memory;
}

// A virtual machine's first use of a page can take 10 ms, so that is not left to the first step.
void use_the_start_of(void* buffer) {
  for (size_t at = 0; at < kUsualBufferBytes; at += capture::kPageBytes) {
    volatile char& byte = static_cast<char*>(buffer)[at];
    byte = +byte;
  }
}

// Two presses are one mark only if they say the same in every way. A client's id and its count of
// presses are not enough, since both may be used again, and in a paused room at the same step.
Bytes salt_of(const shared_memory::Press& press, uint64_t visit) {
  const Bytes all = shared_memory::encode(press);
  const XXH128_hash_t digest = XXH3_128bits_withSeed(all.data(), all.size(), visit);
  Bytes salt;
  ByteWriter(salt).fixed(digest);
  return salt;
}

}  // namespace

LiveRoom::LiveRoom(const tickrec_room_options& asked)
    : resume_(Resume::from_environment(asked)),
      game_file_(game_path(resume_ ? resume_->options() : asked)),
      game_(game_file_.path(),
            asked.recording == TICKREC_OFF ? game::Marks::kNone : game::Marks::kIfPossible) {
  const tickrec_room_options& options = resume_ ? resume_->options() : asked;
  if (options.recording == TICKREC_RECORD) game_file_.require_still_at_path();
  game_.use_job_threads();
  StepRecording::Options recording{.start = describe_session(options, game_file_, game_),
                                   .game_fd = game_file_.fd(),
                                   .game_digest = game_file_.digest(),
                                   .unpaced = options.unpaced,
                                   .uplink_command = uplink_command(options),
                                   .folder = text_of(options.folder)};
  if (!game_.why_unmarked()) recording.tracking = capture::Tracking::kMarks;
  game::MarkedCode::suspend();  // Only steps need marks, and only they watch for a debugger.
  shared_memory::SessionStart& start = recording.start;
  step_ = start.first_step;
  // A served library's path ends in a descriptor's number.
  if (resume_) start.game_path = text_of(asked.game).empty() ? game_.name() + ".so" : asked.game;

  opened_ = {start.started_unix_ms * 1000,
             static_cast<int64_t>(start.first_step.number() * 1'000'000 / start.steps_per_second)};
  if (resume_) opened_.age_us = resume_->age_us().value_or(opened_.age_us);
  Bytes first_readings;
  append_reading(first_readings, {.kind = ReadingKind::kAllowedImports,
                                  .answer = text_of(std::getenv("TICKREC_ALLOW_IMPORTS"))});
  note_start_folders(first_readings);
  SetUpReadings set_up(recording.uplink_command, start.started_unix_ms);
  set_up.append(first_readings);
  SetUpReadings* const kept_set_up = options.recording == TICKREC_RECORD ? &set_up : nullptr;
  game::Outgoing outgoing;
  if (const std::string world_file = text_of(options.world_file); !world_file.empty()) {
    memory_.emplace(restored_world(world_file, game_));
    resume(kept_set_up);
    if (replay() == nullptr) game_.require_no_file_in_use();
  } else {
    outgoing = create(start, kept_set_up);
  }
  take_messages(outgoing);
  prepare_buffers();
  start.world_bytes = memory_->bytes().size();
  if (options.recording == TICKREC_OFF) return;
  log_new_obstacle();
  recording.set_up = set_up.finish();

  if (options.on_hash != nullptr) {
    recording.on_hash = [options](Step step, std::optional<StateHash> hash) {
      const auto value = static_cast<uint64_t>(hash.value_or(StateHash{}));
      options.on_hash(options.context, step.number(), hash ? &value : nullptr);
    };
  }
  recording_ = std::make_unique<StepRecording>(std::move(recording), *memory_, outgoing.digest);
  if (link() != nullptr) session_ = link()->shared().session.hex();
  game_.io().log_to({[this](BytesView readings) { recording_->log_readings(readings); },
                     [this](size_t bytes) { recording_->take_back_readings(bytes); },
                     [this](size_t distance, size_t size) {
                       return recording_->recall_readings(distance, size);
                     }});
}

// The world may remember any of them, so a room that takes over from this one keeps out of all.
void LiveRoom::note_start_folders(Bytes& readings) {
  std::vector<std::string> folders;
  if (resume_) folders = resume_->start_folders();
  if (resume_ && !resume_->is_replay()) {
    if (folders.empty()) folders = {"/"};  // An older SDK does not say.
    const std::string launch = text_of(std::getenv(kLaunchFolderVariable));
    folders.push_back(game_.io().take_over_from(folders, launch, resume_->readings()));
  } else {
    std::error_code removed;
    if (const auto own = std::filesystem::current_path(removed); !removed) folders.push_back(own);
  }
  for (const std::string& folder : folders) {
    append_reading(readings, {.kind = ReadingKind::kStartFolder,
                              .number = game_.io().keeps_folders_apart() ? kKeptFoldersApart : 0,
                              .answer = folder});
  }
}

game::Outgoing LiveRoom::create(const shared_memory::SessionStart& start, SetUpReadings* readings) {
  if (readings != nullptr) game_.io().log_to(readings->sink());
  if (game_.takes_readings()) game_.io().begin_live(opened_);
  // Of the whole process, since the game may use jobs. Finding memory is no part of it.
  std::clock_t spent = -std::clock();
  const uint64_t world_bytes = game_.world_bytes(start.config);
  spent += std::clock();
  memory_.emplace(memory_for(game_, world_bytes));
  spent -= std::clock();
  const game::Outgoing outgoing = game_.create(memory_->bytes().size(), start.seed, start.config);
  spent += std::clock();
  game_.io().log_to(game::GameIo::Log());
  static_assert(CLOCKS_PER_SEC == std::micro::den);
  Bytes time;
  format::append_create_time(time, std::chrono::microseconds(spent));
  if (readings != nullptr) readings->append(time);
  if (follow_growth()) memory_->collapse();
  return outgoing;
}

// What an engine's load() reads is the set-up of a live room, and comes from a served one's mark.
void LiveRoom::resume(SetUpReadings* readings) {
  game::GameIo& io = game_.io();
  if (!game_.owns_its_memory() || !game_.takes_readings()) return game_.resume();
  if (replay() != nullptr) {
    io.note_served();
    io.begin_recorded({});
    io.take_offers(replay()->readings());
    return game_.resume();
  }
  if (readings != nullptr) io.log_to(readings->sink());
  io.begin_live(opened_);
  if (resume_) io.take_offers(resume_->readings());
  game_.resume();
  io.end_step();
  io.log_to(game::GameIo::Log());
}

// The time of day follows the steady clock, so that neither goes back.
ClockTimes LiveRoom::now() const {
  const int64_t since_us = (capture::Clock::now() - opened_at_) / std::chrono::microseconds(1);
  return {opened_.unix_us + since_us, opened_.age_us + since_us};
}

void LiveRoom::require_own() const {
  if (is_inherited())
    fail(Cause::kRefused, "a forked child cannot use its parent's room; open it after the fork");
}

void LiveRoom::prepare_buffers() {
  ingame::Exchange& exchange = ingame::exchange();
  use_the_start_of(exchange.actions);
  use_the_start_of(exchange.input);
  use_the_start_of(exchange.output);
  actions_.resize(kUsualBufferBytes);
  actions_.clear();
}

void LiveRoom::add(const Action& action) {
  limits::check_bytes("the action", action.data.size(), limits::kActionBytes);
  const size_t before = actions_.size();
  append_action(actions_, action);
  const size_t after = actions_.size();
  if (after > limits::kStepBytes) actions_.resize(before);
  limits::check_bytes("the step's input", after, limits::kStepBytes);
  visits_.note(action, step_);
}

void LiveRoom::step() {
  require_own();
  if (recording_ && !ended_) recording_->catch_up();
  if (ended_) fail(Cause::kRefused, "the room has ended, and cannot step; open a new one");
  const StepRecord* const recorded = replay() != nullptr ? &replay()->next_record() : nullptr;
  if (recorded != nullptr) actions_ = recorded->actions;
  const Step step = step_.load() + 1;
  if (recording_) recording_->before_step(step, actions_);
  step_ = step;
  is_in_step_ = true;
  game::Outgoing outgoing;
  try {
    if (recorded != nullptr) {
      game_.io().begin_recorded(recorded->readings);
    } else if (game_.takes_readings()) {
      game_.io().begin_live(now());
    }
    outgoing = game_.step(step, actions_);
  } catch (const Error& error) {
    ended_ = true;
    is_in_step_ = false;
    if (recording_) recording_->on_game_failed(error.what());
    throw;
  }
  is_in_step_ = false;
  actions_.clear();  // Whatever `on_hash` adds is for the next step.
  if (recording_) log_new_obstacle();
  if (follow_growth() && recording_) recording_->grow(memory_->pages());
  if (recording_) recording_->after_step(outgoing.digest);
  take_messages(outgoing);
}

void LiveRoom::log_new_obstacle() {
  if (obstacle() == nullptr || std::exchange(has_logged_obstacle_, true)) return;
  log::error("this room cannot be re-run", "step", step_.load(), "why", obstacle());
  game_.io().note_obstacle(obstacle());
}

bool LiveRoom::follow_growth() {
  if (!game_.grows() || game::Game::world_bytes_now() == memory_->bytes().size()) return false;
  memory_->grow(game::Game::world_bytes_now());
  return true;
}

void LiveRoom::take_messages(const game::Outgoing& outgoing) {
  messages_.clear();
  for (const game::Message& message : game::unpack_messages(outgoing.packed)) {
    messages_.push_back({message.client, message.data.data(), message.data.size()});
  }
}

bool LiveRoom::finish(capture::Duration patience) {
  ended_ = true;
  return recording() == nullptr || recording_->finish(patience);
}

shared_memory::RoomEnd* LiveRoom::link() const {
  return recording() != nullptr && recording_->is_kept() ? &recording_->link() : nullptr;
}

void LiveRoom::mark(const tickrec_press& press, std::string_view seen) {
  require_own();
  if (link() == nullptr) fail(Cause::kRefused, "this room is not recorded, so it cannot be marked");
  if (!seen.empty() && seen != session_) {
    fail(Cause::kRefused,
         "the step that you saw was another room's; to mark it, use: tickrec mark {} --step {}",
         printable(seen.substr(0, session_.size())), press.step);
  }
  const shared_memory::SessionStart& start = recording_->start();
  if (const StepRange run{start.first_step, step_}; !run.contains(Step(press.step))) {
    fail(Cause::kInvalid, "step {} cannot be marked: this room has run {}", press.step, run);
  }
  // A client that has yet to see any step names the first.
  if (seen.empty() && Step(press.step) > start.first_step &&
      !visits_.may_have_seen(press.client, Step(press.step), start.steps_per_second)) {
    fail(Cause::kRefused,
         "you joined this room after its step {0}, so the step that you saw was an earlier room's; "
         "find that with `tickrec sessions`, and use: tickrec mark SESSION --step {0}",
         press.step);
  }
  if (press.tag_count > limits::kTags) {
    fail(Cause::kInvalid, "the mark has {} tags; the limit is {}", press.tag_count, limits::kTags);
  }
  shared_memory::Press checked{.client = press.client,
                               .number = press.number,
                               .step = Step(press.step),
                               .lead_steps = press.lead_steps,
                               .note = limited("the note", press.note, limits::kNoteBytes),
                               .tester = limited("the tester's name", press.tester)};
  for (const char* tag : std::span(press.tags, press.tag_count)) {
    checked.tags.push_back(limited("a tag", tag));
  }
  // A tester with a name is known through a reconnection, after which a press may come again.
  checked.salt = salt_of(checked, checked.tester.empty() ? visits_.joins_of(press.client) : 0);
  checked.mark = derive_mark_id(link()->shared().session, checked.salt);
  checked.obstacle = text_of(obstacle());
  if (ended_) {
    fail(Cause::kRefused, "the room has ended; use: tickrec mark {} --step {}", session_,
         press.step);
  }
  link()->press(checked);
}

}  // namespace tickrec::room
