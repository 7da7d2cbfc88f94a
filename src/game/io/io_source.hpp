#pragma once

#include <functional>

#include "game/io/io_call.hpp"
#include "game/io/io_state.hpp"

namespace tickrec::game {

struct CallRule;

// Where a game's answers come from: LiveIo, RecordedIo or SimulatedIo. Each call is written once
// in these terms (call_table.hpp), so a re-run looks for an answer just where the room filed it.
class IoSource {
 public:
  enum class Asked : uint8_t {
    kLook,    // It holds only if the game has left that file as the live room did.
    kChange,  // Whether a change worked, which does not depend on what is in the file.
  };

  explicit IoSource(IoState& shared) : state(shared) {}
  IoSource(const IoSource&) = delete;
  virtual ~IoSource() = default;

  // What the game gets. If that is ingame::kUnrecorded, `state.unrecorded` says for what.
  virtual int64_t answer(const CallRule& rule, const IoCall& call);
  virtual void end_step() = 0;

  // ---- For the calls. An answer lasts until the step ends. ----
  // A live room calls `ask_machine` once in a step, and logs its MachineFiles::Result.
  const IoAnswer& ask(const IoQuestion& question, const auto& ask_machine,
                      Asked asked = Asked::kLook) {
    return find(question, std::cref(ask_machine), asked);
  }
  // The same, by what the step has so far done to the path.
  const IoAnswer& look_up(ReadingKind kind, const char* path, uint64_t number,
                          const auto& ask_machine) {
    return ask({kind, path, state.changes.version_of(path), number}, ask_machine);
  }
  // Null unless what the game asks is to be done to this machine.
  MachineFiles* machine() { return is_live() && !state.before_repeat ? &state.machine : nullptr; }
  virtual bool is_live() const = 0;
  // Whether the game's earlier steps have left the file as the live room's did.
  virtual bool is_as_in_room(const char* /*path*/) const { return true; }
  // Tells a re-run of this step something. Only a live room does.
  virtual void log(const Reading& /*reading*/) {}
  // The same, for what is logged only if it is unusual. It is then among `state.answers`.
  void keep(const Reading& reading);
  // From here on the log says that a tickrec which knows only its version 2 must not re-run it.
  void note_newer_feature();
  // Puts the room's first answers about the call's path among `state.answers`, for a restored
  // engine. False if that adds none.
  virtual bool recall_first_answers(const IoCall& /*call*/) { return false; }
  // The step has met a path that is a link. `targets` is the answer of its reading.
  virtual void note_link(BytesView /*path*/, BytesView /*targets*/) {}
  virtual void begin_results(ingame::ResultsStart& start) const = 0;

  // A live room reads ahead in a file, and cuts from the log what the game does not take.
  // The cursor is about to move to `offset`, at or after the start of this run.
  virtual void note_seek(const IoQuestion& /*run*/, uint64_t /*offset*/) {}
  // It is now in this run. If `is_last`, the file ends with that.
  virtual void note_cursor(const IoQuestion& /*run*/, bool /*is_last*/) {}
  // The game has taken the bytes before the cursor.
  virtual void note_taken(const IoCall& /*read*/, uint64_t /*count*/) {}
  virtual void settle_runs() { state.cursor = {}; }

  IoState& state;

 protected:
  using AskMachine = std::function<MachineFiles::Result()>;

  virtual const IoAnswer& find(const IoQuestion& question, const AskMachine& ask_machine,
                               Asked asked) = 0;
  void forget_step();
  // Whether its answer can depend on more of what the step has done than its version has.
  static bool may_change(const IoQuestion& question);
};

}  // namespace tickrec::game
