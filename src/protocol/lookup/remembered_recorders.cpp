#include "protocol/lookup/remembered_recorders.hpp"

#include <algorithm>

#include "base/log.hpp"
#include "base/text.hpp"
#include "format/records.hpp"
#include "protocol/lookup/remembered_recorders.pb.h"

namespace tickrec::protocol {
namespace {

constexpr std::chrono::milliseconds kFreshTime = std::chrono::minutes(1);
// After this, too many may have left the fleet.
constexpr std::chrono::milliseconds kLife = std::chrono::days(1);
constexpr size_t kMostBytes = 10'000;
constexpr size_t kDigitsInName = 16;

}  // namespace

RememberedRecorders::RememberedRecorders(os::Host& host, const os::Path& cache,
                                         std::vector<os::Address> seeds)
    : host_(host) {
  if (cache.empty() || seeds.empty()) return;
  std::ranges::sort(seeds);
  const ObjectId name = format::object_id(fmt::format("{}", fmt::join(seeds, ",")));
  path_ = cache / ("recorders-" + name.hex().substr(0, kDigitsInName));
  try {
    const Bytes content = host.disk.open_to_read(path_)->read(0, kMostBytes);
    const auto note = format::parse<RecordersNote>(content, "the note");
    if (note.unix_ms() < host.loop.unix_ms() - kLife.count()) return;
    addresses_.assign(note.addresses().begin(), note.addresses().end());
    noted_unix_ms_ = std::min(note.unix_ms(), host.loop.unix_ms() + kLife.count());
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound)
      log::debug("the note of recorders is ignored", "why", error.what());
  }
}

os::Address RememberedRecorders::draw() const {
  return addresses_.empty() ? "" : addresses_[host_.random.below(addresses_.size())];
}

bool RememberedRecorders::is_stale() const {
  return !path_.empty() && std::abs(host_.loop.unix_ms() - noted_unix_ms_) > kFreshTime.count();
}

void RememberedRecorders::replace(std::vector<os::Address> addresses) {
  if (path_.empty() || (addresses.empty() && addresses_.empty())) return;
  addresses_ = std::move(addresses);
  noted_unix_ms_ = addresses_.empty() ? 0 : host_.loop.unix_ms();
  RecordersNote note;
  note.mutable_addresses()->Add(addresses_.begin(), addresses_.end());
  note.set_unix_ms(noted_unix_ms_);
  const os::Path draft = path_.native() + "." + to_hex(host_.random.bytes(kDigitsInName / 2));
  try {
    host_.disk.make_folder(path_.parent_path());
    host_.disk.open(draft, os::Disk::IfMissing::kCreate)->write(0, note.SerializeAsString());
    host_.disk.rename(draft, path_);
  } catch (const Error& error) {
    log::debug("could not write the note of recorders", "why", error.what());
    path_.clear();
  }
}

}  // namespace tickrec::protocol
