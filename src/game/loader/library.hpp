#pragma once

#include <filesystem>
#include <memory>

#include "game/io/game_io.hpp"
#include "game/loader/definition.hpp"
#include "game/loader/game.hpp"
#include "game/loader/job_runner.hpp"
#include "game/loader/marked_code.hpp"
#include "game/loader/obstacles.hpp"
#include "game/runtime/exchange.hpp"
#include "game/runtime/thread_table.hpp"

namespace tickrec::game {

// However far it has grown.
void unmap_world();

// Gives private pages back, so that they are zeros or their file's again, even in a server that has
// locked its memory. Safe in a signal handler.
bool discard_pages(void* address, size_t size);

// Private zeros at an address that nothing else uses. They take no memory until they are written.
class FixedMapping {
 public:
  FixedMapping(uint64_t address, uint64_t size);
  FixedMapping(const FixedMapping&) = delete;
  FixedMapping& operator=(const FixedMapping&) = delete;
  ~FixedMapping();

 private:
  void* address_;
  uint64_t size_;
};

// A game's code in this process, with the stack on which it runs.
class Library {
 public:
  Library(const std::filesystem::path& path, Marks marks);
  ~Library();

  const Definition& definition() const { return definition_; }
  const std::optional<std::string>& why_unmarked() const { return why_unmarked_; }
  const char* obstacle() const { return obstacles_.first(); }
  std::optional<std::string> take_unrecorded_call() { return obstacles_.take_called_import(); }
  void allow_import(std::string_view name) { obstacles_.allow(name); }
  JobRunner& jobs() { return jobs_; }
  GameIo& io() { return io_; }
  // Gives the globals in the world the values that they had before any constructor ran.
  void reset_globals() const;
  // The call's step and input are in ingame::exchange() already. Throws kRefused if the game fails.
  uint64_t call(ingame::Call call, uint64_t first = 0, uint64_t second = 0, uint64_t third = 0);
  const char* file_in_use() const { return file_in_use_ != nullptr ? file_in_use_() : nullptr; }
  const char* removed_file() const { return removed_file_ != nullptr ? removed_file_() : nullptr; }
  const ingame::ThreadRecord* first_thread() const {
    return threads_ != nullptr ? *threads_ : nullptr;
  }

 private:
  Library(const std::filesystem::path& path, const elf::File& file, Marks marks);

  Definition definition_;
  GameIo io_;
  FixedMapping stack_and_exchange_;
  std::unique_ptr<void, void (*)(void*)> handle_;
  JobRunner jobs_;
  Obstacles obstacles_;
  std::optional<MarkedCode> marked_code_;
  std::optional<std::string> why_unmarked_;
  void (*enter_)(uint64_t stack_top) = nullptr;
  Bytes initial_globals_;
  ingame::FileInUse* file_in_use_ = nullptr;
  ingame::FileInUse* removed_file_ = nullptr;
  const ingame::ThreadRecord* const* threads_ = nullptr;
};

}  // namespace tickrec::game
