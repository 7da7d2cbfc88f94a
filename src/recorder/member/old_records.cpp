#include "recorder/member/old_records.hpp"

#include "ledger/state.pb.h"

namespace tickrec::recorder {
namespace {

constexpr size_t kMarksInPage = 500;
constexpr uint64_t kPageBytes = 50'000;

os::Task<uint64_t> send(ledger::Client& client, const Bytes& recorder_id, ledger::Import page) {
  page.set_recorder(recorder_id);
  ledger::Change change;
  *change.mutable_old_records() = std::move(page);
  const auto changed = co_await client.change(change.SerializeAsString());
  const auto answer = format::parse<ledger::Answer>(changed.answer, "the ledger's answer");
  if (answer.refusal() != ledger::Answer::NONE) fail(Cause::kRefused, "{}", answer.why());
  co_return changed.entry;
}

}  // namespace

os::Task<uint64_t> import_records(Store& store, ledger::Client& client, Bytes recorder_id) {
  for (Bytes next = MarkId().bytes(); !next.empty();) {
    const TombstoneArchive::Found found =
        co_await store.tombstones.list(MarkId(next), last_mark_id(), kMarksInPage);
    next = found.next();
    ledger::Import page;
    *page.mutable_tombstones() = found.tombstones();
    if (!page.tombstones().empty()) co_await send(client, recorder_id, std::move(page));
  }
  for (uint64_t sent = 0; store.tombstones.has_published_after(sent);) {
    ledger::Import page;
    const Tombstones::Published& records = store.tombstones.published();
    uint64_t bytes = 0;
    for (auto next = records.upper_bound(sent); next != records.end() && bytes < kPageBytes;
         ++next) {
      sent = next->first;
      if (next->second->kind != EntryKind::kFact) continue;
      *page.add_facts() = format::parse<format::Fact>(next->second->payload, "a fact");
      bytes += next->second->payload.size();
    }
    if (!page.facts().empty()) co_await send(client, recorder_id, std::move(page));
  }
  ledger::Import last;
  for (const std::string& token : store.tombstones.revoked_tokens()) last.add_revoked_tokens(token);
  last.set_last(true);
  co_return co_await send(client, recorder_id, std::move(last));
}

}  // namespace tickrec::recorder
