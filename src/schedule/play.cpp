#include "schedule/play.hpp"

namespace tickrec::schedule {

using namespace std::chrono_literals;
using protocol::Progress;

void Play::note_start() {
  started_ = loop_.now();
  changed_.notify();
}

void Play::note_steps(uint64_t steps) {
  steps_ = steps;
  if (opened_) return;
  opened_ = loop_.now();
  read_meter();
  opening_cpu_ = cpu_.value_or(0s);
  changed_.notify();
}

void Play::finish(protocol::PlayedSegment segment) {
  segments_.push_back(std::move(segment));
  changed_.notify();
}

void Play::tell(Bytes news) {
  const std::scoped_lock lock(telling_);
  news_ = std::move(news);
}

void Play::set_meter(std::function<Usage()> meter) {
  read_meter();
  meter_ = std::move(meter);
}

void Play::read_meter() {
  if (!meter_) return;
  const Usage usage = meter_();
  cpu_ = std::max(cpu_.value_or(0s), usage.cpu);
  denied_ = std::max(denied_, usage.denied);
}

bool Play::uses_core() {
  constexpr os::Duration kLeastTime = std::chrono::milliseconds(200);
  constexpr int kLeastPart = 10;
  const os::Duration time = loop_.now() - std::max(sampled_, started_.value_or(loop_.now()));
  if (!meter_ || time < kLeastTime) return uses_core_;
  read_meter();
  sampled_ = loop_.now();
  const os::Duration before = std::exchange(ready_for_, *cpu_ + denied_);
  return uses_core_ = ready_for_ - before >= time / kLeastPart;
}

Progress::State Play::state() const {
  if (!started_) return Progress::WAITING;
  return opened_ ? Progress::PLAYING : Progress::OPENING;
}

Progress Play::progress(size_t left_out) {
  const os::Time now = loop_.now();
  Progress progress;
  progress.set_state(state());
  progress.set_left_out(std::min(left_out, segments_.size()));
  progress.mutable_segments()->Assign(segments_.begin() + progress.left_out(), segments_.end());
  progress.set_steps(steps_);
  progress.set_waiting_ms((started_.value_or(now) - came_) / 1ms);
  progress.set_opening_ms((opened_.value_or(now) - started_.value_or(now)) / 1ms);
  progress.set_playing_ms((now - opened_.value_or(now)) / 1ms);
  read_meter();
  if (cpu_) progress.set_cpu_us(*cpu_ / 1us);
  progress.set_denied_us(denied_ / 1us);
  progress.set_opening_cpu_us(opened_ ? opening_cpu_ / 1us : progress.cpu_us());
  const std::scoped_lock lock(telling_);
  progress.set_news(news_);
  return progress;
}

}  // namespace tickrec::schedule
