#include "game/runtime/result_series.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tickrec::ingame {

void NumberWriter::put(uint64_t number) {
  for (; number >= 0x80; number >>= 7) begin_[size_++] = number | 0x80;
  begin_[size_++] = number;
}

uint64_t NumberReader::next() {
  uint64_t number = 0;
  for (unsigned shift = 0; !done() && shift < 64; shift += 7) {
    const uint64_t byte = std::exchange(rest_, rest_.subspan(1)).front();
    number |= (byte & 0x7f) << shift;
    if (byte < 0x80) break;
  }
  return number;
}

void ResultSeries::clear() {
  if (track_count_ == 0) return;
  index_.fill(0);
  run_count_ = track_count_ = read_tracks_ = begun_runs_ = open_count_ = 0;
  has_strayed_ = false;
}

uint16_t ResultSeries::track_of(const CallPath& path) {
  uint64_t hash = 0;
  for (const uint32_t name : path.names) hash = (hash + name) * 0x9e3779b97f4a7c15;
  for (hash >>= 32;; ++hash) {
    uint16_t& entry = index_[hash % index_.size()];
    if (entry == 0 && track_count_ == kMostPaths) return kMostPaths - 1;
    if (entry == 0) {
      tracks_[track_count_] = {path, kNone, 0, 0};
      entry = ++track_count_;
    }
    if (tracks_[entry - 1].path.shared_with(path) == CallPath::kMostPlaces) return entry - 1;
  }
}

uint64_t ResultSeries::add(const CallPath& path, uint64_t result) {
  const uint16_t track = track_of(path);
  tracks_[track].run = run_count_;
  runs_[run_count_++] = {result, 0, 1, track, kNone};
  return result;
}

void ResultSeries::add_rising(const CallPath& path, uint64_t result) {
  if (const uint16_t last = tracks_[track_of(path)].run; last != kNone) {
    Run& run = runs_[last];
    if (run.count == 1) run.stride = result - run.first;
    if (result == run.first + run.count * run.stride && run.count < UINT32_MAX) {
      ++run.count;
      return;
    }
  }
  add(path, result);
}

void ResultSeries::write(NumberWriter& out) const {
  out.put(track_count_);
  for (const Track& track : std::span(tracks_).first(track_count_)) {
    for (const uint32_t name : track.path.names) out.put(name);
  }
  out.put(run_count_);
  uint64_t last = 0;
  for (const Run& run : std::span(runs_).first(run_count_)) {
    out.put(run.track);
    out.put(run.first - std::exchange(last, run.first));
    out.put(run.count);
    if (run.count > 1) out.put(run.stride);
  }
}

void ResultSeries::read(NumberReader& in) {
  clear();
  for (uint64_t left = std::min(in.next(), kMostPaths); left > 0; --left) {
    CallPath path{};
    for (uint32_t& name : path.names) name = in.next();
    track_of(path);
  }
  read_tracks_ = track_count_;
  run_count_ = std::min(in.next(), track_count_ > 0 ? kMostRuns : 0);
  uint64_t last = 0;
  for (Run& run : std::span(runs_).first(run_count_)) {
    run.track = in.next() % track_count_;
    run.first = last += in.next();
    run.count = in.next();
    run.stride = run.count > 1 ? in.next() : 0;
  }
  for (size_t run = run_count_; run-- > 0;)
    runs_[run].next = std::exchange(tracks_[runs_[run].track].run, run);
}

uint64_t ResultSeries::upcoming(const Track& track) const {
  return runs_[track.run].first + track.given * runs_[track.run].stride;
}

uint64_t ResultSeries::give(Track& track) {
  const uint64_t result = upcoming(track);
  if (++track.given >= runs_[track.run].count) {
    track.run = runs_[track.run].next;
    track.given = 0;
  }
  return result;
}

// A profiler's state may choose between two ways of calling the same code. This takes nothing from
// the other path. Of equals, it is the one whose turn comes first.
void ResultSeries::follow_likest(Track& track) {
  size_t most_shared = 0;
  for (const Track& other : std::span(tracks_).first(read_tracks_)) {
    const size_t shared = other.path.shared_with(track.path);
    if (other.run == kNone || shared < most_shared) continue;
    if (std::exchange(most_shared, shared) == shared && track.run <= other.run) continue;
    track.run = other.run;
    track.given = other.given;
  }
}

std::optional<uint64_t> ResultSeries::next_for(const CallPath& path) {
  const size_t known = track_count_;
  Track& track = tracks_[track_of(path)];
  if (track_count_ > known && !is_full()) follow_likest(track);
  has_strayed_ |= track_count_ > known || track.run == kNone;
  if (track.run == kNone) return std::nullopt;
  return give(track);
}

// Only rising results share a run, so the least comes first.
std::optional<uint64_t> ResultSeries::next_in_order(const CallPath& path) {
  size_t least = 0;
  for (size_t open = 1; open < open_count_; ++open) {
    if (upcoming(tracks_[open_[open]]) < upcoming(tracks_[open_[least]])) least = open;
  }
  if (begun_runs_ < run_count_ && open_count_ < kMostPaths &&
      (open_count_ == 0 || runs_[begun_runs_].first < upcoming(tracks_[open_[least]]))) {
    open_[least = open_count_++] = runs_[begun_runs_++].track;
  }
  Track* const track = open_count_ > 0 ? &tracks_[open_[least]] : nullptr;
  if (track == nullptr || track->run == kNone) {
    track_of(path);  // So that there is something to clear.
    has_strayed_ = true;
    return std::nullopt;
  }
  has_strayed_ |= !track->path.is_like(path);
  const uint64_t result = give(*track);
  if (track->given == 0) open_[least] = open_[--open_count_];
  return result;
}

bool ResultSeries::has_strayed() const {
  return has_strayed_ || std::ranges::any_of(std::span(tracks_).first(read_tracks_),
                                             [](const Track& track) { return track.run != kNone; });
}

}  // namespace tickrec::ingame
