#pragma once

#include "ledger/agreement.pb.h"
#include "ledger/rows.hpp"
#include "protocol/rpc.hpp"
#include "studio_marks.hpp"
#include "threads.hpp"

namespace tickrec::gateway {

// A ledger that starts with the studio's first marks, all verified, and takes enrolments and edits.
// It gives a snapshot only of that start.
class FakeKeeper {
 public:
  FakeKeeper(os::Host& host, uint64_t marks)
      : host_(host),
        gatekeeper_(host.loop, as_a_server),
        grown_(host.loop),
        server_(host, gatekeeper_, "127.0.0.1:0") {
    for (uint64_t mark = 0; mark < marks; ++mark) marks_.emplace_back(studio::id_of(mark), mark);
    std::ranges::sort(marks_);
    ledger::Keepers& keepers = *known_.mutable_keepers();
    keepers.mutable_lineage()->set_origin(1);
    keepers.set_established(true);
    keepers.add_seats()->set_address(address());
    known_.set_leader(address());
    server_.on<ledger::FindLedger>(protocol::kServers, [this](auto, auto) {
      ledger::FindLedger::Reply reply;
      *reply.mutable_known() = known_;
      return reply;
    });
    server_.on<ledger::Submit>(protocol::kServers,
                               [this](auto, const ledger::Submit& it) { return answer(it); });
    server_.on<ledger::Pull>(protocol::kServers,
                             [this](auto, ledger::Pull pull) { return answer(std::move(pull)); });
  }

  os::Address address() const { return server_.address(); }
  bool has_given_snapshot() const { return has_given_snapshot_; }

  void edit(const MarkId& mark, const std::string& key, const std::string& value) {
    add_edit(*add_entry().add_rows(), mark, entries_.size(), key, value);
  }

 private:
  static constexpr size_t kRowsInPage = 4000;

  static void add_edit(protocol::LedgerRow& row, const MarkId& mark, uint64_t rank,
                       const std::string& key, const std::string& value) {
    ledger::EditRow edit;
    edit.set_key(key);
    edit.set_value(value);
    edit.mutable_stamp()->set_by("somebody");
    edit.mutable_stamp()->set_unix_ms(studio::kFirstUnixMs);
    row.set_key(ledger::edits_prefix(mark) + ledger::big_endian(rank));
    row.set_value(edit.SerializeAsString());
  }

  ledger::Head head(uint64_t entry) const {
    ledger::Head head;
    head.mutable_clock()->set_entry(entry);
    head.mutable_clock()->set_time_ms(marks_.size() * 1000 + entry);
    head.mutable_clock()->set_unix_ms(host_.loop.unix_ms());
    *head.mutable_keepers() = known_.keepers();
    return head;
  }
  ledger::Entry& add_entry() {
    grown_.notify();
    ledger::Entry& entry = entries_.emplace_back();
    *entry.mutable_head() = head(entries_.size());
    return entry;
  }

  ledger::Submit::Reply answer(const ledger::Submit& request) {
    auto change = format::parse<ledger::Change>(request.change(), "a change");
    ledger::Entry* const entry = change.enrol().marks().empty() ? nullptr : &add_entry();
    for (ledger::MarkRow& mark : *change.mutable_enrol()->mutable_marks()) {
      mark.mutable_enrolled()->set_unix_ms(host_.loop.unix_ms());
      protocol::LedgerRow& row = *entry->add_rows();
      row.set_key(ledger::mark_key(MarkId(mark.mark().id())));
      row.set_value(mark.SerializeAsString());
    }
    ledger::Submit::Reply reply;
    *reply.mutable_known() = known_;
    *reply.mutable_read()->mutable_clock() = head(entries_.size()).clock();
    reply.mutable_read()->set_confirmed(true);
    return reply;
  }

  os::Task<ledger::Pull::Reply> answer(ledger::Pull pull) {
    ledger::Pull::Reply reply;
    if (!pull.has_lineage()) *reply.mutable_start_over() = head(0);
    if (!pull.has_lineage() || pull.has_next_key()) {
      add_page(pull.next_key(), reply);
    } else {
      if (pull.entry() == entries_.size())
        co_await grown_.wait_for(std::chrono::milliseconds(pull.wait_ms()));
      for (size_t next = pull.entry(); next < entries_.size(); ++next)
        *reply.add_entries() = entries_[next];
    }
    *reply.mutable_known() = known_;
    reply.set_usable(true);
    *reply.mutable_clock() = head(entries_.size()).clock();
    co_return reply;
  }

  // All edits come before all marks, as their keys do. The next key is a count of rows.
  void add_page(const Bytes& next_key, ledger::Pull::Reply& reply) {
    size_t next = next_key.empty() ? 0 : std::stoull(next_key);
    for (; next < 2 * marks_.size() && std::cmp_less(reply.rows_size(), kRowsInPage); ++next) {
      const auto& [id, number] = marks_[next % marks_.size()];
      if (next < marks_.size()) {
        add_edit(*reply.add_rows(), id, 0, "proof", "verified");
        continue;
      }
      protocol::LedgerRow& row = *reply.add_rows();
      row.set_key(ledger::mark_key(id));
      row.set_value(studio::row_of(number).SerializeAsString());
    }
    if (next < 2 * marks_.size()) return reply.set_next_key(std::to_string(next));
    ledger::TotalsRow totals;
    totals.set_open(true);
    protocol::LedgerRow& row = *reply.add_rows();
    row.set_key(Bytes(ledger::kTotalsKey));
    row.set_value(totals.SerializeAsString());
    has_given_snapshot_ = true;
  }

  os::Host& host_;
  std::vector<std::pair<MarkId, uint64_t>> marks_;
  std::deque<ledger::Entry> entries_;
  ledger::Whereabouts known_;
  bool has_given_snapshot_ = false;
  protocol::Gatekeeper gatekeeper_;
  os::Signal grown_;
  protocol::Server server_;
};

}  // namespace tickrec::gateway
