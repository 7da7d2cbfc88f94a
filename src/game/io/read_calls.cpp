// Calls that read a file, a device or a folder.
#include <fmt/format.h>

#include "game/io/calls.hpp"

namespace tickrec::game::calls {
namespace {

// A file is read and logged in runs of bytes. Each is twice as long as the one that it continues,
// so a large file costs few system calls. What the game does not take is cut from the log again.
constexpr uint64_t kShortestRunBytes = 512;
constexpr uint64_t kLongestRunBytes = 256 << 10;

BytesView from(BytesView bytes, uint64_t offset) {
  return bytes.substr(std::min<uint64_t>(offset, bytes.size()));
}

// Runs never overlap, and an empty one is the file's end. Gives a negative errno if it fails.
int64_t move_cursor(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const uint64_t offset = call.number;
  look_for_link(io, call.path);
  IoQuestion wanted{ReadingKind::kBytes, call.path, version_of(state, call.path, call.file),
                    offset};
  const auto is_of_file = [&](const IoQuestion& other) {
    return other.kind == wanted.kind && other.version == wanted.version &&
           other.path == wanted.path;
  };
  uint64_t length = std::clamp(call.size, kShortestRunBytes, kLongestRunBytes);
  const auto next = state.answers.upper_bound(wanted);
  if (next != state.answers.begin() && is_of_file(std::prev(next)->first)) {
    const auto& [question, run] = *std::prev(next);
    io.note_seek(question, offset);
    const uint64_t end = question.number + run.size();
    if (offset < end || (run.size() == 0 && run.error == 0)) wanted.number = question.number;
    if (offset == end) length = std::clamp(2 * run.size(), length, kLongestRunBytes);
  }
  if (next != state.answers.end() && is_of_file(next->first))
    length = std::min(length, next->first.number - offset);

  bool has_met_end = false;
  const IoAnswer& run = io.ask(wanted, [&] {
    MachineFiles::Result result = state.machine.read(call.path, *call.file, offset, length);
    has_met_end = !result.bytes.empty() && result.bytes.size() < length;
    return result;
  });
  state.cursor = {call.file->slot, wanted.number, offset, run.bytes};
  io.note_cursor(wanted, has_met_end);
  return run.error;
}

// A restored engine has opened the file again, and reads what it read when it first did.
bool move_to_held_bytes(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const auto bytes =
      state.held_files ? state.held_files->bytes_from(*call.file, call.number) : std::nullopt;
  if (!bytes || state.changes.own_version_of(call.path) != 0 || !io.is_as_in_room(call.path))
    return false;
  state.unrecorded.reset();
  state.cursor = {call.file->slot, call.number, call.number, *bytes};
  return true;
}

// One pass has one listing in a step, so that a game may remove what it is given.
const IoAnswer& listing_for(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  IoState::Listing& listing = state.progress.listings[call.file->slot];
  if (call.number == 0) listing.version = state.changes.version_of_listing(call.path);
  if (call.number == 0 || listing.path != call.path) {
    listing.path = call.path;
    listing.entries = &io.ask({ReadingKind::kFolder, call.path, listing.version, 0},
                              [&] { return state.machine.list(call.path, *call.file); });
    listing.is_fresh = true;
  }
  return *listing.entries;
}

}  // namespace

int64_t read(IoSource& io, const IoCall& call) {
  IoState::Cursor& cursor = io.state.cursor;
  const uint64_t offset = call.number;
  if (cursor.slot != call.file->slot || cursor.next_offset != offset ||
      offset >= cursor.run_offset + cursor.run.size()) {
    const int64_t error = move_cursor(io, call);
    if (error < 0 && !(error == ingame::kUnrecorded && move_to_held_bytes(io, call))) return error;
  }
  BytesView rest = from(cursor.run, offset - cursor.run_offset).substr(0, call.size);
  const bool stops_at_newline = call.request == ingame::Request::kReadLine;
  if (const size_t newline = stops_at_newline ? rest.find('\n') : rest.npos; newline != rest.npos)
    rest = rest.substr(0, newline + 1);
  const int64_t count = call.give(rest);
  cursor.next_offset += count;
  io.note_taken(call, count);
  return count;
}

// What other processes do goes by the order of the looks, and is logged only if they have done
// anything. What the game does itself goes by its version, as any read does.
int64_t read_shared(IoSource& io, const IoCall& call) {
  io.note_newer_feature();
  const uint64_t number = call.number;
  const bool follows_own_change = number % 2 != 0;
  const uint64_t looks = io.state.progress.shared_looks[{call.path, number}]++;
  const IoQuestion question{
      ReadingKind::kShared, call.path,
      looks + (follows_own_change ? version_of(io.state, call.path, call.file) : 0), number};
  Bytes now;
  if (MachineFiles* const machine = io.machine())
    now = machine->read(call.path, *call.file, number - number % 2, call.size).bytes;
  if (call.bytes().starts_with(now)) now.clear();
  if (now.empty() && !follows_own_change && !io.state.answers.contains(question)) return 0;
  const IoAnswer& answer = io.ask(question, [&] { return MachineFiles::Result{0, now}; });
  return answer.error < 0 ? answer.error : call.give(answer.bytes);
}

// They go by their order in the step, and by their size.
int64_t read_device(IoSource& io, const IoCall& call) {
  const uint64_t size = std::min(call.size, kLongestRunBytes);
  const IoAnswer& bytes =
      io.ask({ReadingKind::kDevice, call.path, size, io.state.progress.device_reads[call.path]++},
             [&] { return io.state.machine.read_device(call.path, call.file, size); });
  return bytes.error < 0 ? bytes.error : call.give(bytes.bytes.substr(0, size));
}

int64_t list(IoSource& io, const IoCall& call) {
  const IoAnswer& entries = listing_for(io, call);
  return entries.error < 0 ? entries.error : call.give(entry_at(entries.bytes, call.number));
}

// The call's number is where it was in the listing that gave the name.
int64_t place_after(IoSource& io, const IoCall& call) {
  if (io.state.progress.listings[call.file->slot].path == call.path)
    return static_cast<int64_t>(call.number);
  const IoAnswer& entries = listing_for(io, call);
  if (entries.error < 0) return entries.error;
  const int64_t place = place_in(entries.bytes, call.text());
  if (std::cmp_not_equal(place, call.number)) io.note_newer_feature();
  return place;
}

BytesView entry_at(BytesView entries, uint64_t offset) {
  const BytesView rest = from(entries, offset);
  return rest.substr(0, rest.find('\0', 1));
}

int64_t place_in(BytesView entries, std::string_view name) {
  uint64_t place = 0;
  for (BytesView entry; !(entry = entry_at(entries, place)).empty() && entry.substr(1) <= name;)
    place += entry.size() + 1;
  return static_cast<int64_t>(place);
}

// The machine is asked once in a step, or a re-run could not tell when the folder moved.
int64_t where_is(IoSource& io, const IoCall& call) {
  IoState& state = io.state;
  const ingame::FileHandle& folder = *call.file;
  const IoQuestion question{ReadingKind::kMoved, call.path, 0, static_cast<uint64_t>(folder.slot)};
  if (!state.progress.found_folders.insert(fmt::format("{} {}", folder.slot, call.path)).second)
    return 0;
  MachineFiles* const machine = io.machine();
  if (const auto moved =
          machine != nullptr ? machine->new_path_of(call.path, folder) : std::nullopt;
      moved && moved->size() <= call.size) {
    io.note_newer_feature();
    io.keep({question.kind, call.path, question.number, 0, 0, *moved});
  }
  const auto found = state.answers.find(question);
  return found != state.answers.end() ? call.give(found->second.bytes) : 0;
}

}  // namespace tickrec::game::calls
