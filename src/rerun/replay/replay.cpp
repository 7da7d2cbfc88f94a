#include "rerun/replay/replay.hpp"

#include "base/text.hpp"
#include "rerun/replay/later_segments.hpp"
#include "rerun/trial/allowed_imports.hpp"
#include "rerun/trial/rehearsal.hpp"
#include "sdk/capture/page_hash.hpp"

namespace tickrec::rerun {
namespace {

constexpr uint64_t kStepsAhead = 256;

StepRange steps_to_open(Recording& recording, StepRange steps, const ReplayOptions& options) {
  if (!options.play_first_step) return steps;
  if (recording.plan(steps).checkpoint().steps().first() < steps.first.number()) return steps;
  return recording.runnable_end_of({steps.first - 1, steps.last});
}

}  // namespace

Replay::Replay(Recording& recording, StepRange steps, const ReplayOptions& options,
               const Bytes* patched)
    : session_(recording.session()),
      steps_(steps),
      options_(options),
      player_(std::make_unique<Player>(options.player)),
      patched_player_(patched != nullptr ? start_patched(*patched) : nullptr),
      opening_(open_steps(recording, steps_to_open(recording, steps, options),
                          options.watch ? format::DebugInfo::kWith : options.debug_info,
                          player_->file(), options.restoring)),
      step_(opening_.step),
      ordered_(step_),
      recording_(&recording) {
  start();
  if (record().hash && *record().hash != StateHash{answer_.hash()}) {
    fail(Cause::kDamaged, "the checkpoint of step {} does not have that step's hash", step_);
  }
  if (options.uses_spare_cores) later_ = LaterSegments::of(recording, *this, options);
  check_the_rest_in_time();
}

Replay::~Replay() = default;

Replay::Replay(const format::SessionInfo& session, Snapshot snapshot, Step last,
               const ReplayOptions& options, const Bytes* patched)
    : session_(session),
      steps_{snapshot.step, last},
      options_(options),
      player_(std::make_unique<Player>(options.player, snapshot.world.file)),
      patched_player_(patched != nullptr ? start_patched(*patched) : nullptr),
      opening_{snapshot.step, snapshot.world.file_hash, std::move(snapshot.library),
               std::move(snapshot.log_cursor)},
      overwrites_(std::move(snapshot.world.overwrites)),
      program_(std::move(snapshot.program)),
      step_(opening_.step),
      ordered_(step_),
      first_values_(std::move(snapshot.first_values)),
      written_constants_(std::move(snapshot.written_constants)) {
  opening_.room_met_obstacle = snapshot.room_met_obstacle;
  TICKREC_ASSERT(options.wait_at_first_step || overwrites_.empty());
  WatchedWorld& world = player_->world();
  world.leave_file(snapshot.world.file->view().size());
  start();
  // The game is given these pages only if it comes to play, by advance_like().
  for (const Order& pages : overwrites_) world.apply(pages);
  answer_.set_hash(static_cast<uint64_t>(snapshot.hash));
}

Replay::Replay(const format::SessionInfo& session, NewRoom room, Step last,
               const ReplayOptions& options, const Bytes* patched)
    : session_(session),
      seed_(room.seed),
      steps_{Step(0), last},
      options_(options),
      player_(std::make_unique<Player>(options.player)),
      patched_player_(patched != nullptr ? start_patched(*patched) : nullptr),
      opening_{Step(0), {}, std::move(room.library), std::move(room.log_cursor)},
      program_(std::move(room.program)) {
  opening_.room_met_obstacle = room.room_met_obstacle;
  player_->load(opening_.library);
  create(false);
}

void Replay::create(bool is_patched) {
  constexpr std::string_view kOccasion = "while creating its world";
  player_->send_readings(opening_.log_cursor.set_up_readings());
  player_->send(order_for(Order::MEASURE, step_));
  player_->file().clear(player_->receive(kOccasion).world_bytes());
  Order order = order_for(Order::CREATE, step_);
  if (is_patched) order.set_file_hash(0);  // Only the changes in its hash mean anything.
  player_->send(order);
  run_ahead();
  answer_ = player_->receive(kOccasion);
  was_played_ = true;
}

void Replay::start() {
  player_->load(opening_.library);
  Order resume = order_for(Order::RESUME, step_);
  resume.set_file_hash(static_cast<uint64_t>(opening_.hash));
  if (Pager* const pager = opening_.pager.get()) {
    TICKREC_ASSERT(!options_.watch);
    for (const size_t chunk : pager->absent()) resume.add_absent_chunks(chunk);
    player_->on_wanted_chunk([pager](size_t chunk) { return pager->supply(chunk); });
  }
  player_->send(resume);
  run_ahead();
  if (patched_player_ && takes_over()) {
    Order plan = order_for(Order::PLAN_HAND_OVER, steps_.first);
    if (options_.control) *plan.mutable_control() = *options_.control;
    patched_player_->send(plan);
    patched_player_->flush();
  }
  answer_ = player_->receive("while loading");
}

// Late, so that little is fetched again for the game, but while it still has steps to play.
void Replay::check_the_rest_in_time() {
  const uint64_t left = steps_.last - step_;
  if (!is_paged() || left > std::min(kStepsAhead, (steps_.last - opening_.step + 1) / 2)) return;
  order_steps();
  opening_.pager->check_the_rest();
}

Replay::Replay(Replay& original, Bytes library)
    : session_(original.session_),
      seed_(original.seed_),
      steps_(original.steps_),
      options_(original.options_),
      player_(std::move(original.patched_player_)),
      opening_{steps_.first, {}, std::move(library), original.opening_.log_cursor},
      step_(steps_.first),
      ordered_(step_) {
  TICKREC_ASSERT(player_ != nullptr);
  options_.verify = false;
}

std::unique_ptr<Player> Replay::start_patched(const Bytes& library) const {
  auto player = std::make_unique<Player>(
      options_.player, takes_over() ? player_->world().file() : nullptr, player_.get());
  player->load(library);
  player->flush();
  return player;
}

types::HandOver::Outcome Replay::take_over(Replay& original) {
  TICKREC_ASSERT(original.options_.watch && original.step_ == step_);
  if (const std::string& name = program().definition().name;
      name != original.program().definition().name) {
    fail(Cause::kInvalid, "the build is of the game '{}', and the recording is of '{}'",
         printable(name), printable(original.program().definition().name));
  }
  original.player_->world().leave_file(original.player_->file().view().size(),
                                       StateHash{original.answer_.hash()});
  player_->allow_only(imports_allowed_by(original, program().file()));
  if (!takes_over()) {
    create(true);
    return {};
  }

  constexpr std::string_view kOccasion = "while taking the world over";
  for (const Order& pages : original.overwrites_) player_->send(pages);
  original.written_constants_.look_at(original, options_.player);
  Order measure = order_for(Order::MEASURE_HAND_OVER, step_);
  for (const uint64_t address : original.written_constants_.addresses())
    measure.add_written_constants(address);
  player_->send(measure);
  const Answer measured = player_->receive(kOccasion);
  if (const auto& wanted = measured.wanted_first_values();
      !wanted.empty() && original.recording_ != nullptr && !options_.player.afresh)
    return {.new_state = {wanted.begin(), wanted.end()}};
  player_->world().leave_file(measured.world_bytes());
  Order hand_over = order_to_take_over(original, measured);
  if (options_.worlds_may_lag) {
    hand_over.mutable_live()->set_hash(original.answer_.hash());
    original.live_world_ = player_->live_world();
  }
  player_->send_readings(opening_.log_cursor.set_up_readings());  // For its constructors.
  player_->send(hand_over);
  run_ahead();
  answer_ = player_->receive(kOccasion);
  was_played_ = original.was_played_;
  answer_.set_messages(original.answer_.messages());
  answer_.set_digest(original.answer_.digest());
  types::HandOver::Outcome outcome{.needs_control = answer_.needs_control()};
  for (const Bytes& place : answer_.guesses()) outcome.guesses.insert(printable(place));
  for (const Bytes& key : answer_.made_up()) outcome.made_up.insert(printable(key));
  for (const Bytes& note : answer_.notes()) outcome.notes.push_back(printable(note));
  outcome.new_state.insert(answer_.new_state().begin(), answer_.new_state().end());
  for (const Bytes& doubt : answer_.doubts()) outcome.doubts.push_back(printable(doubt));
  return outcome;
}

Order Replay::order_to_take_over(Replay& original, const Answer& measured) const {
  const auto& wanted = measured.wanted_first_values();
  if (!wanted.empty() && original.recording_ != nullptr) {
    original.first_values_ =
        learn_first_values(original, *this, steps_to_rehearse(*original.recording_, steps_.last),
                           {wanted.begin(), wanted.end()}, options_.player);
  }
  Order order = order_for(Order::HAND_OVER, step_);
  order.set_made_up_number(options_.made_up_number);
  for (const std::string& asset : options_.also_reloaded) order.add_also_reloaded(asset);
  order.set_keeps_old_assets(options_.keeps_old_assets);
  for (const auto& [key, first] : original.first_values_) {
    FirstValue& sent = *order.add_first_values();
    sent.set_key(key);
    sent.set_value(first.bytes);
    sent.set_has_unused_zeros(first.has_unused_zeros);
    sent.set_unknown(first.unknown);
  }
  return order;
}

Snapshot Replay::snapshot(Step step) const {
  TICKREC_ASSERT(step == step_ || step + 1 == step_);
  const bool undoes = step < shown_.step;
  const Shown at = undoes ? shown_before_ : shown();
  Snapshot snapshot{at.step,
                    at.hash,
                    {},
                    opening_.library,
                    opening_.log_cursor,
                    program_,
                    first_values_,
                    written_constants_,
                    room_met_obstacle()};
  if (last_mimicked_ && last_mimicked_->first == at.step) {
    snapshot.world = last_mimicked_->second;
    return snapshot;
  }
  WatchedWorld& world = player_->world();
  if (undoes) world.undo_step();
  snapshot.world = world.save();
  if (undoes) world.undo_step();
  return snapshot;
}

Order Replay::order_for(Order::Kind kind, Step step) const {
  Order order;
  order.set_kind(kind);
  order.set_step(step.number());
  if (kind == Order::MEASURE || kind == Order::CREATE) {
    order.set_seed(seed_);
    order.set_config(session_.config());
  }
  if (step >= steps_.first && (kind != Order::STEP || step > unseen_until_)) {
    order.set_with_hash(options_.verify || options_.watch);
    order.set_with_world(options_.watch);
    order.set_with_shapes(options_.drawn && options_.drawn->contains(step));
  }
  return order;
}

void Replay::run_ahead() {
  if (ordered_ - step_ <= kStepsAhead / 2) order_steps();
}

void Replay::order_steps() {
  const Step last = options_.wait_at_first_step ? steps_.first
                    : later_                    ? later_->start()
                                                : steps_.last;
  while (ordered_ < std::min(last, step_ + kStepsAhead)) {
    Order order = order_for(Order::STEP, ++ordered_);
    const StepRecord& live = opening_.log_cursor.at(ordered_);
    order.set_actions(live.actions);
    order.set_readings(live.readings);
    if (options_.worlds_may_lag && live.hash && live.messages) {
      order.mutable_live()->set_hash(static_cast<uint64_t>(*live.hash));
      order.mutable_live()->set_digest(static_cast<uint64_t>(*live.messages));
      order.mutable_live()->set_steps_left(steps_.last - ordered_);
    }
    player_->send(order);
  }
  player_->flush();
}

void Replay::catch_up() {
  while (step_ < steps_.first) advance();
}

void Replay::advance() {
  TICKREC_ASSERT(!at_end());
  try {
    arrive(receive_next_step());
  } catch (const Unrecorded& unrecorded) {
    if (!options_.verify) throw;
    if (!next_record().messages) throw PastLiveRoomsDeath(unrecorded);
    throw Stopped({Stop::Kind::kDiverged, step_ + 1, unrecorded.what_it_does()});
  }
  if (options_.verify) verify();
  check_the_rest_in_time();
}

Answer Replay::receive_next_step() {
  if (later_ && step_ >= later_->start()) {
    if (step_ == later_->start()) player_->kill();  // It may have been ordered further at first.
    return later_->take_step(step_ + 1, player_->world());
  }
  if (ordered_ < step_) play_withheld_steps();
  run_ahead();
  if (!options_.watch && !options_.drawn) player_->nap();
  return player_->receive_step(step_ + 1);
}

// Their changes come with the next step's, and that step's hash vouches for them.
void Replay::play_withheld_steps() {
  const Step first = ordered_ + 1;
  unseen_until_ = step_;
  order_steps();
  for (Step step = first; step <= step_; ++step) player_->receive_step(step);
}

Replay::Shown Replay::shown() const {
  return shown_.step == step_ ? Shown{step_, StateHash{answer_.hash()}} : shown_;
}

void Replay::arrive(Answer answer) {
  shown_ = shown();
  answer_ = std::move(answer);
  was_played_ = true;
  opening_.log_cursor.forget_before(shown_.step);
  ++step_;
  if (!answer_.withholds_world()) shown_before_ = std::exchange(shown_, {step_});
}

bool Replay::advance_like(const Replay* patched) {
  if (!options_.wait_at_first_step) return false;
  if (patched != nullptr && patched->options_.watch && world_guesser(*patched)) {
    Answer answer;
    answer.set_messages(patched->answer_.messages());
    answer.set_hash(static_cast<uint64_t>(*next_record().hash));
    answer.set_withholds_world(patched->answer_.withholds_world());
    arrive(std::move(answer));
    ordered_ = shown_.step;
    return true;
  }
  stop_mimicking();
  return false;
}

// The patch wrote that file, so only its hash vouches for it. Without it, the game plays the steps.
void Replay::stop_lagging() {
  if (shown_.step == step_ || !live_world_) return;
  std::shared_ptr<WorldFile> file = std::move(live_world_);
  file->follow_size();
  const StateHash hash{answer_.hash()};
  if (capture::hash_from_scratch(file->view()) != hash) return;
  player_->world().rebase(std::move(file), hash);
  shown_ = {step_};
  ordered_ = step_;
}

void Replay::stop_watching() {
  options_.watch = options_.worlds_may_lag = false;
  player_->stop_watching();
}

// If much has changed, one file is far cheaper than pages in messages, and serves a control too.
void Replay::stop_mimicking() {
  world_guesser_.reset();
  stop_lagging();
  const SavedWorld& saved = last_mimicked_.emplace(shown_.step, player_->world().save()).second;
  if (player_->world().is_rebased() || saved.file != player_->world().file()) {
    player_->restart(*saved.file);
    Order resume = order_for(Order::RESUME, step_);
    resume.set_file_hash(static_cast<uint64_t>(saved.file_hash));
    player_->send(resume);
    player_->receive("while loading");
  }
  for (const Order& pages : saved.overwrites) player_->send(pages);
  go_on();
}

bool Replay::world_guesser(const Replay& patched) {
  const StepRecord& live = next_record();
  if (!live.hash || live.messages != MessageDigest{patched.answer_.digest()}) return false;
  WatchedWorld& ours = player_->world();
  ours.begin_step();
  if (patched.answer_.withholds_world()) return options_.worlds_may_lag;
  if (patched.answer_.starts_from_live_world()) return false;  // Its edits are not this step's.
  if (!world_guesser_) {
    world_guesser_.emplace(
        [&ours](uint64_t offset, uint64_t size) { return ours.edit(offset, size); }, shown().hash,
        world(), patched.world());
  }
  ours.grow(patched.answer_.grown_bytes());
  if (world_guesser_->repeat(patched.player_->world().edits()) == *live.hash) return true;
  ours.undo_step();
  return false;
}

void Replay::verify() {
  const StepRecord& live = record();
  const auto diverge = [&](std::string_view what) {
    throw Stopped({Stop::Kind::kDiverged, step_,
                   fmt::format("{} in step {} than it did in the live room", what, step_)});
  };
  if (step_ >= steps_.first && live.hash && *live.hash != StateHash{answer_.hash()}) {
    diverge("reached another state");
  }
  if (live.messages && *live.messages != MessageDigest{answer_.digest()}) {
    diverge("sent other messages");
  }
}

types::WorldView Replay::world() const {
  TICKREC_ASSERT(options_.watch);
  return types::WorldView::following(program(), player_->world().followed_view());
}

Sight Replay::sight() {
  return {world(), record(),
          was_played_ ? std::optional<BytesView>(answer_.messages()) : std::nullopt};
}

const types::Program& Replay::program() const {
  if (!program_) program_ = std::make_shared<types::Program>(opening_.library);
  return *program_;
}

StateHash Replay::hash_from_scratch() {
  TICKREC_ASSERT(at_end());
  player_->send(order_for(Order::HASH_FROM_SCRATCH, step_));
  return StateHash{player_->receive("while hashing").hash()};
}

}  // namespace tickrec::rerun
