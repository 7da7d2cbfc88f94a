#pragma once

#include "gateway/index/index.hpp"
#include "gateway/repair/dispatcher.hpp"

namespace tickrec::gateway {

// Has old marks packed into cold stores, oldest first, as the recorders' settings say. That is all
// that it does: repair then copies each note, and drops the hot copies that have become spare.
class ColdMover {
 public:
  // It works only while `is_idle`, so that repairs go first.
  ColdMover(os::Host& host, const Index& index, Dispatcher& dispatcher,
            std::function<bool()> is_idle);

 private:
  using Place = std::pair<int64_t, MarkId>;  // By date.
  // A store that enough machines reach, and the age from which they all want marks there.
  struct Destination {
    Bytes store;
    uint64_t after_ms = 0;
    bool operator==(const Destination&) const = default;
  };

  os::Task<> run();
  std::vector<Destination> find_destinations() const;
  struct Stretch {
    std::vector<Place> hot_marks;  // They may lack a note.
    Place end;
    bool has_more = false;
  };
  // The next few marks after `place` that were made by then.
  Stretch stretch_after(const Place& place, int64_t made_by_unix_ms) const;
  // False once it has reached the marks that are too young, or too many must wait.
  bool go_on();
  // False if it must wait for a recorder.
  bool move(const Mark& mark, const Destination& to);
  os::Task<> follow(RecorderId actor, Place before,
                    os::Task<os::Outcome<protocol::PackHolds::Reply>> order);

  os::Host& host_;
  const Index& index_;
  Dispatcher& dispatcher_;
  const std::function<bool()> is_idle_;
  std::vector<Destination> destinations_;
  Place place_;
  std::optional<Place> left_at_;  // Before the first mark that had to wait.
  size_t waiting_ = 0;
  std::map<RecorderId, os::Time> busy_until_;
  os::Scope tasks_;
};

}  // namespace tickrec::gateway
