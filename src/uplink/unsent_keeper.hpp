#pragma once

#include "uplink/client_pieces.hpp"
#include "uplink/marker.hpp"
#include "uplink/rescue_keeper.hpp"
#include "uplink/unsent_folder.hpp"

namespace tickrec::uplink {

// Decides when a session is copied to the unsent folder: once a mark has waited, since its machine
// may lose power, and once the room has ended with anything unsent.
class UnsentKeeper {
 public:
  UnsentKeeper(MarkContext& context, Marker& marker, const ClientPieces& clients,
               RescueKeeper& rescue);

  // Makes a copy now, if one is needed and there is none that is up to date.
  os::Task<> keep();
  // All is saved.
  void remove();
  // Whether an unsaved mark of an ended room is in memory alone.
  bool has_only_copy() const;
  bool has_copy_of_end() const { return has_copy_of_end_; }

 private:
  os::Task<> run();
  os::Task<> keep_while_marks_wait();
  os::Task<bool> copy();
  // In the spool, for the next copy. Returns whether there is one.
  bool note_refusal();
  void give_away_copy_of_lost_steps();
  bool is_enabled() const { return !session_.options.unsent.empty(); }
  bool has_unsaved_marks() const { return !marker_.all_answered() || !marker_.put_off().empty(); }
  bool is_needed() const;

  MarkContext& context_;
  LiveSession& session_;
  Marker& marker_;
  const ClientPieces& clients_;
  RescueKeeper& rescue_;
  UnsentFolder folder_;
  std::shared_ptr<os::File> copy_;  // Locked, so that nobody else sends it meanwhile.
  bool has_copy_of_end_;            // One that was made after the room had ended.
  uint64_t marks_completed_at_copy_ = 0;
  uint64_t outlasted_steps_at_copy_ = 0;
  os::Scope task_;
};

}  // namespace tickrec::uplink
