#include "uplink/machine_cache.hpp"

#include "base/log.hpp"

namespace tickrec::uplink {
namespace {

constexpr size_t kMaxFileBytes = 64 * limits::kKiB;

}  // namespace

Bytes read_cached(const Session& session, std::string_view name) {
  if (session.options.cache.empty()) return {};
  try {
    const os::Path path = session.options.cache / name;
    return session.host.disk.open(path, os::Disk::IfMissing::kFail)->read(0, kMaxFileBytes);
  } catch (const Error&) {
    return {};
  }
}

void write_cached(const Session& session, std::string_view name, BytesView content) {
  const os::Path& folder = session.options.cache;
  if (folder.empty()) return;
  os::Disk& disk = session.host.disk;
  try {
    disk.make_folder(folder);
    const os::Path draft = folder / fmt::format("{}.{}", name, session.id());
    const std::shared_ptr<os::File> file = disk.open(draft, os::Disk::IfMissing::kCreate);
    file->truncate(0);
    file->write(0, content);
    disk.rename(draft, folder / name);
  } catch (const Error& error) {
    log::debug("cache not written", "file", name, "error", error.what());
  }
}

}  // namespace tickrec::uplink
