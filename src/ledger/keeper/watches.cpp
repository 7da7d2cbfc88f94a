#include "ledger/keeper/watches.hpp"

#include "ledger/leases.hpp"
#include "ledger/reads.hpp"
#include "ledger/row_value.hpp"
#include "ledger/rows.hpp"
#include "ledger/timing.hpp"

namespace tickrec::ledger {
namespace {

constexpr int kMostRows = 2'000;
constexpr std::chrono::milliseconds kLongestWait = std::chrono::seconds(10);

// Among the untold keys, this stands for the word on a mark. No row has it.
constexpr BytesView kWords = "l/";
Bytes word_key(const MarkId& mark) { return row_key(kWords, mark.view()); }

}  // namespace

os::Task<Watch::Reply> Watches::answer(Watch request) {
  Watch::Reply reply;
  const os::Time asked = loop_.now();
  while (replica_.entry() < request.entry() && loop_.now() < asked + kHeartbeat)
    co_await replica_.changed().wait_until(asked + kHeartbeat);
  if (!replica_.is_usable() || replica_.entry() < request.entry()) co_return reply;
  const std::shared_ptr<Watcher> watcher = renew(request);
  if (!watcher) co_return reply;
  if (watcher->untold.empty() && request.wait_ms() > 0) {
    co_await watcher->news.wait_until(
        asked + std::min(std::chrono::milliseconds(request.wait_ms()), kLongestWait));
  }
  if (watcher->has_ended || watcher->sequence != request.sequence() || !replica_.is_usable())
    co_return reply;

  reply.set_usable(true);
  reply.set_number(++replies_);
  *reply.mutable_clock() = replica_.clock();
  const Table table(replica_.rows());
  for (auto& [key, told_in] : watcher->untold) {
    reply.set_more(reply.rows_size() + reply.words_size() == kMostRows);
    if (reply.more()) break;
    if (key.starts_with(kWords)) {
      add_word(*watcher, mark_in(key), reply);
    } else {
      *reply.add_rows() = to_row(key, table.get(key));
    }
    told_in = reply.number();
  }
  if (watcher->wants_lease && !reply.more() && lessee_.until() > loop_.now()) {
    watcher->leased_until = std::max(watcher->leased_until, lessee_.until());
    *reply.mutable_lease() = lease_until(lessee_.until(), lessee_.until_unix_ms(), asked);
  }
  co_return reply;
}

void Watches::add_word(const Watcher& watcher, const MarkId& mark, Watch::Reply& reply) const {
  Watch::Reply::Word& word = *reply.add_words();
  word.set_mark(mark.bytes());
  if (!watcher.marks.contains(mark) || lessee_.is_recalled(mark)) return;
  const auto read = std::bind_front(&Replica::read, &replica_);
  if (std::optional<protocol::Vouch> vouch = vouch_for(mark, read))
    *word.mutable_vouch() = std::move(*vouch);
}

void Watches::note_recall(const MarkId& mark) { tell_holders(mark, word_key(mark)); }

bool Watches::is_vouched_for(const MarkId& mark) const {
  for (auto holder = holders_.lower_bound({mark, {}});
       holder != holders_.end() && holder->first == mark; ++holder) {
    const Watcher& watcher = *watchers_.at(holder->second);
    if (!has_ended(watcher.leased_until, loop_.now()) && watcher.untold.contains(word_key(mark)))
      return true;
  }
  return std::ranges::any_of(ended_, [&](const std::shared_ptr<Watcher>& watcher) {
    return !has_ended(watcher->leased_until, loop_.now()) && watcher->marks.contains(mark);
  });
}

std::shared_ptr<Watches::Watcher> Watches::renew(const Watch& request) {
  const RecorderId recorder(request.recorder());
  const auto known = watchers_.find(recorder);
  if (known == watchers_.end() || known->second->watch != request.watch()) {
    if (request.heard() != 0) return nullptr;
    if (known != watchers_.end()) end(recorder);
    Watcher& added = *(watchers_[recorder] = std::make_shared<Watcher>(loop_));
    added.watch = request.watch();
    added.wants_lease = request.wants_lease();
    added.first_reply = replies_ + 1;
    tell(added, member_key(recorder));
    tell_all_under(added, kTokenRows);
    tell_all_under(added, kCertificateRows);
    tell(added, Bytes(kQuotasKey));
  }
  std::shared_ptr<Watcher> watcher = watchers_.at(recorder);
  // A late first call may have started a watch again that had ended.
  if (request.sequence() < watcher->sequence ||
      (request.heard() != 0 &&
       (request.heard() < watcher->first_reply || request.heard() > replies_)))
    return nullptr;
  watcher->sequence = request.sequence();
  watcher->renewed = loop_.now();
  if (request.heard() != 0)
    std::erase_if(watcher->untold, [&](const auto& key) { return key.second == request.heard(); });
  lessee_.note_progress();
  for (const Bytes& id : request.dropped()) {
    watcher->marks.erase(MarkId(id));
    holders_.erase({MarkId(id), recorder});
  }
  for (const Bytes& id : request.added()) {
    const MarkId mark(id);
    watcher->marks.insert(mark);
    holders_.emplace(mark, recorder);
    tell(*watcher, word_key(mark));
    tell(*watcher, bin_key(mark));
    tell_all_under(*watcher, purge_key(mark));
    tell_all_under(*watcher, row_key(kWithdrawalRows, id));
  }
  return watcher;
}

void Watches::note(const Entry& chosen) {
  for (const protocol::LedgerRow& row : chosen.rows()) {
    const Bytes& key = row.key();
    const bool ends_holds = key.starts_with(kPurgeRows) || key.starts_with(kWithdrawalRows);
    if (key.starts_with(kMemberRows)) {
      if (const auto own = watchers_.find(member_in(key)); own != watchers_.end())
        tell(*own->second, key);
    } else if (key.starts_with(kTokenRows) || key.starts_with(kCertificateRows) ||
               key == kQuotasKey) {
      for (const auto& [recorder, watcher] : watchers_) tell(*watcher, key);
    } else if (key.starts_with(kBinRows) || (ends_holds && row.has_value())) {
      tell_holders(mark_in(key), key);
      tell_holders(mark_in(key), word_key(mark_in(key)));
    } else if (key.starts_with(kMarkRows)) {
      // Whatever could not wait has been recalled.
      tell_holders(mark_in(key), word_key(mark_in(key)), /*is_urgent=*/false);
    }
  }
}

void Watches::tell_holders(const MarkId& mark, const Bytes& key, bool is_urgent) {
  for (auto holder = holders_.lower_bound({mark, {}});
       holder != holders_.end() && holder->first == mark; ++holder)
    tell(*watchers_.at(holder->second), key, is_urgent);
}

void Watches::end_before(os::Time time) {
  std::erase_if(ended_, [&](const auto& one) { return has_ended(one->leased_until, loop_.now()); });
  for (auto next = watchers_.begin(); next != watchers_.end();) {
    const auto& [recorder, watcher] = *next++;
    if (watcher->renewed < time) end(recorder);
  }
}

void Watches::end(RecorderId recorder) {
  Watcher& watcher = *watchers_.at(recorder);
  for (const MarkId& mark : watcher.marks) holders_.erase({mark, recorder});
  watcher.has_ended = true;
  watcher.news.notify();
  if (!has_ended(watcher.leased_until, loop_.now())) ended_.push_back(watchers_.at(recorder));
  watchers_.erase(recorder);
}

void Watches::tell_all_under(Watcher& watcher, BytesView prefix) const {
  const Rows::Cells& cells = replica_.rows().cells();
  for (auto row = cells.lower_bound(prefix); row != cells.end() && row->first.starts_with(prefix);
       ++row)
    tell(watcher, row->first);
}

void Watches::tell(Watcher& watcher, const Bytes& key, bool is_urgent) {
  if (key.starts_with(kWords) && !watcher.wants_lease) return;
  watcher.untold[key] = 0;
  if (is_urgent) watcher.news.notify();
}

}  // namespace tickrec::ledger
