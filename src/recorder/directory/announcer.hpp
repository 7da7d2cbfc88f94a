#pragma once

#include <map>
#include <set>

#include "recorder/directory/overlay.hpp"
#include "recorder/directory/registry.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Tells the registrars which marks and sessions this recorder has, and passes on others' news. News
// may be lost, which costs a look-up a survey.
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
  };

  void announce(const Bytes& id, News::Kind kind, bool urgent);
  void announce_changes();
  os::Task<> keep_repeating();
  void flush_by(os::Time time);
  void flush();
  os::Task<> send(os::Address to, protocol::Announce batch);

  os::Host& host_;
  Store& store_;
  const Roster& roster_;
  Overlay& overlay_;
  Registry& registry_;
  std::set<Bytes, std::less<>> announced_;
  std::set<Bytes> changed_;
  std::map<os::Address, Batch> waiting_;  // By the link that they go to.
  size_t under_way_ = 0;                  // News, waiting or in calls.
  os::Time flush_due_ = os::kNever;
  os::Timer flush_timer_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
