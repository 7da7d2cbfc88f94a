#include "simulation/fake_room.hpp"

#include <algorithm>

#include "base/mark_id.hpp"
#include "base/readings.hpp"
#include "format/create_time.hpp"
#include "os/signal.hpp"
#include "sdk/capture/capture_feed.hpp"

namespace tickrec::simulation {
namespace {

using namespace std::chrono_literals;

// Incompressible bytes that follow from `name` alone.
Bytes bytes_named(const std::string& name, size_t size) {
  return sim::SeededRandom(std::hash<ObjectId>()(format::object_id(name))).bytes(size);
}

}  // namespace

class FakeRoom::Feed : public shared_memory::RoomFeed {
 public:
  Feed(FakeRoom& room, os::Loop& loop) : room_(room), loop_(loop), unread_(room.unconfirmed_) {}

  const shared_memory::SessionStart& start() const override { return room_.start_; }
  BytesView set_up_readings() const override { return room_.set_up_readings_; }
  shared_memory::RoomState state() override { return {room_.phase_, room_.step(), room_.signal_}; }
  shared_memory::RoomStats stats() const override {
    return {.steps = room_.step().number(), .uplink_restarts = room_.uplink_restarts};
  }
  uint32_t step_cpu_us() const override { return room_.step_cpu_us; }

  std::vector<StepRecord> read_steps() override {
    std::vector<StepRecord> records;
    for (; unread_ <= room_.step(); ++unread_) {
      if (room_.keeps_unread_steps && records.size() == room_.start_.steps_per_second) break;
      if (!room_.record(unread_).messages &&
          room_.phase_ != shared_memory::RoomState::Phase::kCrashed)
        break;
      if (!room_.is_lost(unread_)) records.push_back(room_.record(unread_));
    }
    return records;
  }
  bool can_steps_wait() const override { return room_.keeps_unread_steps; }
  bool has_more_steps() const override { return can_steps_wait() && unread_ <= room_.step(); }
  std::optional<StepRecord> unfinished_step() override {
    if (room_.log_.back().messages) return std::nullopt;
    return room_.log_.back();
  }
  void confirm(Step step) override { room_.unconfirmed_ = std::max(room_.unconfirmed_, step + 1); }

  std::vector<shared_memory::Press> read_presses() override {
    std::vector<shared_memory::Press> fresh;
    for (const auto& [mark, press] : room_.unanswered_) {
      if (offered_.insert(mark).second) fresh.push_back(press);
    }
    return fresh;
  }
  void answer(const MarkId& mark, const shared_memory::Answer& answer) override {
    if (const auto press = room_.unanswered_.extract(mark)) room_.on_answer(press.mapped(), answer);
  }

  uint64_t world_bytes() const override { return room_.start_.world_bytes + room_.grown_bytes; }
  bool hears_answers() const override { return !room_.is_gone; }
  std::vector<Step> checkpoints() const override {
    std::vector<Step> steps;
    for (Step step = room_.step() - room_.remembered_steps(); step <= room_.step(); ++step) {
      const bool due = step.number() % room_.start_.checkpoint_steps == 0 &&
                       (room_.base_confirmed || step == Step());
      if ((due || room_.extra_checkpoints_.contains(step)) && room_.flawless({step, step}))
        steps.push_back(step);
    }
    return steps;
  }
  std::optional<uint64_t> changed_bytes(Step /*from*/, Step /*to*/) const override {
    if (room_.own_objects == 1) return std::nullopt;
    return room_.own_objects * room_.traits_.checkpoint_bytes;
  }
  void confirm_base(Step /*step*/) override { room_.base_confirmed = true; }
  void want_checkpoint() override { room_.extra_checkpoints_.insert(room_.step() + 1); }

  os::Task<format::Packed> pack(format::Piece::Kind kind, Step step,
                                std::optional<format::Piece> earlier, ObjectStore store) override {
    if (std::ranges::count(checkpoints(), step) == 0) fail(Cause::kUnavailable, "it is too old");
    while (is_base_put_off_) co_await base_wanted_.wait();
    ++room_.checkpoints_packed;
    format::Packed packed = format::pack(kind, {step, step}, room_.checkpoint(step));
    std::erase_if(packed.objects, [&](const format::Object& object) {
      return earlier && std::ranges::count(earlier->objects(), object.id().bytes()) > 0;
    });
    // As in a real room, only the manifest is sure to wait for the end.
    for (; packed.objects.size() > 1; packed.objects.pop_back()) store.keep(packed.objects.back());
    const os::Duration time = room_.packing_time.value_or(room_.scheduler_.random.up_to(50ms));
    co_await os::sleep(loop_, time);
    co_return packed;
  }
  void put_off_base(bool is_put_off) override {
    is_base_put_off_ = is_put_off;
    base_wanted_.notify();
  }
  void hurry_base() override { ++room_.bases_hurried; }
  void show_saving(uint8_t percent) override {
    if (room_.on_saving) room_.on_saving(percent);
  }

  std::string intake_address() const override { return ""; }
  void set_intake_address(std::string_view /*address*/) override {}
  bool has_given_tickets() const override { return !room_.clients_with_tickets.empty(); }
  std::optional<shared_memory::ClientKey> client_key(uint32_t client) const override {
    if (!room_.clients_with_tickets.contains(client)) return {};
    return shared_memory::ClientKey{};
  }

