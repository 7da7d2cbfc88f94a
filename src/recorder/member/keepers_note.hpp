#pragma once

#include "ledger/note_file.hpp"
#include "recorder/member/standing.hpp"
#include "recorder/store/options.hpp"

namespace tickrec::recorder {

// A note of who keeps the ledger, apart from the data folder. So a recorder whose disk has been
// replaced, or is not mounted, does not take itself for one of a new cluster. It counts only under
// the same key, address and settings, so it leads no other cluster to this one (rule 30).
class KeepersNote {
 public:
  // `host` must reach the machine's own disk. All of these must outlive it.
  KeepersNote(os::Host& host, const RecorderOptions& options, std::string_view authority,
              const os::Address& address, const Standing& standing);

  // Those that it had noted, if the data folder knew of no ledger.
  const std::vector<os::Address>& recalled() const { return recalled_; }

 private:
  os::Task<> keep_noting();

  os::Loop& loop_;
  const Standing& standing_;
  ledger::NoteFile file_;
  std::vector<os::Address> recalled_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
