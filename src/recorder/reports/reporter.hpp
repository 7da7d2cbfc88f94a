#pragma once

#include <optional>

#include "os/scope.hpp"
#include "protocol/inventory.pb.h"
#include "recorder/reports/courier.hpp"
#include "recorder/reports/told.hpp"
#include "recorder/store/store.hpp"

namespace tickrec::recorder {

// Keeps one gateway told of all that is here: a full listing, and from then on the changes.
class Reporter {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    // An inventory with its recorder, boot and usage.
    virtual protocol::Inventory blank_inventory(const os::Address& gateway) = 0;
    // By now the reply's tombstones are stored. False ends the reporter.
    virtual bool heard(const os::Address& gateway, const protocol::Inventory::Reply& reply) = 0;
    virtual void not_heard(const os::Address& gateway) = 0;
  };

  Reporter(os::Host& host, Store& store, Courier& courier, Owner& owner, os::Address gateway);
  Reporter(const Reporter&) = delete;
  ~Reporter();

  // The owner has news. If it is not `pressing`, a large fleet sends it with the next heartbeat.
  void note_news(bool pressing);
  // The gateway has missed this recorder.
  void report_now();

 private:
  os::Task<> run();
  void start_over();
  // False if it no longer knows what the gateway has missed.
  bool resume(const protocol::Inventory::Reply& reply);
  void note_told(const protocol::Inventory& inventory);
  os::Task<protocol::Inventory> next_inventory();
  bool has_timed_holds() const;
  bool repeat_new_holds(const protocol::Inventory& late);
  void add_tombstones(protocol::Inventory& inventory);
  void add_holds(protocol::Inventory& inventory);
  os::Task<> add_sessions(protocol::Inventory& inventory);
  bool has_paged_to_list() const;
  std::vector<SessionId> take_some_paged();
  os::Task<> add_paged(protocol::Inventory& inventory);
  bool has_urgent_news() const;
  bool is_backlog_stale() const;
  os::Task<std::optional<protocol::Inventory::Reply>> deliver(const protocol::Inventory& inventory,
                                                              bool urgent);

  os::Host& host_;
  Store& store_;
  Courier& courier_;
  Owner& owner_;
  os::Address gateway_;
  Backlog backlog_;
  uint64_t sequence_;  // It starts anywhere, so that two reporters are never taken for one.
  std::optional<SessionId> next_row_;  // Of the catalogue, while a full listing has yet to pass it.
  bool first_ = true;
  std::optional<uint64_t> resumes_after_;  // For the next inventory.
  Told<HoldId> told_holds_;
  Told<SessionId> told_sessions_;
  bool whole_ = false;
  size_t revocations_sent_ = 0;
  // The gateway of a large fleet asks for a longer one, and only pressing news.
  os::Duration period_;
  os::Time heartbeat_;
  os::Scope tasks_;
};

}  // namespace tickrec::recorder
