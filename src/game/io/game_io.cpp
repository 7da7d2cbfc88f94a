#include "game/io/game_io.hpp"

#include <cerrno>

#include "game/io/call_table.hpp"
#include "game/io/live_io.hpp"
#include "game/io/served_files.hpp"
#include "game/io/server_calls.hpp"
#include "game/io/simulated_io.hpp"

namespace tickrec::game {

using ingame::Request;

constexpr BytesView kOfferSubject = "its offered answers";

void append_offer(Bytes& readings, Asker asker, BytesView packed) {
  append_reading(readings, {ReadingKind::kFact, kOfferSubject, kStateFact, asker, 0, packed});
}

struct GameIo::Sources {
  IoState state;
  LiveIo live{state};
  RecordedIo recorded{state};
  SimulatedIo simulated{state};
  RecordedIo* for_readings = &recorded;
  IoSource* current = &live;
  std::optional<ServedFiles> served;
};

GameIo::GameIo() : sources_(std::make_unique<Sources>()) {}
GameIo::~GameIo() = default;

void GameIo::log_to(Log log) { sources_->state.log.send_to(std::move(log)); }

void GameIo::log_to(Bytes& readings) { log_to(ReadingLog::sink_to(readings)); }

void GameIo::begin_live(ClockTimes now) {
  sources_->current = &sources_->live;
  sources_->live.begin_step(now);
}

void GameIo::begin_recorded(Bytes readings, SharedBytes more_readings) {
  sources_->current->settle_runs();
  sources_->current = sources_->for_readings;
  sources_->for_readings->begin_step(std::move(readings), std::move(more_readings));
}

std::string GameIo::take_over_from(const std::vector<std::string>& folders,
                                   const std::string& launch, BytesView readings) {
  MachineFiles& machine = sources_->state.machine;
  std::string own_folder = machine.former_folders().take_over_from(folders, launch);
  bool shares_stand_in = folders.size() > 1;
  for (const Reading& reading : unpack_readings(readings)) {
    if (reading.kind == ReadingKind::kStartFolder && reading.number == kKeptFoldersApart)
      shares_stand_in = false;
    machine.take_over_identity(reading);
    inherit_waiting_inputs(sources_->state, reading);
  }
  if (shares_stand_in) machine.former_folders().share_stand_in();
  return own_folder;
}

bool GameIo::keeps_folders_apart() const {
  return sources_->state.machine.former_folders().keeps_folders_apart();
}

void GameIo::simulate_for_patch() {
  sources_->for_readings = &sources_->simulated;
  sources_->simulated.simulate_for_patch();
}

void GameIo::serve_files(Bytes packed) { sources_->served.emplace(std::move(packed)); }

std::set<std::string> GameIo::take_used_files() {
  return sources_->served ? sources_->served->take_used() : std::set<std::string>();
}

void GameIo::simulate_other_play(Bytes usual_readings) {
  sources_->for_readings = &sources_->simulated;
  sources_->simulated.simulate_other_play(std::move(usual_readings));
}

void GameIo::offer_first_answers(Asker asker, Bytes packed) {
  sources_->for_readings->offer_first_answers(asker, std::move(packed));
}

void GameIo::take_offers(BytesView readings) {
  for (const Reading& offer : unpack_readings(readings)) {
    if (offer.kind != ReadingKind::kFact || offer.path != kOfferSubject) continue;
    if (sources_->current->is_live()) {
      note_new_feature();
      sources_->live.inherit_draws(Bytes(offer.answer));
    } else {
      offer_first_answers(offer.version, Bytes(offer.answer));
    }
  }
}

std::map<Asker, Bytes> GameIo::take_asked_again() {
  return sources_->for_readings->take_asked_again();
}

void GameIo::invent_other_results() { sources_->state.invents_other_results = true; }
void GameIo::stand_still_in(uint64_t step) { sources_->state.still_step = step; }
void GameIo::log_unfinished_results() { sources_->state.log.append_unfinished_results(); }
void GameIo::note_breakpoint() { sources_->live.note_breakpoint(); }

void GameIo::log_outlived_breakpoints() {
  if (sources_->current->is_live()) sources_->live.log_outlived_breakpoints();
}

std::map<std::string, uint64_t> GameIo::other_settings() const {
  return sources_->for_readings->other_settings();
}

bool GameIo::has_left_other_files() const { return sources_->state.changes.has_any_departed(); }

uint64_t GameIo::take_digest_of_decoded_inputs() {
  return std::exchange(sources_->state.own_inputs, 0);
}

InputUse GameIo::take_input_use() { return std::exchange(sources_->state.input_use, {}); }

void GameIo::get_unfinished_results_from(ingame::PackResults* pack) {
  sources_->state.log.get_unfinished_results_from(pack);
}

void GameIo::log_failed_steps_results() {
  const BytesView results = sources_->state.log.unfinished_results();
  if (results.empty()) return;
  answer(Request::kLogState, ingame::kResultsSubject, 0, const_cast<char*>(results.data()),
         results.size(), nullptr);
}

int64_t GameIo::answer(Request request, const char* path, uint64_t number, void* data,
                       uint64_t size, const ingame::FileHandle* file) {
  const IoCall call{request, path, number, data, size, file};
  const CallRule* const rule = rule_for(call);
  if (rule == nullptr) return -ENOSYS;  // Rule 35.
  TICKREC_ASSERT(rule->ask != nullptr);
  std::optional<ReadingLog::InUse> in_use;
  if (request != Request::kSleep) in_use.emplace(sources_->state.log);
  if (request != Request::kRepeat) note_new_feature();
  IoSource& source = *sources_->current;
  const int64_t result =
      sources_->served ? sources_->served->answer(source, *rule, call) : source.answer(*rule, call);
  if (result >= 0 && rule->note != nullptr) rule->note(source, call);
  return result;
}

std::optional<std::string> GameIo::take_unrecorded() {
  if (sources_->simulated.has_passed_unknown_breakpoint())
    return "runs a breakpoint instruction, which the live room may or may not have outlived";
  return std::exchange(sources_->state.unrecorded, std::nullopt);
}

void GameIo::end_step() {
  if (sources_->state.held_files) sources_->state.held_files->end_step();
  sources_->current->end_step();
}

void GameIo::note_served() { sources_->state.is_served = true; }
void GameIo::note_restored_world() { sources_->simulated.note_restored_world(); }

void GameIo::note_new_feature() {
  if (std::exchange(sources_->state.uses_new_feature, true)) return;
  sources_->current->log({.kind = ReadingKind::kNewFeature});
  if (sources_->state.held_files)
    sources_->current->log({ReadingKind::kFact, ingame::kFirstAnswersSubject, kStateFact});
}

void GameIo::keep_held_files() { sources_->state.held_files.emplace(); }

void GameIo::note_obstacle(const char* text) {
  sources_->state.obstacle = text;
  sources_->current->log({.kind = ReadingKind::kObstacle, .answer = text});
}

}  // namespace tickrec::game
