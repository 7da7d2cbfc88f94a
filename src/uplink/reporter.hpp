#pragma once

#include <string_view>

#include "format/report.pb.h"
#include "uplink/history.hpp"
#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// Counts every loss, and adds a REPORT piece to the history every ten seconds and after a gap. The
// counts are in the spool as soon as they are made.
class Reporter {
 public:
  Reporter(LiveSession& session, History& history);

  void count_drop(Kind kind, uint32_t client, StepRange steps, uint64_t count,
                  std::string_view cause);
  // As dropped: each of the uploads in a client's piece, under its own client.
  void count_uploads(const Entry& entry, std::string_view cause);
  void count_press(shared_memory::Answer::Outcome outcome, os::Duration wait);
  void count_stored_screenshot();
  // A client's piece that was counted as stored.
  void count_out_of_reach(const Entry& entry);
  format::LogAccount log_account() const;

  // Whether a client's upload of those steps has been dropped since the last report. A report that
  // tells of any is `essential`.
  bool has_unreported_uploads(StepRange steps) const;

  void poll();
  // Reports now, if there is anything new.
  void flush();

 private:
  format::Drop& drop_for(Kind kind, uint32_t client, StepRange steps, std::string_view cause);
  void save();

  LiveSession& session_;
  History& history_;
  format::Report report_;  // The next one. Its room's totals are still those of the last.
  bool has_news_ = true;
  os::Time due_;
};

}  // namespace tickrec::uplink
