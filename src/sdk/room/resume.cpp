#include "sdk/room/resume.hpp"

#include <cstdlib>

#include "base/error.hpp"
#include "base/files.hpp"

namespace tickrec::room {
namespace {

constexpr uint8_t kVersion = 2;
constexpr uint64_t kFirstAge = 2;

}  // namespace

Bytes encode(const ResumePoint& point) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.fixed(kVersion);
  out.sized(point.game);
  out.sized(point.world_file);
  out.sized(point.session);
  out.varint(point.step.number());
  out.varint(point.seed);
  out.sized(point.config);
  out.sized(point.map_name);
  // An older reader takes any number but 0 for a take-over.
  out.varint(!point.take_over ? 0 : point.age_us ? kFirstAge + *point.age_us : 1);
  // It takes each of these for a step, and plays none.
  for (const std::string& folder : point.start_folders) {
    out.sized(folder);
    out.sized(&folder == &point.start_folders.back() ? BytesView(point.readings) : "");
    out.varint(0);
  }
  for (const StepRecord& record : point.replay) {
    out.sized(record.actions);
    out.sized(record.readings);
    out.varint(record.hash ? 1 : 0);
    if (record.hash) out.fixed(*record.hash);
  }
  return bytes;
}

ResumePoint decode_resume_point(BytesView bytes) {
  ByteReader in(bytes);
  if (const auto version = in.fixed<uint8_t>(); version != kVersion) {
    fail(Cause::kDamaged, "{} has format {}, and this server's SDK reads {}; rebuild the server",
         kResumeVariable, version, kVersion);
  }
  ResumePoint point{.game = Bytes(in.sized()),
                    .world_file = Bytes(in.sized()),
                    .session = Bytes(in.sized()),
                    .step = Step(in.varint()),
                    .seed = in.varint(),
                    .config = Bytes(in.sized()),
                    .map_name = Bytes(in.sized())};
  const uint64_t way = in.varint();
  point.take_over = way != 0;
  if (way >= kFirstAge) point.age_us = static_cast<int64_t>(way - kFirstAge);
  for (; point.take_over && !in.done(); in.varint()) {
    point.start_folders.emplace_back(in.sized());
    point.readings = in.sized();
  }
  for (Step step = point.step; !in.done();) {
    StepRecord& record = point.replay.emplace_back(StepRecord{++step, Bytes(in.sized())});
    record.readings = in.sized();
    if (in.varint() != 0) record.hash = in.fixed<StateHash>();
  }
  return point;
}

std::unique_ptr<Resume> Resume::from_environment(const tickrec_room_options& asked) {
  const char* const path = std::getenv(kResumeVariable);
  if (path == nullptr || *path == '\0') return nullptr;
  return std::make_unique<Resume>(decode_resume_point(read_file(path)), asked);
}

Resume::Resume(ResumePoint point, const tickrec_room_options& asked)
    : point_(std::move(point)), asked_(asked), options_(asked) {
  options_.game = point_.game.c_str();
  options_.seed = point_.seed;
  options_.config = point_.config.data();
  options_.config_size = point_.config.size();
  options_.map_name = point_.map_name.c_str();
  options_.world_file = point_.world_file.c_str();
  options_.parent_session = point_.session.c_str();
  options_.parent_step = point_.step.number();
  if (!is_replay()) return;
  options_.recording = TICKREC_HASH_ONLY;
  options_.on_hash = check_hash;
  options_.context = this;
}

const StepRecord& Resume::next_record() {
  if (diverged_at_) {
    fail(Cause::kRefused, "this build is not deterministic: step {} is unlike the live room's",
         *diverged_at_);
  }
  if (steps_left() == 0) {
    fail(Cause::kRefused, "the recording ends at step {}", point_.step + played_);
  }
  return point_.replay[played_++];
}

void Resume::check_hash(void* resume, uint64_t step, const uint64_t* hash) {
  auto& self = *static_cast<Resume*>(resume);
  const uint64_t played = Step(step) - self.point_.step;
  if (played > 0 && hash != nullptr && !self.diverged_at_) {
    const std::optional<StateHash>& live = self.point_.replay.at(played - 1).hash;
    if (live && *live != StateHash{*hash}) self.diverged_at_ = Step(step);
  }
  if (self.asked_.on_hash != nullptr) self.asked_.on_hash(self.asked_.context, step, hash);
}

}  // namespace tickrec::room
