#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/step_record.hpp"
#include "game/runtime/layout.hpp"
#include "tickrec/game.h"

namespace tickrec::game {

using ingame::kWorldAddress;
class Library;
class GameIo;

struct Message {
  uint32_t client = 0;  // Or TICKREC_EVERY_CLIENT.
  BytesView data;
};

// What a step sent. It borrows from the Game, until the next call to it.
struct Outgoing {
  BytesView packed;
  MessageDigest digest{};
};
std::vector<Message> unpack_messages(BytesView packed);

struct Shape {
  tickrec_shape_kind kind = TICKREC_SHAPE_VIEW;
  uint32_t rgba = 0;
  float x = 0, y = 0, a = 0, b = 0;
  BytesView text;

  bool operator==(const Shape&) const = default;
};
// The shapes' texts point into `packed`.
std::vector<Shape> unpack_shapes(BytesView packed);

// Whether a game's code marks what it writes in the table of cards.hpp. It makes no other
// difference.
enum class Marks { kNone, kIfPossible };

// A game's library, loaded at its fixed address. A process can have one at a time. Use it in this
// order, from one thread at a time:
//
//   1. Construct it, with nothing mapped at kWorldAddress.
//   2. Map the world over kWorldAddress with MAP_FIXED: world_bytes(config) of zeros for create(),
//      or a checkpoint's bytes for resume(). The caller owns that mapping.
//   3. step().
//
// Game code runs on a stack of its own, so signal handlers that may interrupt it need SA_ONSTACK.
// A full world, an uncaught exception and tickrec_fail() throw kRefused, after which the world is
// not that of any step.
class Game {
 public:
  // Throws kInvalid if the file was not built by tickrec_add_game().
  explicit Game(const std::filesystem::path& library, Marks marks = Marks::kNone);
  ~Game();  // Unmaps the world too.

  const std::string& name() const;
  uint32_t steps_per_second() const;
  // Nothing if it marks its writes.
  const std::optional<std::string>& why_unmarked() const;

  // Why it cannot be re-run, if that has shown so far. Otherwise null. Any thread.
  const char* obstacle() const;
  // An import that it has called, though no room can record that. Each is named once.
  std::optional<std::string> take_unrecorded_call();
  // The numbers of a server's threads that the last step left in the middle of their work.
  std::vector<uint32_t> interrupted_threads() const;
  // As if TICKREC_ALLOW_IMPORTS had named it.
  void allow_import(std::string_view name);
  // Lets its parallel loops use several of this machine's cores, which changes no result.
  void use_job_threads();
  // Where its clock and files come from. An older build has neither.
  GameIo& io();
  bool takes_readings() const;
  bool owns_its_memory() const;
  // As those of GameIo, for the process's game, which must be in a step.
  static void log_unfinished_results();
  static void note_breakpoint();
  static void log_outlived_breakpoints();

  // The size to start with, a multiple of ingame::kWorldGrainBytes. Call it before mapping the
  // world.
  uint64_t world_bytes(BytesView config);
  // If so, any call but draw() may map more zeros at the world's end.
  bool grows() const;
  static uint64_t world_bytes_now();

  Outgoing create(uint64_t world_bytes, uint64_t seed, BytesView config);
  // Call it each time that the world's bytes have been replaced by those of some step.
  void resume();
  // For a world that is to play on with this machine's files. Throws kRefused if it would spoil
  // one.
  void require_no_file_in_use() const;
  // `packed_actions` is as in StepRecord.
  Outgoing step(Step step, BytesView packed_actions);
  // Leaves the world as it is. The packed shapes last until the next call into the game, and are
  // empty if it does not draw.
  BytesView draw();

  // For types::HandOver, on a world whose heap another build made. adopt() gives the globals their
  // first values, with `constructor_bytes` of new heap for their constructors, and then adds
  // `spare_bytes` to the heap.
  void adopt(uint64_t constructor_bytes, uint64_t spare_bytes);
  uint64_t allocate(uint64_t bytes, uint64_t alignment);
  void release(uint64_t address);
  // Calls a tickrec_type's `construct`.
  void construct(uint64_t function, uint64_t first, uint64_t count);
  // Offers the game an asset that has changed. False if it did not take it, or has no such
  // callback.
  bool reload(std::string_view asset);

 private:
  std::unique_ptr<Library> library_;
};

}  // namespace tickrec::game
