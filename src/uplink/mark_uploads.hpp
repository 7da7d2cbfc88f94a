#pragma once

#include "uplink/attempts.hpp"
#include "uplink/mark_context.hpp"

namespace tickrec::uplink {

// The holds of a saved mark's frames and screenshots. Call the three in this order. Each goes on
// with an attempt that the last uplink left.
class MarkUploads {
 public:
  MarkUploads(MarkContext& context, SpooledMark& record, Attempts& attempts)
      : context_(context), session_(context.session), record_(record), attempts_(attempts) {}

  // The one that the tester's client sent with the press, if it comes before `is_too_late`.
  os::Task<> hold_own_screenshot(std::function<bool()> is_too_late);
  os::Task<> hold_all_so_far();
  // Any client's that come in the next two minutes, and those whose recorder comes back.
  os::Task<> hold_late_ones();

 private:
  // Uploads of the mark's steps that have come since its last hold of them.
  struct Latecomers {
    std::vector<format::Piece> pieces;
    uint64_t next_number = 0;          // In the history, of the first that was not looked at.
    os::Time first_came = os::kNever;  // Of those that are worth a hold.
    os::Time last_came = os::kNever;
  };

  std::optional<format::Piece> own_screenshot() const;
  os::Task<> recall_old_ones();
  std::vector<format::Piece> all_known() const;
  bool may_get_more() const;
  void gather(Latecomers& late) const;
  bool are_due(const Latecomers& late) const;
  // With the reports about them. What is gone of `last_try` is counted as dropped.
  os::Task<> hold(std::function<std::vector<format::Piece>()> uploads, Kind last_try);
  void note_those_out_of_reach();
  std::vector<format::Piece> those_out_of_reach() const;
  void report_what_is_gone(Kind kind);
  Step step() const { return Step(record_.mark().step()); }
  MarkId id() const { return MarkId(record_.mark().id()); }

  MarkContext& context_;
  LiveSession& session_;
  SpooledMark& record_;
  Attempts& attempts_;
  std::map<std::string, format::Piece> recalled_;
};

}  // namespace tickrec::uplink
