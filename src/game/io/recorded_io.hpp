#pragma once

#include <span>

#include "base/shared_bytes.hpp"
#include "game/io/breakpoints.hpp"
#include "game/io/game_io.hpp"
#include "game/io/io_source.hpp"

namespace tickrec::game {

// A re-run's input: the step's log is all there is, and nothing is done to this machine.
class RecordedIo : public IoSource {
 public:
  using IoSource::IoSource;

  // Throws kDamaged.
  void begin_step(Bytes readings, SharedBytes more_readings);
  int64_t answer(const CallRule& rule, const IoCall& call) override;
  void end_step() override;
  // These three are as GameIo's.
  void offer_first_answers(Asker asker, Bytes packed);
  std::map<Asker, Bytes> take_asked_again() { return std::exchange(asked_again_, {}); }
  const std::map<std::string, uint64_t>& other_settings() const { return other_settings_; }

  void log(const Reading& reading) override;
  bool is_live() const override { return false; }
  bool is_as_in_room(const char* path) const override;
  bool recall_first_answers(const IoCall& call) override;
  void begin_results(ingame::ResultsStart& start) const override;

 protected:
  // They last until the step ends.
  virtual void note_readings(std::span<const Reading> /*readings*/) {}
  virtual bool has_passed_breakpoint() const;  // As far as is known of the room.
  bool passes_breakpoints() const { return passed_breakpoints_.has_value(); }
  // What the game gets if the log lacks the answer. With nothing, the step ends.
  virtual std::optional<int64_t> answer_unlogged(const CallRule& rule, const IoCall& call);
  const IoAnswer& find(const IoQuestion& question, const AskMachine& ask_machine,
                       Asked asked) override;
  // `what` completes "the game ...".
  const IoAnswer& refuse(std::string what);

 private:
  int64_t answer_in_other_turns(const CallRule& rule, const IoCall& call);
  void note_asker();
  bool recall_constructors_answers();
  void compare_console();
  void compare_engines_settings(const FileChanges::Digests& own);
  std::vector<uint64_t> other_turns_of(const char* path) const;

  std::map<std::string, uint64_t> other_settings_;
  Bytes console_before_, console_after_;  // As this step would have logged them.
  std::set<std::string> made_unlogged_;
  Bytes recorded_;
  SharedBytes more_recorded_;
  std::map<Asker, Bytes> first_answers_, asked_again_;
  std::map<std::pair<Asker, BytesView>, std::vector<Reading>> first_by_path_;
  Asker asker_ = kStepAsker;
  std::vector<IoQuestion> lent_;  // First answers that are among the step's, while that one asks.
  // Their paths, each with whether it was for its runs, and the version that they were given.
  std::set<std::tuple<BytesView, bool, std::optional<uint64_t>>> recalled_;
  FileChanges::Digests live_changes_;
  std::optional<PassedBreakpoints> passed_breakpoints_;
};

}  // namespace tickrec::game
