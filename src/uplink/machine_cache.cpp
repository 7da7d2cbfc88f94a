#include "uplink/machine_cache.hpp"

#include "base/log.hpp"

namespace tickrec::uplink {
namespace {

constexpr size_t kMaxFileBytes = 64 * limits::kKiB;

}  // namespace

Bytes read_cached(const LiveSession& session, std::string_view name, os::Duration max_age) {
  if (session.options.cache.empty()) return {};
  try {
    const os::Path path = session.options.cache / name;
    const Bytes file =
        session.host.disk.open(path, os::Disk::IfMissing::kFail)->read(0, kMaxFileBytes);
    ByteReader in(file);
    const auto written_ms = in.fixed<int64_t>();
    const int64_t oldest_ms = session.loop().unix_ms() - max_age / std::chrono::milliseconds(1);
    return written_ms < oldest_ms ? Bytes() : Bytes(in.rest());
  } catch (const Error&) {
    return {};
  }
}

void write_cached(const LiveSession& session, std::string_view name, BytesView content) {
  const os::Path& folder = session.options.cache;
  if (folder.empty()) return;
  os::Disk& disk = session.host.disk;
  try {
    disk.make_folder(folder);
    const os::Path draft = folder / fmt::format("{}.{}", name, session.id());
    const std::shared_ptr<os::File> file = disk.open(draft, os::Disk::IfMissing::kCreate);
    file->truncate(0);
    Bytes dated;
    ByteWriter(dated).fixed(session.loop().unix_ms());
    file->write(0, dated.append(content));
    disk.rename(draft, folder / name);
  } catch (const Error& error) {
    log::debug("cache not written", "file", name, "error", error.what());
  }
}

}  // namespace tickrec::uplink
