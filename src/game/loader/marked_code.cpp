#include "game/loader/marked_code.hpp"

#include <sched.h>
#include <sys/mman.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <optional>
#include <span>

#include "base/error.hpp"
#include "game/loader/code_map.hpp"
#include "game/loader/debugger.hpp"
#include "game/loader/import_marks.hpp"
#include "game/loader/job_alarm.hpp"
#include "game/loader/job_scheduler.hpp"
#include "game/loader/library.hpp"
#include "game/loader/marks_header.hpp"
#include "game/runtime/cards.hpp"

namespace tickrec::game {
namespace {

enum class State { kAbsent, kMarking, kSuspended };

std::atomic<State> state = State::kAbsent;
MarksHeader installed;  // Its sizes are zero if nothing has been.
CodeMap code_map;
// A grafted build has several, and its header's range has constants between them.
auto& code_segments = *new std::vector<std::span<char>>;  // A room may close as the process exits.
std::atomic<bool> is_removal_due = false;  // It was asked for while other threads were in the code.
std::atomic<void (*)()> removal_callback;
// Of suspensions with job threads in the code.
std::atomic<uint64_t> swaps_begun = 0;
std::atomic<uint64_t> swaps_done = 0;
thread_local std::atomic<uint64_t> swaps_followed = 0;

char* at(uint64_t address) { return reinterpret_cast<char*>(address); }

// Where the detours wait while the original code runs.
uint64_t aside_address(const MarksHeader& header) {
  return ingame::round_up(header.copy_address + header.copy_bytes, ingame::kPageBytes);
}

void require(bool condition, const char* otherwise) {
  if (!condition) fail(Cause::kRefused, "{}", otherwise);
}

// A library can be changed after it was linked, as a control's is.
bool fits(const MarksHeader& header, const elf::File& library, size_t rest_bytes) {
  const uint64_t copy_end = aside_address(header) + header.code_bytes;
  const auto is_in_the_way = [&](const elf::Segment& segment) {
    return segment.address < copy_end &&
           header.copy_address < segment.address + segment.memory_bytes;
  };
  uint64_t begin = UINT64_MAX, end = 0, size = 0, digest = 0;
  for (const elf::Segment& code : library.segments()) {
    if (!code.is_code) continue;
    begin = std::min(begin, code.address);
    end = code.address + code.data.size();
    size += code.data.size();
    digest = XXH3_64bits_withSeed(code.data.data(), code.data.size(), digest);
  }
  return begin == header.code_address && end - begin == header.code_bytes && size <= rest_bytes &&
         header.copy_bytes <= rest_bytes - size && header.copy_address > header.code_address &&
         copy_end <= ingame::kRuntimeAddress && digest == header.code_digest &&
         std::ranges::none_of(library.segments(), is_in_the_way);
}

// Any thread of the server may be in such a function at any time, and the code could not then be
// swapped. A variable with a pointer in it may be a table of functions.
bool exports_functions(const elf::File& library) {
  constexpr std::string_view kPrefix = "exported_";  // As in cmake/game_exports.ld.
  const std::vector<uint64_t> pointers = library.relocated_words();
  return std::ranges::any_of(library.symbols(), [&](const elf::Symbol& symbol) {
    if (!symbol.name.starts_with(kPrefix)) return false;
    return symbol.kind == elf::Symbol::Kind::kFunction ||
           std::ranges::any_of(pointers,
                               [&](uint64_t word) { return word - symbol.address < symbol.size; });
  });
}

// The dynamic loader has reserved the addresses between the library's segments.
bool map_copy(const MarksHeader& header, BytesView copy) {
  char* const place = at(header.copy_address);
  if (mmap(place, copy.size(), PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_POPULATE, -1, 0) != place) {
    return false;
  }
  std::ranges::copy(copy, place);
  return mprotect(place, copy.size(), PROT_READ | PROT_EXEC) == 0;
}

// The code stays executable throughout, so a system that forbids this refuses before any change.
bool overwrite_code(ByteReader detours) {
  for (const std::span<char> code : code_segments) {
    if (mprotect(code.data(), code.size(), PROT_READ | PROT_WRITE | PROT_EXEC) != 0) return false;
  }
  for (const std::span<char> code : code_segments) {
    std::ranges::copy(detours.raw(code.size()), code.data());
    mprotect(code.data(), code.size(), PROT_READ | PROT_EXEC);
  }
  return true;
}

// The offset in the copy that is at `address`, or to which a detour there jumps. The detours are
// now `moved_by` from their place.
std::optional<uint64_t> copy_offset(uint64_t address, uint64_t moved_by = 0) {
  if (address - installed.code_address < installed.code_bytes &&
      *at(address + moved_by) == '\xe9') {
    int32_t distance = 0;
    std::memcpy(&distance, at(address + moved_by + 1), sizeof distance);
    address += 1 + sizeof distance + distance;
  }
  const uint64_t offset = address - installed.copy_address;
  return offset < installed.copy_bytes ? std::optional(offset) : std::nullopt;
}

// Where the original code can take over from `address`. Nowhere in the middle of a mark.
std::optional<greg_t> place_in_original(greg_t address, uint64_t detours_moved_by = 0) {
  const std::optional<uint64_t> offset = copy_offset(address, detours_moved_by);
  if (!offset) return address;
  const MappedInstruction instruction = code_map.find(*offset);
  const uint64_t done_bytes = *offset - instruction.copy_offset;
  if (done_bytes != 0 && done_bytes != instruction.mark_bytes) return std::nullopt;
  return static_cast<greg_t>(installed.code_address + instruction.original_offset);
}

// That handler may have stopped the game anywhere.
bool is_in_another_handler(const ucontext_t& interrupted) {
  const auto handlers_stack = reinterpret_cast<uint64_t>(interrupted.uc_stack.ss_sp);
  return interrupted.uc_mcontext.gregs[REG_RSP] - handlers_stack < interrupted.uc_stack.ss_size;
}

// It waits only for another thread's swap. Moving the pages interrupts any that is running, and one
// with a signal pending then runs its handler before any more of the game. Returns whether this
// thread found the detours in place.
bool swap_under_job_threads(void (*swap)()) {
  for (uint64_t done = swaps_done; !swaps_begun.compare_exchange_strong(done, done + 1);
       done = swaps_done)
    sched_yield();
  const bool had_detours = state == State::kMarking;
  if (had_detours) {
    interrupt_job_threads();
    swap();
  }
  ++swaps_done;
  return had_detours;
}

// Whether there has been a swap that this thread had not heard of.
bool await_swap() {
  const uint64_t swap = swaps_begun;
  while (swaps_done < swap) sched_yield();
  return swaps_followed.exchange(swap) != swap;
}

// The detours are only set aside, since the other threads may be in them.
void suspend_for_debugger(ucontext_t* interrupted) {
  sigset_t signal, before;
  sigemptyset(&signal);
  sigaddset(&signal, kJobSignal);
  pthread_sigmask(SIG_BLOCK, &signal, &before);  // Its handler would wait for this swap.
  swap_under_job_threads(
      [] { with_breakpoints_lifted([](void*) { MarkedCode::suspend(); }, nullptr); });
  if (interrupted != nullptr) MarkedCode::follow_suspension(*interrupted);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
}

// It moves pages and copies none. With MREMAP_DONTUNMAP (Linux 5.13), the library's file shows
// again where they were.
bool move_detours(uint64_t from, uint64_t to, int flags) {
  return std::ranges::all_of(code_segments, [&](std::span<char> code) {
    const ptrdiff_t offset = code.data() - at(installed.code_address);
    return mremap(at(from) + offset, code.size(), code.size(),
                  MREMAP_MAYMOVE | MREMAP_FIXED | flags, at(to) + offset) == at(to) + offset;
  });
}

// The pages are a private mapping of the library's file, so dropping them undoes their changes.
bool drop_detours() {
  is_removal_due = false;
  if (state.exchange(State::kAbsent) == State::kAbsent) return false;
  cards::mark_unseen_for_good();
  if (const auto callback = removal_callback.load()) callback();
  return std::ranges::all_of(
      code_segments, [](std::span<char> code) { return discard_pages(code.data(), code.size()); });
}

}  // namespace

MarkedCode::MarkedCode(const elf::File& library) {
  require(!MarkedCode::is_turned_off(), "TICKREC_WRITE_MARKS is off");
  const elf::Section* section = library.section(kMarksSection);
  require(section != nullptr && section->data.size() >= sizeof(MarksHeader), "the build has none");
  ByteReader in(section->data);
  const auto header = in.fixed<MarksHeader>();
  require(header.magic == MarksHeader::kMagic, "the build's are of another version of tickrec");
  require(fits(header, library, in.rest().size()), "the build was changed after it was linked");
  require(library.symbol_named("tickrec_imports") != nullptr, "the build has no gates");
  require(!exports_functions(library), "the build exports a function, which any thread may call");
  require(__builtin_cpu_supports("bmi2") != 0, "the processor lacks BMI2");
  require(!has_debugger(), "a debugger is attached");
  require(cards::map_table(), "something is mapped where their table goes");
  const ByteReader detours = in;
  code_segments.clear();
  for (const elf::Segment& code : library.segments()) {
    if (code.is_code) code_segments.emplace_back(at(code.address), in.raw(code.data.size()).size());
  }
  const BytesView copy = in.raw(header.copy_bytes);
  code_map = CodeMap(in.rest());
  require(map_copy(header, copy) && overwrite_code(detours),
          "the system does not let a process change its code");

  installed = header;
  state = State::kMarking;
  mark_imports(library);
}

MarkedCode::~MarkedCode() {
  remove();
  installed = {};
  cards::card_bits = cards::kCardBits;
  cards::byte_at(cards::kUnseenForGoodAddress) = 0;
}

uint64_t MarkedCode::original_address(uint64_t address) {
  const std::optional<uint64_t> offset = copy_offset(address);
  return offset ? installed.code_address + code_map.find(*offset).original_offset : address;
}

unsigned MarkedCode::added_percent(uint64_t address) {
  const std::optional<uint64_t> offset = copy_offset(address);
  return offset ? code_map.find(*offset).added_percent : 0;
}

bool MarkedCode::suspend(ucontext_t& interrupted) {
  if (state != State::kMarking) return true;
  const bool has_jobs = job_threads_are_busy();
  // A job may then be in a call that a signal would cut short.
  if ((has_jobs && is_removal_due) || is_in_another_handler(interrupted)) return false;
  greg_t& next = interrupted.uc_mcontext.gregs[REG_RIP];
  const std::optional<greg_t> original = place_in_original(next);
  if (!original) return false;
  if (has_jobs) {
    // If a job thread has made the swap, for a debugger, its signal moves this one.
    if (!swap_under_job_threads([] { suspend(); })) return true;
    await_swap();
  }
  // If neither works it goes on in the copy, and trying again would not help.
  if ((has_jobs ? state == State::kSuspended : suspend()) || remove()) next = *original;
  return true;
}

bool MarkedCode::follow_suspension(ucontext_t& interrupted) {
  // Then it was stopped with the detours still in place, and may be in one.
  const bool is_from_before = await_swap();
  if (state != State::kSuspended) return true;
  greg_t& next = interrupted.uc_mcontext.gregs[REG_RIP];
  if (!is_from_before && next - installed.copy_address >= installed.copy_bytes) return true;
  const std::optional<greg_t> original =
      place_in_original(next, aside_address(installed) - installed.code_address);
  if (original) next = *original;
  return original.has_value();
}

void MarkedCode::follow_suspension() { await_swap(); }

std::span<char> MarkedCode::copy() { return {at(installed.copy_address), installed.copy_bytes}; }

void MarkedCode::note_restored_world() {
  Bytes sign = "\x67\xc6\x04\x25";  // addr32 movb $1, kUnseenForGoodAddress
  ByteWriter(sign).fixed<uint32_t>(cards::kUnseenForGoodAddress);
  sign += '\1';
  if (!copy().empty() && memmem(copy().data(), copy().size(), sign.data(), sign.size()) != nullptr)
    cards::mark_unseen_for_good();
}

bool MarkedCode::is_turned_off() {
  const char* const setting = std::getenv("TICKREC_WRITE_MARKS");
  return setting != nullptr && std::string_view(setting) == "off";
}

bool MarkedCode::has_detours() { return state == State::kMarking; }

bool MarkedCode::suspend() {
  if (state != State::kMarking) return true;
  if (!move_detours(installed.code_address, aside_address(installed), MREMAP_DONTUNMAP))
    return false;
  state = State::kSuspended;
  cards::mark_unseen();
  return true;
}

bool MarkedCode::resume() {
  if (is_removal_due) remove();
  if (state == State::kSuspended) {
    state = State::kMarking;
    if (!move_detours(aside_address(installed), installed.code_address, 0)) remove();
  }
  return state == State::kMarking;
}

bool MarkedCode::remove() {
  silence_job_alarm();
  if (state == State::kAbsent) return false;
  if (!job_threads_are_busy()) {
    if (!has_debugger()) return drop_detours();
    bool is_dropped = false;  // Its breakpoints would go with the pages.
    with_breakpoints_lifted([](void* result) { *static_cast<bool*>(result) = drop_detours(); },
                            &is_dropped);
    if (const auto callback = removal_callback.load()) callback();  // The child had no timers.
    return is_dropped;
  }
  cards::mark_unseen_for_good();
  is_removal_due = true;
  if (const auto callback = removal_callback.load()) callback();
  return false;
}

void MarkedCode::give_way_to_debugger(ucontext_t* interrupted) {
  if (job_threads_are_busy()) {
    if (state == State::kMarking) suspend_for_debugger(interrupted);
    if (state == State::kSuspended) return static_cast<void>(remove());  // Once the step has ended.
  }
  const auto leave = [](void* context) {
    greg_t none = 0;
    greg_t& next =
        context != nullptr ? static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_RIP] : none;
    const greg_t original = place_in_original(next).value_or(next);
    if (drop_detours()) next = original;
  };
  with_breakpoints_lifted(leave, interrupted);
}

void MarkedCode::on_removal(void (*callback)()) { removal_callback = callback; }

}  // namespace tickrec::game
