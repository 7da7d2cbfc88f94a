#include "recorder/member/keepers_note.hpp"

#include <fmt/ranges.h>

#include "format/object.hpp"

namespace tickrec::recorder {
namespace {

constexpr os::Duration kPeriod = std::chrono::seconds(1);

// Several recorders, and several machines, may have one cache.
os::Path folder_of(const RecorderOptions& options) {
  if (options.notes.empty()) return {};
  const std::string whose = fmt::format("{} {}", options.machine, options.data.native());
  return options.notes / format::object_id(whose).hex().substr(0, 16);
}

}  // namespace

KeepersNote::KeepersNote(os::Host& host, const RecorderOptions& options, std::string_view authority,
                         const os::Address& address, const Standing& standing)
    : loop_(host.loop),
      standing_(standing),
      file_(host, folder_of(options), authority,
            fmt::format("{} {} {}", address, fmt::join(options.gateways, ","),
                        fmt::join(options.seeds, ","))),
      tasks_(host.loop) {
  if (options.notes.empty()) return;
  if (!standing.stored().keepers().established()) {
    const ledger::LedgerNote note = file_.read();
    recalled_.assign(note.witnesses().begin(), note.witnesses().end());
  }
  tasks_.spawn(keep_noting());
}

os::Task<> KeepersNote::keep_noting() {
  for (std::vector<os::Address> noted = recalled_;;) {
    co_await os::sleep(loop_, kPeriod);
    const ledger::Keepers& keepers = standing_.stored().keepers();
    if (standing_.is_fenced() || !keepers.established()) continue;
    // A cluster that is still being set up may be wiped, and started with fewer machines.
    std::vector<os::Address> addresses;
    for (const protocol::RecorderInfo& seat : keepers.seats()) {
      if (keepers.in_use()) addresses.push_back(seat.address());
    }
    if (addresses == noted) continue;
    ledger::LedgerNote note;
    note.mutable_witnesses()->Assign(addresses.begin(), addresses.end());
    const bool is_written = co_await file_.write(std::move(note));
    if (is_written) noted = std::move(addresses);
  }
}

}  // namespace tickrec::recorder
