#include "game/loader/library.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/mman.h>

#include <cstring>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/limits.hpp"
#include "base/text.hpp"
#include "game/loader/outside_scopes.hpp"
#include "game/loader/own_copy.hpp"
#include "game/runtime/lock_owners.hpp"

namespace tickrec::game {
namespace {

using namespace ingame;

constexpr uint64_t kStackAddress = kStackTopAddress - kStackBytes;
constexpr uint64_t kUsualStackBytes = 128 << 10;

void* at(uint64_t address) { return reinterpret_cast<void*>(address); }

// Names the file in any complaint about it.
auto about(const std::filesystem::path& path, const auto& read) {
  try {
    return read();
  } catch (const Error& error) {
    if (error.cause() != Cause::kInvalid) throw;
    fail(Cause::kInvalid, "{}: {}", printable(path.string()), error.what());
  }
}

elf::File read_library(const std::filesystem::path& path) {
  std::error_code missing;
  const uint64_t size = std::filesystem::file_size(path, missing);
  if (!missing) limits::check_bytes("the game's library", size, limits::kBuildBytes);
  // Most of a large one is never looked at. It is mapped only while the dynamic loader maps it too.
  const bool is_mapped = !missing && size >= SharedBytes::kLargeBytes;
  return about(path, [&] {
    if (!is_mapped) return elf::File(read_file(path));
    return elf::File(SharedBytes::map({open(path.c_str(), O_RDONLY | O_CLOEXEC), "open the game"}));
  });
}

bool is_loaded(const std::string& path) {
  void* const handle = path.empty() ? nullptr : dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
  if (handle != nullptr) dlclose(handle);
  return handle != nullptr;
}

// A game whose globals have gone with its world, but which a handle of the server's keeps loaded.
std::string& left_loaded() {
  static std::string& path = *new std::string;  // A room may close as the process exits.
  return path;
}

void require_known_lock_owners() {
  pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  pthread_rwlock_t lock = PTHREAD_RWLOCK_INITIALIZER;
  pthread_mutex_lock(&mutex);
  pthread_rwlock_wrlock(&lock);
  const bool are_known = owner_of(&mutex) == gettid() && owner_of(&lock) == gettid();
  pthread_rwlock_unlock(&lock);
  pthread_mutex_unlock(&mutex);
  if (!are_known) {
    fail(Cause::kSystem,
         "this machine's libc lays its locks out in a way that tickrec does not know; use a later "
         "tickrec, or the libc of Debian 12");
  }
}

void* open_library(const std::filesystem::path& path) {
  if (is_loaded(left_loaded())) {
    fail(Cause::kRefused,
         "the last room's game, {}, is still loaded; dlclose each handle of it before its room "
         "closes",
         printable(left_loaded()));
  }
  require_known_lock_owners();
  void* handle = dlopen(std::filesystem::absolute(path).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (handle == nullptr) fail(Cause::kInvalid, "could not load the game: {}", dlerror());
  return handle;
}

void close_library(void* handle) {
  link_map* loaded = nullptr;
  const std::string path = dlinfo(handle, RTLD_DI_LINKMAP, &loaded) == 0 ? loaded->l_name : "";
  dlclose(handle);
  left_loaded() = is_loaded(path) ? path : "";
  unmap_world();
}

// What earlier calls left on the stack differs between a live room and a restored one.
void wipe_stack() {
  std::memset(at(kStackTopAddress - kUsualStackBytes), 0, kUsualStackBytes);
  discard_pages(at(kStackAddress), kStackBytes - kUsualStackBytes);
}

// A live room has reserved the addresses, with its own advice to the kernel.
int64_t grow_world(uint64_t end, uint64_t bytes) {
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  if (mprotect(at(end), bytes, kAccess) == 0) return 0;
  if (mmap(at(end), bytes, kAccess, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1,
           0) == MAP_FAILED) {
    return -errno;
  }
  madvise(at(end), bytes, MADV_NOHUGEPAGE);
  return 0;
}

GameIo* the_io = nullptr;  // A process has one game.

// The game's errno passes through this, and its frames can pass no exception.
int64_t answer_request(Request request, const char* path, uint64_t number, void* data,
                       uint64_t size, const FileHandle* file) noexcept {
  const int games_errno = errno;
  const int64_t answer = request == Request::kGrow
                             ? grow_world(number, size)
                             : the_io->answer(request, path, number, data, size, file);
  errno = games_errno;
  return answer;
}

std::string occasion_of(Call call) {
  if (call == Call::kStep) return fmt::format("in step {}", exchange().step);
  if (call == Call::kReload) return "while reloading an asset";
  if (call == Call::kDraw) return "while drawing";
  if (call == Call::kHeapBytes || call == Call::kCreate) return "while creating its world";
  return "while loading";
}

// As the runtime words a failure that another machine need not have.
bool is_the_machines(std::string_view failure) {
  return failure.starts_with("the machine has no memory") ||
         failure == "something is mapped where its imports' stack goes";
}

}  // namespace

void Game::log_unfinished_results() { the_io->log_unfinished_results(); }

void Game::note_breakpoint() { the_io->note_breakpoint(); }

void Game::log_outlived_breakpoints() { the_io->log_outlived_breakpoints(); }

void unmap_world() { munmap(at(kWorldAddress), kWorldLimitAddress - kWorldAddress); }

bool discard_pages(void* address, size_t size) {
  return madvise(address, size, MADV_DONTNEED) == 0 ||
         (munlock(address, size) == 0 && madvise(address, size, MADV_DONTNEED) == 0);
}

FixedMapping::FixedMapping(uint64_t address, uint64_t size) : address_(at(address)), size_(size) {
  if (mmap(address_, size, PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0) != address_) {
    fail_errno(fmt::format("map the game's memory at {:#x} (a process can run one room at a time)",
                           address));
  }
  madvise(address_, size, MADV_NOHUGEPAGE);
}

FixedMapping::~FixedMapping() { munmap(address_, size_); }

Library::Library(const std::filesystem::path& path, Marks marks)
    : Library(path, read_library(path), marks) {}

Library::Library(const std::filesystem::path& path, const elf::File& file, Marks marks)
    : definition_(about(path, [&] { return Definition(file); })),
      stack_and_exchange_(kStackAddress, kStackBytes + sizeof(Exchange)),
      handle_(open_library(path), close_library),
      obstacles_(file, definition_,
                 static_cast<Leftovers*>(dlsym(handle_.get(), kLeftoversSymbol))) {
  // The dynamic loader moves a library, silently, if its address is taken.
  link_map* loaded = nullptr;
  if (dlinfo(handle_.get(), RTLD_DI_LINKMAP, &loaded) != 0 || loaded->l_addr != 0) {
    fail(Cause::kSystem, "could not load the game at {:#x}: something else is mapped near there",
         kLibraryAddress);
  }
  // A re-run's file has no name by which it could be written over.
  if (std::error_code gone; std::filesystem::hard_link_count(path, gone) != 0) {
    detach_from_file(handle_.get());
    if (MarkedCode::is_turned_off()) name_code_for_profilers(handle_.get(), file);
  }
  enter_ = reinterpret_cast<decltype(enter_)>(dlsym(handle_.get(), "tickrec_enter"));
  if (enter_ == nullptr) fail(Cause::kInvalid, "could not load the game: {}", dlerror());

  initial_globals_.assign(static_cast<char*>(at(kGlobalsAddress)),
                          definition_.initialised_globals_bytes);
  exchange().step = 0;
  the_io = &io_;
  if (const elf::Symbol* const pack = file.symbol_named(kPackResultsSymbol))
    io_.get_unfinished_results_from(reinterpret_cast<PackResults*>(pack->address));
  if (const elf::Symbol* const function = file.symbol_named(kFileInUseSymbol))
    file_in_use_ = reinterpret_cast<FileInUse*>(function->address);
  if (const elf::Symbol* const function = file.symbol_named(kRemovedFileSymbol))
    removed_file_ = reinterpret_cast<FileInUse*>(function->address);
  if (const elf::Symbol* const first = file.symbol_named(kThreadsSymbol))
    threads_ = reinterpret_cast<const ThreadRecord* const*>(first->address);
  if (definition_.owns_its_memory) io_.keep_held_files();
  if (definition_.grows) io_.note_new_feature();
  const bool swaps_thread_locals =
      definition_.keeps_thread_locals && may_carry_thread_locals_across_scopes(file);
  if (swaps_thread_locals) io_.note_new_feature();
  call(Call::kLoad, reinterpret_cast<uint64_t>(static_cast<AnswerRequest*>(answer_request)),
       reinterpret_cast<uint64_t>(&JobRunner::schedule), swaps_thread_locals ? 1 : 0);
  unmap_world();
  obstacles_.watch_imports(file, definition_);

  try {
    if (marks == Marks::kNone) fail(Cause::kRefused, "none were wanted");
    marked_code_.emplace(file);
    obstacles_.watch_processor_readings();
  } catch (const Error& error) {
    why_unmarked_ = error.what();
  }
}

Library::~Library() {
  // After a failure, the game's state may be too broken to destroy.
  if (definition_.owns_its_memory && exchange().failure[0] != '\0') return;
  exchange().call = Call::kUnload;
  enter_(kStackTopAddress);
}

void Library::reset_globals() const {
  std::ranges::copy(initial_globals_, static_cast<char*>(at(kGlobalsAddress)));
}

uint64_t Library::call(Call call, uint64_t first, uint64_t second, uint64_t third) {
  Exchange& shared = exchange();
  shared.call = call;
  shared.arguments[0] = first;
  shared.arguments[1] = second;
  shared.arguments[2] = third;
  shared.output_bytes = 0;
  shared.failure[0] = '\0';
  shared.throw_depth = 0;
  wipe_stack();
  jobs_.begin_call();
  enter_(kStackTopAddress);
  if (shared.failure[0] != '\0') io_.log_failed_steps_results();
  obstacles_.look();
  if (jobs_.has_run_jobs()) io_.note_new_feature();
  if (const auto what = io_.take_unrecorded())
    throw Unrecorded(fmt::format("{}, {}", *what, occasion_of(call)));
  if (call == Call::kCreate || call == Call::kStep) io_.end_step();
  if (shared.failure[0] != '\0') {
    fail(is_the_machines(shared.failure) ? Cause::kSystem : Cause::kRefused,
         "the game failed {}: {}", occasion_of(call), printable(shared.failure));
  }
  return shared.result;
}

}  // namespace tickrec::game
