#include "recorder/disk/identity.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstddef>

#include "recorder/disk/disk_health.hpp"

namespace tickrec::recorder {
namespace {

// The file has several copies, a sector apart, so that damage to one costs nothing.
constexpr size_t kCopies = 3;
constexpr size_t kSectorBytes = 512;

struct Stamp {
  std::array<char, 4> magic{'T', 'R', 'I', 'D'};
  uint32_t version = Identity::kFormatVersion;
  RecorderId id;
  uint64_t checksum = 0;

  uint64_t expected_checksum() const { return XXH3_64bits(this, offsetof(Stamp, checksum)); }
};
static_assert(sizeof(Stamp) == 24);

struct Home {
  std::array<char, 264> address{};  // The longest name of a host fits, with a port.
  uint64_t checksum = 0;

  uint64_t expected_checksum() const { return XXH3_64bits(address.data(), address.size()); }
};

// Nothing, from a bad sector.
Bytes read_all(os::File& file) {
  return read_unless_damaged(file, 0, kCopies * kSectorBytes).value_or("");
}

std::optional<Stamp> read_stamp(os::File& file) {
  const Bytes bytes = read_all(file);
  for (size_t offset = 0; offset + sizeof(Stamp) <= bytes.size(); offset += kSectorBytes) {
    const auto stamp = ByteReader(BytesView(bytes).substr(offset)).fixed<Stamp>();
    if (stamp.checksum == stamp.expected_checksum()) return stamp;
  }
  return std::nullopt;
}

os::Address read_home(os::File& file) {
  const Bytes bytes = read_all(file);
  for (size_t offset = sizeof(Stamp); offset + sizeof(Home) <= bytes.size();
       offset += kSectorBytes) {
    const auto home = ByteReader(BytesView(bytes).substr(offset)).fixed<Home>();
    if (home.checksum == home.expected_checksum())
      return {home.address.begin(), std::ranges::find(home.address, '\0')};
  }
  return {};
}

Bytes file_content(const RecorderId& id, const os::Address& address) {
  Home home;
  address.copy(home.address.data(), home.address.size());
  home.checksum = home.expected_checksum();
  Stamp stamp{.id = id};
  stamp.checksum = stamp.expected_checksum();
  Bytes content;
  for (size_t copy = 0; copy < kCopies; ++copy) {
    content.resize(copy * kSectorBytes);
    ByteWriter(content).fixed(stamp);
    ByteWriter(content).fixed(home);
  }
  return content;
}

}  // namespace

Identity::Identity(os::Host& host, const os::Path& folder)
    : disk_(host.disk), path_(folder / "identity") {
  host.disk.make_folder(folder);
  file_ = host.disk.open(path_, os::Disk::IfMissing::kCreate);
  if (!file_->try_lock()) {
    fail(Cause::kRefused, "another recorder is using {}; stop it, or choose another --data",
         folder.string());
  }
  const std::optional<Stamp> stamp = read_stamp(*file_);
  if (stamp && stamp->version > kFormatVersion) {
    fail(Cause::kRefused, "{} has format {}, and this tickrec reads up to format {}; upgrade it",
         folder.string(), stamp->version, kFormatVersion);
  }
  id_ = stamp ? stamp->id : host.random.id<RecorderId>();
  home_ = read_home(*file_);
}

// Any other file of that name can be locked.
void Identity::require_in_place() const {
  try {
    if (!disk_.open_to_read(path_)->try_lock()) return;
  } catch (const Error& error) {
    if (error.cause() != Cause::kNotFound) return;
  }
  fail(Cause::kSystem,
       "its folder was unmounted, emptied or replaced; put it back, or restart the recorder");
}

os::Task<> Identity::save() {
  const Bytes content = file_content(id_, home_);
  file_->forget_cached(0, kCopies * kSectorBytes);
  const Bytes found = read_all(*file_);
  if (found.empty())
    file_->truncate(0);  // A write into a bad sector's block would have to read it.
  if (!found.starts_with(content)) file_->write(0, content);
  co_await file_->sync();
}

}  // namespace tickrec::recorder
