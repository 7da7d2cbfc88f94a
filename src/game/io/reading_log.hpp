#pragma once

#include <atomic>
#include <functional>
#include <optional>

#include "base/readings.hpp"
#include "game/runtime/instructions.hpp"

namespace tickrec::game {

// Packs a step's readings for whoever records them. Until it has a sink, they go nowhere.
class ReadingLog {
 public:
  struct Sink {
    std::function<void(BytesView)> append;  // Takes one or more packed readings.
    std::function<void(size_t)> take_back;  // Removes that many bytes of this step's last ones.
    // Gives `size` bytes of this step's, from `distance` before their end. Nothing if it lost them.
    std::function<std::optional<Bytes>(size_t distance, size_t size)> recall;
  };
  static Sink sink_to(Bytes& readings);

  // Held while a call is answered. It keeps a signal's handler from the log, waits for one that
  // another thread is in, and takes back what any has logged.
  class InUse {
   public:
    explicit InUse(ReadingLog& log);
    InUse(const InUse&) = delete;
    ~InUse();

   private:
    ReadingLog& log_;
  };

  ReadingLog();

  void send_to(Sink sink) { sink_ = std::move(sink); }
  // The server may have jumped out of the last step.
  void begin_step();
  // Gives its packed size.
  size_t append(const Reading& reading);
  void append_packed(BytesView readings);
  void take_back(size_t bytes);
  // Only its differences within a step have a meaning.
  uint64_t end() const { return end_; }
  // The `size` bytes that came last when end() was `end`. Nothing if they were not kept.
  std::optional<Bytes> recall(uint64_t end, size_t size) const;

  void get_unfinished_results_from(ingame::PackResults* pack);
  // What the step's instructions have given so far.
  BytesView unfinished_results() const;
  // Safe in a signal handler, on a thread that is playing the step.
  void append_unfinished_results();
  // The same for a short reading, as the step ends or dies. If it does go on, that is taken back.
  void append_last(const Reading& reading);

 private:
  void take_back_unfinished_results();

  Sink sink_;
  uint64_t end_ = 0;
  Bytes packed_;  // The reading that is being logged.
  ingame::PackResults* pack_results_ = nullptr;
  Bytes unfinished_results_;  // As they are at the log's end. Its room is reserved.
  std::atomic_flag is_in_use_;
};

}  // namespace tickrec::game
