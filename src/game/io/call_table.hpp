// Rule 35: each call that a game can make of its loader is declared once, in call_table.cpp.
// docs/internals/game-io.md says how to add one.
#pragma once

#include "game/io/io_call.hpp"

namespace tickrec::game {

class IoSource;
class SimulatedIo;

struct CallRule {
  enum class Subject : uint8_t {
    kPath,   // A file or a folder by its path, which may lead through a link.
    kBytes,  // The next bytes of an open file.
    kOther,
  };
  // What a re-run of the recorded build does if the log lacks the answer.
  enum class IfUnlogged : uint8_t {
    kStop,
    kTryOtherTurns,  // It only looks, so an answer from the other side of a lock will do.
    kSucceed,        // A restored process sets up again what the live room had set up long ago.
    kMakeOnce,       // The same, but the second time it finds what it has made.
  };

  ingame::Request request{};
  // If a request has several rules, the first that applies counts. Null applies to any call.
  bool (*applies)(const IoCall&) = nullptr;
  Subject subject = Subject::kOther;
  // How it is recorded and replayed. It gives what the game gets.
  int64_t (*ask)(IoSource&, const IoCall&) = nullptr;
  IfUnlogged if_unlogged = IfUnlogged::kStop;
  // For a patch or another play, if the log lacks the answer. It gives one only if that follows
  // from the recording. With no answer, or if this is null, the play ends without a verdict.
  std::optional<int64_t> (*simulate)(SimulatedIo&, const IoCall&) = nullptr;
  // Once it has worked, whoever said so: notes what later answers depend on. It may be null.
  void (*note)(IoSource&, const IoCall&) = nullptr;
  // The same, for the disk of other plays, and also if it failed. It may be null.
  void (*model)(SimulatedIo&, const IoCall&, int64_t result) = nullptr;
};

// Null if the call is not declared. It is then refused.
const CallRule* rule_for(const IoCall& call);

}  // namespace tickrec::game
