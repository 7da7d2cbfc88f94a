#pragma once

#include "ledger/ledger_note.pb.h"
#include "os/host.hpp"

namespace tickrec::ledger {

// For the checksums of files that count only in one cluster, and at one address.
uint64_t folder_seed(std::string_view authority, const os::Address& address);

// The file by which a server still knows of the ledger when nothing else tells it. It must work
// without it, so nothing here throws: trouble is logged.
class NoteFile {
 public:
  // With no folder, nothing is kept. A note counts only under the `authority` and at the `address`
  // with which it was written, so a copy of it leads no drill to the live ledger (rule 30).
  NoteFile(os::Host& host, os::Path folder, std::string_view authority, const os::Address& address);

  // An empty one, if there is none that counts.
  LedgerNote read() const;
  // One at a time. False if it failed. A power loss leaves this note or the one before.
  os::Task<bool> write(LedgerNote note);

 private:
  Bytes header_of(BytesView payload) const;
  os::Task<> replace(Bytes content);

  os::Host& host_;
  os::Path folder_;
  uint64_t seed_;
  bool is_failing_ = false;
};

}  // namespace tickrec::ledger
