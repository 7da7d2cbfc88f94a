#include "uplink/presence.hpp"

#include <map>

#include "base/log.hpp"

namespace tickrec::uplink {
namespace {

constexpr std::string_view kExtension = ".running";

// The files of the uplinks that are running, by name. It removes those of uplinks that were killed.
std::map<std::string, std::shared_ptr<os::File>> running_in(os::Disk& disk,
                                                            const os::Path& folder) {
  std::map<std::string, std::shared_ptr<os::File>> running;
  for (const std::string& name : disk.list(folder)) {
    if (!name.ends_with(kExtension)) continue;
    try {
      const auto file = disk.open(folder / name, os::Disk::IfMissing::kFail);
      if (file->try_lock()) {
        disk.remove(folder / name);
      } else {
        running[name] = file;
      }
    } catch (const Error& error) {
      if (error.cause() != Cause::kNotFound) throw;
    }
  }
  return running;
}

uint64_t count_in(os::File& file) {
  const Bytes count = file.read(0, sizeof(uint64_t));
  return count.size() == sizeof(uint64_t) ? ByteReader(count).fixed<uint64_t>() : 0;
}

}  // namespace

Presence::Presence(const LiveSession& session) : disk_(session.host.disk) {
  const UplinkOptions& options = session.options;
  if (options.presence.empty() || options.is_from_unsent_file) return;
  path_ = options.presence /
          fmt::format("{:016x}-{}{}", session.host.random(), options.cluster, kExtension);
  try {
    running_in(disk_, options.presence);
    // It is locked before it has its name, or a sender would take it for one that was left behind.
    const os::Path draft = os::Path(path_).replace_extension(".draft");
    file_ = disk_.open(draft, os::Disk::IfMissing::kCreate);
    file_->try_lock();
    disk_.rename(draft, path_);
  } catch (const Error& error) {
    log::debug("presence not shown", "error", error.what());
  }
}

Presence::~Presence() {
  try {
    if (file_) disk_.remove(path_);
  } catch (const Error& error) {
    log::debug("presence not removed", "error", error.what());
  }
}

void Presence::note_nothing_is_hidden() try {
  if (!file_) return;
  Bytes count;
  ByteWriter(count).fixed(++count_);
  file_->write(0, count);
} catch (const Error&) {
  file_.reset();  // Or a sender would wait for as long as the room runs.
}

RunningUplinks::RunningUplinks(os::Disk& disk, const UplinkOptions& options) {
  std::vector<os::Path> folders = options.others_presence;
  if (!options.presence.empty()) folders.push_back(options.presence);
  for (const os::Path& folder : folders) {
    for (const auto& [name, file] : running_in(disk, folder)) {
      if (os::Path(name).stem().native().ends_with(options.cluster))
        in_doubt_.push_back({file, count_in(*file)});
    }
  }
}

// The first count after this was made may be for a look that came before.
bool RunningUplinks::are_accounted_for() {
  std::erase_if(in_doubt_, [](const Seen& seen) {
    return seen.file->try_lock() || count_in(*seen.file) >= seen.count + 2;
  });
  return in_doubt_.empty();
}

}  // namespace tickrec::uplink
