#include "uplink/fake_room.hpp"

#include <algorithm>

namespace tickrec::uplink {
namespace {

using Phase = link::RoomState::Phase;

constexpr size_t kCheckpointsKept = 20;

}  // namespace

FakeRoom::FakeRoom(os::Random& random, link::SessionStart start)
    : random_(random), start_(std::move(start)) {
  log({.step = start_.first_step, .chain_before = first_chain(start_.seed, start_.config)},
      Fate::kLogged);
}

void FakeRoom::step(Fate fate) {
  StepRecord record{.step = newest() + 1, .chain_before = ledger_.back().chain};
  append_action(record.actions, {.client = 1, .data = random_.bytes(action_bytes)});
  log(std::move(record), fate);
}

void FakeRoom::log(StepRecord record, Fate fate) {
  const Step step = state_.step = record.step;
  record.chain = next_chain(record.chain_before, step, record.actions);
  if (fate != Fate::kUnfinished) record.messages = MessageDigest{random_()};
  if (fate == Fate::kLogged) record.hash = StateHash{random_()};
  ledger_.push_back(std::move(record));
  if (fate != Fate::kLost) unconfirmed_.insert(step);

  if (fate != Fate::kLogged) return;
  if (std::exchange(wants_checkpoint_, false) || step.number() % start_.checkpoint_steps == 0)
    checkpoints_.push_back(step);
  if (checkpoints_.size() > kCheckpointsKept) checkpoints_.pop_front();
}

MarkId FakeRoom::press(Step step, uint32_t lead_steps, std::string note) {
  presses_.push_back({.mark = random_.id<MarkId>(),
                      .client = 1,
                      .number = presses_.size(),
                      .step = step,
                      .lead_steps = lead_steps,
                      .note = std::move(note)});
  return presses_.back().mark;
}

void FakeRoom::set_phase(Phase phase, int signal) {
  state_.phase = phase;
  state_.signal = signal;
}

void FakeRoom::expect_new_uplink() {
  read_from_ = Step(0);
  presses_read_ = 0;
}

format::PackedBuild FakeRoom::build() {
  const Bytes manifest = "the build's manifest";
  return {.id = format::object_id(manifest), .objects = {manifest, "the build's code"}};
}

std::vector<StepRecord> FakeRoom::read_steps() {
  std::vector<StepRecord> records;
  for (auto step = unconfirmed_.lower_bound(read_from_); step != unconfirmed_.end(); ++step) {
    if (!record(*step).messages && state_.phase != Phase::kCrashed) break;
    records.push_back(record(*step));
    read_from_ = *step + 1;
  }
  return records;
}

std::optional<StepRecord> FakeRoom::unfinished_step() {
  if (ledger_.back().messages) return std::nullopt;
  return ledger_.back();
}

void FakeRoom::confirm(Step step) {
  unconfirmed_.erase(unconfirmed_.begin(), unconfirmed_.upper_bound(step));
}

std::vector<link::Press> FakeRoom::read_presses() {
  std::vector<link::Press> unread;
  for (; presses_read_ < presses_.size(); ++presses_read_) {
    const link::Press& press = presses_[presses_read_];
    if (!answers_.contains(press.mark)) unread.push_back(press);
  }
  return unread;
}

void FakeRoom::answer(const MarkId& mark, const link::Answer& answer) {
  const link::Answer& first = answers_.try_emplace(mark, answer).first->second;
  TICKREC_ASSERT(link::encode(first) == link::encode(answer));
}

std::vector<Step> FakeRoom::checkpoints() const {
  return {checkpoints_.begin(), checkpoints_.end()};
}

os::Task<format::Packed> FakeRoom::pack(format::Piece::Kind kind, Step step,
                                        std::optional<format::Piece> earlier, ReadObject /*read*/) {
  if (std::ranges::count(checkpoints_, step) == 0)
    fail(Cause::kUnavailable, "the checkpoint of step {} has left memory", step);
  std::vector<format::Object> objects;
  objects.emplace_back(fmt::format("manifest of {} at step {}", start_.session, step));
  objects.emplace_back(fmt::format("chunk of map {}", start_.map_name));
  objects.emplace_back(fmt::format("chunk of {}", start_.session));
  objects.emplace_back(fmt::format("{:{}}", objects[0].id().hex(), start_.world_bytes / 4));
  format::Packed packed = format::pack(kind, {step, step}, std::move(objects));
  std::erase_if(packed.objects, [&](const format::Object& object) {
    return earlier && std::ranges::count(earlier->objects(), object.id().bytes()) > 0;
  });
  co_return packed;
}

}  // namespace tickrec::uplink
