#include "uplink/rescue_files.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "base/files.hpp"
#include "base/log.hpp"
#include "base/text.hpp"
#include "sdk/shared_memory/rescue_log.hpp"
#include "uplink/ended_room.hpp"
#include "uplink/first_world_file.hpp"
#include "uplink/spool_copy.hpp"
#include "uplink/unsent_file.hpp"

namespace tickrec::uplink {

using shared_memory::kRescueLogEndings;

// The lock comes before the name by which senders find them.
Fd RescueFiles::use() const {
  const auto create = [](const os::Path& path) {
    return Fd(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600),
              "create " + printable(path.native()));
  };
  Fd lock = create(with_ending(kRescueLogEndings[1]));
  if (flock(lock.get(), LOCK_SH | LOCK_NB) != 0) fail_errno("lock the rescue log");
  create(with_ending(kRescueLogEndings[0]));
  return lock;
}

bool RescueFiles::are_abandoned() const {
  const os::Path path = with_ending(kRescueLogEndings[1]);
  // A network's file system locks only what is open for writing, which a read-only one refuses.
  Fd lock(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!lock) lock = Fd(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  return lock ? flock(lock.get(), LOCK_EX | LOCK_NB) == 0 : errno == ENOENT;
}

std::unique_ptr<shared_memory::RoomFeed> RescueFiles::read(os::Disk& disk, Spool spool,
                                                           uint32_t slots) const {
  shared_memory::RescueLog log;
  for (const std::string_view ending : kRescueLogEndings) {
    if (exists(with_ending(ending))) log.read(read_file(with_ending(ending)));
  }
  if (!exists(this->spool())) return nullptr;
  const auto take = [&](BytesView key, BytesView value) { put_copied_entry(spool, key, value); };
  if (!log.is_whole() || !SpoolCopy::read(disk.open_to_read(this->spool()), slots, take)) {
    log::warning("a killed room's files are not whole, as after a power cut", "files",
                 stem_.native());
    return nullptr;
  }
  std::optional<format::Packed> first_base;
  if (exists(first_world()))
    first_base = pack_first_world(*disk.open_to_read(first_world()), log.start());
  return std::make_unique<EndedRoom>(EndedRoom::Remains{log.start(), log.stats(), log.ending(),
                                                        log.take_steps(), log.waiting_presses(),
                                                        std::move(first_base)});
}

// From the first removal on, what is left counts for nothing.
bool RescueFiles::remove() const {
  std::error_code error;
  for (const os::Path& path :
       {spool(), first_world(), draft_of_spool(), with_ending(kRescueLogEndings[1]),
        with_ending(kRescueLogEndings[0])})
    std::filesystem::remove(path, error);
  return !error;
}

}  // namespace tickrec::uplink
