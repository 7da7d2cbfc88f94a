#pragma once

#include <map>
#include <set>

#include "os/allowance.hpp"
#include "recorder/directory/overlay.hpp"
#include "recorder/directory/registry.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Tells the registrars which marks and sessions this recorder has, and passes on others' news. News
// may be lost, which costs a look-up a survey.
//
// More news makes larger calls, and not more of them (rule 39). A link has one call at a time, and
// all links share an allowance. News of new marks goes first, and has half of that to itself.
class Announcer {
 public:
  using News = protocol::Announce::News;

  Announcer(os::Host& host, Store& store, const Roster& roster, Overlay& overlay,
            Registry& registry);
  ~Announcer() { store_.changes.on_id_changed = nullptr; }

  void pass_on(News news);
  // Says so again, since somebody had to make a survey for it.
  void repeat(const Bytes& id);

 private:
  struct Batch {
    protocol::Announce request;
    os::Time due = os::kNever;
    bool has_new_mark = false;
  };

  void announce(const Bytes& id, News::Kind kind, bool urgent);
  void announce_changes();
  os::Task<> keep_repeating();
  void flush_by(os::Time time);
  void flush();
  os::Time turn_of(const Batch& batch) const;
  os::Task<> send(os::Address to, protocol::Announce batch);

  os::Host& host_;
  Store& store_;
  const Roster& roster_;
  Overlay& overlay_;
  Registry& registry_;
  std::set<Bytes, std::less<>> announced_;
  std::set<Bytes> changed_;
  std::map<os::Address, Batch> waiting_;  // By the link that they go to.
  std::set<os::Address> being_called_;
  os::Allowance calls_;
  size_t under_way_ = 0;  // News, waiting or in calls.
  os::Time flush_due_ = os::kNever;
  os::Timer flush_timer_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
