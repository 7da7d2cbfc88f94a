#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "rerun/replay/replay.hpp"

namespace tickrec::rerun {

// Plays the steps after one checkpoint, on a thread and in a process of its own, and keeps what
// each did until it is asked for.
class Segment {
 public:
  struct Start {
    format::Manifest manifest;
    Objects objects;                 // All that it needs beside `known`.
    std::deque<StepRecord> records;  // From its step to the last of the segment.
    SharedBytes library;
    KnownWorld known;
    std::shared_ptr<const Bytes> first_answers;
    std::shared_ptr<const types::Program> program;  // If it has a watcher.
  };

  // It waits whenever it keeps over `most_bytes`.
  Segment(format::SessionInfo session, Start start, const ReplayOptions& options,
          uint64_t most_bytes);
  ~Segment();

  Step last() const { return last_; }
  // Makes its next step in `world`, which is at the one before, unless it has a watcher of its own.
  // Throws as Replay::advance() does.
  Answer take_step(WatchedWorld& world);

 private:
  struct PlayedStep {
    Answer answer;
    Bytes lines;

    uint64_t bytes() const { return sizeof *this + answer.ByteSizeLong() + lines.size(); }
  };

  void play(const format::SessionInfo& session, Start start, const ReplayOptions& options);
  bool keep(PlayedStep step);
  void set_player(Player* player);

  const Step last_;
  const uint64_t most_bytes_;
  const bool has_watcher_;
  std::mutex mutex_;  // For the rest.
  std::condition_variable changed_;
  std::deque<PlayedStep> played_;
  uint64_t bytes_ = 0;
  std::exception_ptr failure_;  // Of the step after those.
  Player* player_ = nullptr;
  bool is_abandoned_ = false;
  std::jthread thread_;
};

}  // namespace tickrec::rerun