 private:
  FakeRoom& room_;
  os::Loop& loop_;
  Step unread_;
  std::set<MarkId> offered_;
  bool is_base_put_off_ = false;
  os::Signal base_wanted_{loop_};
};

FakeRoom::FakeRoom(sim::Scheduler& scheduler, const SessionId& session, const std::string& map,
                   Traits traits)
    : scheduler_(scheduler),
      traits_(traits),
      start_{.session = session,
             .seed = scheduler.random(),
             .room_name = "room-" + session.hex().substr(0, 4),
             .map_name = map,
             .steps_per_second = traits.steps_per_second,
             .checkpoint_steps = 2 * traits.steps_per_second,
             .world_bytes = 8 * traits.checkpoint_bytes,
             .started_unix_ms = scheduler.unix_ms()} {
  advance();
  if (traits.recipe == Recipe::kNone) return;
  const Bytes world = world_at(Step());
  start_.world_bytes = world.size();
  log_.front().hash = capture::hash_from_scratch(world);
  format::append_create_time(set_up_readings_, traits.time_to_create);
}

format::PackedBuild FakeRoom::build() {
  const Bytes manifest = bytes_named("manifest", 100);
  return {format::object_id(manifest), "", {manifest, bytes_named("library", 5'000)}};
}

std::shared_ptr<shared_memory::RoomFeed> FakeRoom::open_feed(os::Loop& loop) {
  base_confirmed = false;
  return std::make_shared<Feed>(*this, loop);
}

void FakeRoom::advance() {
  sim::SeededRandom& random = scheduler_.random;
  StepRecord next{.step = Step(log_.size()), .messages = MessageDigest{random()}};
  next.chain_before = log_.empty() ? first_chain(start_.seed, start_.config) : log_.back().chain;
  for (uint64_t count = log_.empty() ? 0 : random.below(4); count > 0; --count) {
    append_action(next.actions, {.kind = 1, .client = 1, .data = random.bytes(random.below(60))});
  }
  next.chain = next_chain(next.chain_before, next.step, next.actions);
  if (!unhashed_.contains(next.step)) next.hash = StateHash{random()};
  log_.push_back(std::move(next));
  if (traits_.steps_by_itself)
    next_step_ = scheduler_.after(1000ms / start_.steps_per_second, [this] { advance(); });
}

MarkId FakeRoom::press() {
  const MarkId mark = press(step(), 0);
  unanswered_[mark].step = step() - scheduler_.random.below(3);
  return mark;
}

MarkId FakeRoom::press(Step step, uint32_t lead_steps, const std::string& note, uint32_t client) {
  const Bytes salt = scheduler_.random.id<MarkId>().bytes();
  const MarkId mark = derive_mark_id(start_.session, salt);
  unanswered_[mark] = {.mark = mark,
                       .salt = salt,
                       .client = client,
                       .step = step,
                       .lead_steps = lead_steps,
                       .note = note};
  return mark;
}

void FakeRoom::meet_obstacle(const std::string& why) {
  advance();
  append_reading(log_.back().readings, {.kind = ReadingKind::kObstacle, .answer = why});
}

void FakeRoom::read_file(size_t bytes) {
  advance();
  const Bytes content = scheduler_.random.bytes(bytes);
  append_reading(log_.back().readings, {.kind = ReadingKind::kBytes, .answer = content});
}

void FakeRoom::get_stuck() {
  leave_next_step_unhashed();
  advance();
  log_.back().messages.reset();
}

void FakeRoom::end(shared_memory::RoomState::Phase phase, int signal) {
  phase_ = phase;
  signal_ = signal;
  next_step_ = {};
}

bool FakeRoom::flawless(StepRange steps) const {
  const auto any_in = [&](const std::set<Step>& flawed) {
    return flawed.lower_bound(steps.first) != flawed.upper_bound(steps.last);
  };
  return !any_in(lost_) && !any_in(unhashed_);
}

std::vector<Bytes> FakeRoom::parts_at(Step step) const {
  const uint64_t era = step.number() / (3 * remembered_steps());
  const std::string name = fmt::format("{} at {}", start_.session, step);
  std::vector<Bytes> parts{bytes_named(name, traits_.checkpoint_bytes),
                           bytes_named(fmt::format("{} in {}", start_.session, era), 4'000),
                           bytes_named(start_.map_name, 10'000)};
  for (size_t number = 1; number < own_objects; ++number)
    parts.push_back(bytes_named(fmt::format("{}, {}", name, number), traits_.checkpoint_bytes));
  return parts;
}

Bytes FakeRoom::world_at(Step step) const {
  Bytes world;
  for (const Bytes& part : parts_at(step)) {
    world.append(part);
    world.resize(format::chunk_count(world.size()) * format::kChunkBytes);
  }
  return world;
}

Bytes FakeRoom::world_made_again() const {
  Bytes world = world_at(Step());
  if (traits_.recipe == Recipe::kDiffers) ++world.front();
  return world;
}

std::vector<format::Object> FakeRoom::checkpoint(Step step) const {
  if (traits_.recipe == Recipe::kNone) {
    const std::vector<Bytes> parts = parts_at(step);
    return {parts.begin(), parts.end()};
  }
  if (const auto known = packed_.find(step); known != packed_.end()) return known->second;
  const Bytes world = world_at(step);
  format::CheckpointWriter writer(step, world.size());
  for (size_t index = 0; index < format::chunk_count(world.size()); ++index) {
    uint64_t hash = 0;
    for (size_t page = index * capture::kBlockPages; page < (index + 1) * capture::kBlockPages;
         ++page)
      hash += capture::hash_page(&world[page * capture::kPageBytes], page);
    writer.add(format::chunk_of(std::span(world), index), hash);
  }
  return packed_[step] = std::move(writer).finish(format::Piece::BASE).objects;
}

}  // namespace tickrec::simulation
