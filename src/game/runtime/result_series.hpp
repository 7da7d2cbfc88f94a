// The results of one kind that one lane took in a call, each with the path that asked for it. The
// stored form is in docs/formats/readings.md. Only clear(), read() and write() may call an import.
#pragma once

#include <optional>
#include <span>

#include "game/runtime/call_paths.hpp"

namespace tickrec::ingame {

// Varints, in memory that is not the world's.
class NumberWriter {
 public:
  static constexpr size_t kMostBytes = 10;

  explicit NumberWriter(uint8_t* begin) : begin_(begin) {}
  void put(uint64_t number);
  size_t size() const { return size_; }

 private:
  uint8_t* begin_;
  size_t size_ = 0;
};

class NumberReader {
 public:
  explicit NumberReader(std::span<const uint8_t> bytes) : rest_(bytes) {}
  bool done() const { return rest_.empty(); }
  uint64_t next();  // 0 past the end.

 private:
  std::span<const uint8_t> rest_;
};

// All zeros is an empty one. A call either adds results, or reads them and is given them.
class ResultSeries {
 public:
  static constexpr size_t kMostRuns = 16384;
  static constexpr size_t kMostPaths = 1024;  // Any more count as the last.
  static constexpr size_t kMostBytes =
      NumberWriter::kMostBytes * (2 + kMostPaths * CallPath::kMostPlaces + kMostRuns * 3);

  void clear();
  size_t runs() const { return run_count_; }
  bool is_full() const { return run_count_ == kMostRuns; }
  uint64_t first_of(size_t run) const { return runs_[run].first; }

  // Neither may be called once it is full. The second is for results that never fall, and takes no
  // more room while a path's go up evenly.
  uint64_t add(const CallPath& path, uint64_t result);
  void add_rising(const CallPath& path, uint64_t result);
  void write(NumberWriter& out) const;

  void read(NumberReader& in);
  // The next that this path took. If it took none, it follows the path that is most like it.
  std::optional<uint64_t> next_for(const CallPath& path);
  // The next that any path took.
  std::optional<uint64_t> next_in_order(const CallPath& path);
  // Whether that has given a path another's, or has given more or fewer than there are.
  bool has_strayed() const;
  // How often it has been called for this path.
  uint64_t count_look(const CallPath& path) { return ++tracks_[track_of(path)].looks; }

 private:
  static constexpr uint16_t kNone = UINT16_MAX;

  struct Run {  // Of one path's results.
    uint64_t first;
    uint64_t stride;
    uint32_t count;
    uint16_t track;
    uint16_t next;  // Of that track.
  };
  struct Track {
    CallPath path;
    uint16_t run;  // The last while adding, and otherwise the one to give from.
    uint32_t given;
    uint64_t looks;
  };

  uint16_t track_of(const CallPath& path);
  uint64_t upcoming(const Track& track) const;
  uint64_t give(Track& track);
  void follow_likest(Track& track);

  size_t run_count_;
  size_t track_count_;
  size_t read_tracks_;
  size_t begun_runs_;  // These three are for next_in_order().
  size_t open_count_;
  bool has_strayed_;
  std::array<uint16_t, 2 * kMostPaths> index_;  // By a path's hash, one more than its track.
  std::array<uint16_t, kMostPaths> open_;       // The tracks that are in the middle of a run.
  std::array<Track, kMostPaths> tracks_;
  std::array<Run, kMostRuns> runs_;
};

}  // namespace tickrec::ingame
