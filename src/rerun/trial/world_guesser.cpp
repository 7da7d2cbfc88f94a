#include "rerun/trial/world_guesser.hpp"

#include "sdk/capture/page_hash.hpp"

namespace tickrec::rerun {
namespace {

using ingame::kGlobalsAddress;
using ingame::kLibraryAddress;
using ingame::kPageBytes;
using ingame::kWorldAddress;

constexpr uint64_t kHeapEndAddress = kWorldAddress + offsetof(ingame::WorldHeader, heap_end);

}  // namespace

WorldGuesser::WorldGuesser(Edit edit, StateHash hash, const types::WorldView& original,
                           const types::WorldView& patched)
    : edit_(std::move(edit)),
      original_(original),
      patched_(patched),
      header_(original.header()),
      forwards_(original.program(), patched.program()),
      backwards_(patched.program(), original.program()),
      page_hashes_(original.world().size() / kPageBytes),
      sum_(static_cast<uint64_t>(hash)) {
  uint64_t taken_until = 0;  // Edits must not overlap, and a global may have several names.
  for (const elf::Symbol& ours : original.program().globals()) {
    const elf::Symbol* theirs = forwards_.counterpart(ours);
    if (theirs == nullptr || theirs->size != ours.size || ours.address < taken_until) continue;
    if (ours.address > header_.heap_begin || ours.size > header_.heap_begin - ours.address) break;
    globals_[theirs->address + theirs->size] = {ours.address, theirs->address};
    taken_until = ours.address + ours.size;
  }
}

StateHash WorldGuesser::repeat(const std::vector<std::span<char>>& patched_edits) {
  changes_.clear();
  follow_growth();
  for (const std::span<char> edit : patched_edits) {
    const uint64_t address = kWorldAddress + (edit.data() - patched_.world().data());
    const uint64_t end = address + edit.size();
    if (address >= kGlobalsAddress && address < header_.heap_begin) {
      copy_globals(address, end);
    } else if (end <= header_.heap_end) {
      copy(address, address, edit.size());
    }
  }
  uint64_t done_page = UINT64_MAX;
  for (const types::Change& change : changes_) {
    for (uint64_t page = change.begin / kPageBytes; page * kPageBytes < change.end; ++page) {
      if (page == std::exchange(done_page, page)) continue;
      const uint64_t hash = hash_of(page);
      sum_ += hash - *std::exchange(page_hashes_[page], hash);
    }
  }
  return StateHash{sum_};
}

void WorldGuesser::follow_growth() {
  while (page_hashes_.size() < original_.world().size() / kPageBytes) {
    sum_ += *page_hashes_.emplace_back(hash_of(page_hashes_.size()));
    header_.heap_end = kWorldAddress + original_.world().size();
  }
}

void WorldGuesser::copy_globals(uint64_t begin, uint64_t end) {
  for (auto next = globals_.upper_bound(begin);
       next != globals_.end() && next->second.patched < end; ++next) {
    const auto& [its_end, global] = *next;
    const uint64_t from = std::max(begin, global.patched);
    copy(from, global.original + (from - global.patched), std::min(end, its_end) - from);
  }
}

void WorldGuesser::copy(uint64_t from, uint64_t to, uint64_t size) {
  const uint64_t offset = to - kWorldAddress;
  for (uint64_t page = offset / kPageBytes; page * kPageBytes < offset + size; ++page) {
    if (!page_hashes_[page]) page_hashes_[page] = hash_of(page);
  }
  const char* const source = patched_.bytes(from, size).data();
  char* const target = edit_(offset, size).data();
  changes_.push_back({offset, offset + size});
  uint64_t at = 0;
  for (uint64_t ours = 0, theirs = 0; at + sizeof ours <= size; at += sizeof ours) {
    std::memcpy(&ours, target + at, sizeof ours);
    std::memcpy(&theirs, source + at, sizeof theirs);
    ours = to + at == kHeapEndAddress ? header_.heap_end : guess(ours, theirs);
    std::memcpy(target + at, &ours, sizeof ours);
  }
  std::memcpy(target + at, source + at, size - at);
}

uint64_t WorldGuesser::guess(uint64_t ours, uint64_t theirs) {
  const bool is_in_library = theirs - kLibraryAddress < header_.heap_begin - kLibraryAddress;
  if (!is_in_library || ours == theirs) [[likely]]
    return theirs;
  if (forwards_.are_alike(ours, theirs, patched_)) return ours;
  return backwards_.translate(theirs).value_or(theirs);
}

uint64_t WorldGuesser::hash_of(uint64_t page) const {
  return capture::hash_page(&original_.world()[page * kPageBytes], page);
}

}  // namespace tickrec::rerun
