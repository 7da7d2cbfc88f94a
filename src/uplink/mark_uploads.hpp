#pragma once

#include "uplink/attempts.hpp"
#include "uplink/mark_context.hpp"

namespace tickrec::uplink {

// Which of the clients' uploads a mark takes early, waits for or must do without. Those that it
// waits for are noted in its record.
class MarkUploads {
 public:
  MarkUploads(MarkContext& context, SpooledMark& record, Attempts& attempts)
      : context_(context), session_(context.session), record_(record), attempts_(attempts) {}

  // The one that the tester's client sent with the press, once it has come.
  std::optional<format::Piece> own_screenshot() const;

  // Before and after the hold that takes the rest.
  void note_those_to_come();
  void note_those_out_of_reach();
  os::Task<> wait_for_late_ones();
  // Counts as dropped what has had its last try. A hold that is drafted next has that report.
  void report_what_is_out_of_reach();

 private:
  void note_late(uint32_t client, Step shown);
  bool is_tester_behind() const;
  void note_testers_late_uploads();
  Step step() const { return Step(record_.mark().step()); }

  MarkContext& context_;
  LiveSession& session_;
  SpooledMark& record_;
  Attempts& attempts_;
};

}  // namespace tickrec::uplink
