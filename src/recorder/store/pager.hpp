#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "os/scope.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/store/paging_options.hpp"
#include "recorder/store/row.hpp"

namespace tickrec::recorder {

class Store;
struct Snapshot;

// Rule 50: writes idle sessions to tables, and reads them back when they are wanted.
//
// History and Holds have only the sessions that are in memory. So whoever asks them about a
// session, a mark or a hold must first use() it, and keep the Use. An absent table never means "not
// here": use() throws if the disk fails, and gives a table up only if it is damaged.
class Pager {
 public:
  // Keeps a session in memory. It must not outlive the pager.
  class [[nodiscard]] Use {
   public:
    Use() = default;
    Use(Use&& other) noexcept { *this = std::move(other); }
    Use& operator=(Use&& other) noexcept;
    ~Use();

    const SessionId& session() const { return session_; }

   private:
    friend class Pager;

    Pager* pager_ = nullptr;
    SessionId session_;
    bool is_for_a_caller_ = false;
  };
  using Uses = std::vector<Use>;

  Pager(os::Loop& loop, Store& store) : loop_(loop), store_(store), written_(loop), tasks_(loop) {}
  void start(const PagingOptions& options);

  // What is not here may be used too.
  os::Task<Use> use(SessionId session);
  os::Task<Use> use(MarkId mark);
  os::Task<Use> use(HoldId hold);
  os::Task<Uses> use(std::vector<HoldId> holds);
  // For one that is in memory.
  Use keep(const SessionId& session) { return pin(session, true); }
  // Side by side, and each is the first to go out again.
  os::Task<Uses> borrow(std::vector<SessionId> sessions);
  // The same, until `bytes` of `part` are in memory, or a few dozen sessions.
  os::Task<Uses> borrow_first(Order order, uint64_t bytes, uint64_t Row::Head::* part);
  // Pages in a few sessions whose rows count holds that have ended, or moved to or from the bin.
  os::Task<> catch_up();

  // For compaction: brings the rows of sessions that are in memory up to date, side by side. With
  // `away_from`, no table stays in that segment. Throws the last failure.
  os::Task<> write_back(std::vector<SessionId> sessions, std::optional<SegmentId> away_from = {}) {
    return write_all(std::move(sessions), {.frees_room = true, .away_from = away_from});
  }
  // What a gateway is told of each, as of when it was paged out, without the holds that have ended.
  // Nothing for one that is in memory by then.
  os::Task<std::vector<std::optional<protocol::Inventory>>> list(std::vector<SessionId> sessions);
  // Objects have been lost, and some may be in pools.
  void note_losses() { may_have_broken_pools_ = true; }

  // Nothing keeps it in memory.
  os::Task<> page_in(SessionId session);

  uint64_t page_ins() const { return page_ins_; }
  uint64_t page_outs() const { return page_outs_; }

 private:
  struct Interest {
    uint32_t uses = 0;
    os::Time ended = os::Time::min();  // The last caller's.
  };
  struct Writing;
  struct Job {
    bool pages_out = false;
    bool frees_room = false;
    std::optional<SegmentId> away_from;
  };

  Use pin(const SessionId& session, bool is_for_a_caller);
  std::optional<Place> place_of(const Row::Entry& entry) const;
  void give_up(const SessionId& session);

  os::Task<> write_all(std::vector<SessionId> sessions, Job job);
  os::Task<> write_one(SessionId session, Job job);
  os::Task<> write_table(SessionId session, Snapshot snapshot, bool frees_room);
  os::Task<> replace_row(SessionId session);
  void retire(std::unique_ptr<Row> row);
  void drop(Row& row, const Snapshot& snapshot);
  bool is_idle(const SessionId& session) const;

  os::Task<> run();
  os::Task<bool> settle_some();
  void find_users_of_broken_pools();
  uint64_t idle_bytes() const;
  std::vector<SessionId> idle_sessions() const;
  os::Task<> page_out_excess();

  os::Loop& loop_;
  Store& store_;
  PagingOptions options_;
  std::map<SessionId, Interest> interests_;
  std::set<SessionId> writing_;
  // Rows that have been written, and so may be found after a crash, but are not known to be synced.
  std::map<SessionId, std::unique_ptr<Row>> next_rows_;
  bool may_have_broken_pools_ = true;
  uint64_t page_ins_ = 0;
  uint64_t page_outs_ = 0;
  os::Signal written_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
