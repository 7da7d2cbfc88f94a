#pragma once

#include <atomic>
#include <deque>

#include "game/io/breakpoints.hpp"
#include "game/io/io_source.hpp"

namespace tickrec::game {

// A live room's input: the machine answers, and each answer is logged before the game has it.
class LiveIo final : public IoSource {
 public:
  using IoSource::IoSource;

  void begin_step(ClockTimes now);
  void end_step() override;
  // These two are safe in a signal handler.
  void note_breakpoint() { has_met_breakpoint_ = true; }
  void log_outlived_breakpoints();
  // For an engine that is taken over: what its statics drew in the recorded room.
  void inherit_draws(Bytes packed);

  bool recall_first_answers(const IoCall& call) override;
  bool is_live() const override { return true; }
  void log(const Reading& reading) override;
  void begin_results(ingame::ResultsStart& start) const override;
  void note_seek(const IoQuestion& run, uint64_t offset) override;
  void note_cursor(const IoQuestion& run, bool is_last) override;
  void note_taken(const IoCall& read, uint64_t count) override;
  // Leaves only what the game has taken of them, in the log and among the answers.
  void settle_runs() override;

 private:
  // Of a file, as it was logged before the game had any of it.
  struct UnsettledRun {
    IoQuestion question;
    size_t logged_bytes = 0;  // With its question.
    uint64_t end_in_log = 0;
    uint64_t taken_bytes = 0;
    bool is_last = false;  // The file ends with it.
  };

  const IoAnswer& find(const IoQuestion& question, const AskMachine& ask_machine,
                       Asked asked) override;
  const IoAnswer& find_again(const IoQuestion& question, IoAnswer& first,
                             const AskMachine& ask_machine);
  const IoAnswer& keep_changed(const IoQuestion& question, uint64_t history, int error,
                               BytesView bytes);
  void log_if_read_back(const IoQuestion& question);
  void log_held_files();
  UnsettledRun* unsettled_run(const IoQuestion& question);

  BreakpointWatch breakpoint_watch_;
  std::atomic<bool> has_met_breakpoint_ = false;
  Bytes inherited_draws_;
  std::map<uint64_t, Reading> draws_by_name_;
  Bytes clock_;                              // Packed.
  std::deque<UnsettledRun> unsettled_runs_;  // They are the log's last readings, in order.
  UnsettledRun* cursors_run_ = nullptr;
  std::set<std::string> read_back_paths_;
};

}  // namespace tickrec::game
