#pragma once

#include <memory>

#include "base/ids.hpp"
#include "os/host.hpp"

namespace tickrec::recorder {

// The file that names a data folder and its format, and that keeps a second process out of it.
class Identity {
 public:
  static constexpr uint32_t kFormatVersion = 4;

  // A folder with no readable identity gets a new one. Throws kRefused if the folder is in use or
  // has a newer format.
  Identity(os::Host& host, const os::Path& folder);

  // Writes the file if it is new or damaged, and syncs it.
  os::Task<> save();
  // Throws if the folder has been emptied, moved or replaced. Open files would not show that.
  void require_in_place() const;
  // From now on the folder is another recorder's. Call save() next.
  void renew(os::Random& random) { id_ = random.id<RecorderId>(); }
  const RecorderId& id() const { return id_; }
  // The address at which the folder counts, in case its standing is lost. Empty if none was saved.
  const os::Address& home() const { return home_; }
  void set_home(os::Address home) { home_ = std::move(home); }

 private:
  os::Disk& disk_;
  os::Path path_;
  std::shared_ptr<os::File> file_;
  RecorderId id_;
  os::Address home_;
};

}  // namespace tickrec::recorder
