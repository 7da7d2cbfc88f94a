#pragma once

#include "os/scope.hpp"
#include "protocol/object_sender.hpp"
#include "uplink/history.hpp"
#include "uplink/live_session.hpp"

namespace tickrec::uplink {

// Keeps the first base out of one stream while that stream's recorder can do without it (rule 44).
// The recorder gets the recipe and the log meanwhile, and makes the base's keys in its idle time.
//
// A base waits for anything else only while its recipe is being tried, or has worked: for this
// session on another machine, and for this build on the recorder's own. An ended room keeps its
// world for as long as its trial stands in line, since to send it would cost more (rule 39). Holds
// never depend on it.
class FirstBase {
 public:
  // It notifies history.grew() whenever its answers may have changed.
  FirstBase(LiveSession& session, History& history, protocol::ObjectSender& object_sender);

  // After each reply. `has_taken` says what the recorder now has of an entry.
  void hear(const protocol::Store::Reply& reply, const os::Address& address,
            const std::function<bool(const Entry&)>& has_taken);

  // Whether the stream is to pass over this entry for now.
  bool withholds(const Entry& entry) const;
  // Nothing after the build may be sent until the recorder has said what it can do.
  bool awaits_first_reply() const { return state_ == State::kUnheard; }
  // Whether the base may yet have to be sent, though the room has ended.
  bool is_undecided() const { return state_ != State::kOffered && !is_proven(); }

 private:
  enum class State : uint8_t { kUnheard, kWithheld, kOffered };

  bool is_proven() const { return has_worked_here_ && session_.recipe.has_worked; }
  bool has_ended_unmarked() const { return session_.ended && !session_.recipe.is_pressed; }
  bool is_only_late() const;
  void add_recipe();
  void offer();
  os::Task<> run();
  os::Task<> prove();
  os::Task<bool> have_recipe_tried(bool build_will_do);
  os::Task<> warn_of_press();
  os::Task<> have_keys_made();

  LiveSession& session_;
  History& history_;
  protocol::ObjectSender& object_sender_;
  State state_ = State::kOffered;
  protocol::RecorderInfo recorder_;
  bool are_rooms_short_ = false;
  bool has_build_ = false;
  bool has_recipe_ = false;
  bool has_worked_here_ = false;
  os::Scope tasks_;
};

// Packing a first base is most of what a short room costs. This puts it off for as long as every
// stream's FirstBase does without it, and no recorder has failed. Slowness alone does not end it.
class FirstPacking {
 public:
  FirstPacking(LiveSession& session, History& history, const protocol::ObjectSender& object_sender);

  struct StreamsState {
    bool are_flowing;
    bool are_placed;
    bool have_lost_a_recorder;
  };
  void poll(StreamsState streams);

 private:
  LiveSession& session_;
  History& history_;
  os::Time ended_at_ = os::kNever;
};

}  // namespace tickrec::uplink
