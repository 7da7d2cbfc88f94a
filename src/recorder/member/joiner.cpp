#include "recorder/member/joiner.hpp"

#include "ledger/change_form.hpp"
#include "ledger/timing.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kGatheringTime = 1s;
// For the batch before its own, too.
constexpr os::Duration kPassingTime =
    2 * (kGatheringTime + ledger::Client::kTimeout) + ledger::kAnswerTime;

}  // namespace

Joiner::Joiner(os::Host& host, const protocol::RecorderInfo& self, ledger::Client& client,
               Delegates& delegates)
    : host_(host),
      self_(self),
      client_(client),
      delegates_(delegates),
      changed_(host.loop),
      tasks_(host.loop) {
  tasks_.spawn(keep_sending());
}

os::Task<uint64_t> Joiner::submit(ledger::Join join) {
  // Only a few come to a founder, and it is waiting for them.
  if (delegates_.stretches() == 0 || !client_.keepers().established() || join.has_old_records())
    co_return co_await send_alone(std::move(join));
  const std::optional<os::Address> delegate = delegates_.current();
  if (!delegate) fail(Cause::kUnavailable, "it has yet to find a delegate");
  PassJoin request;
  *request.mutable_join() = std::move(join);
  *request.mutable_known() = client_.keepers();
  os::Task<PassJoin::Reply> passing = delegate == self_.address()
                                          ? answer(std::move(request))
                                          : protocol::call(host_, *delegate, request, kPassingTime);
  os::Outcome<PassJoin::Reply> passed = co_await os::attempt(std::move(passing));
  if (!passed) delegates_.failed(*delegate);
  if (passed->entry() == 0) fail(Cause::kUnavailable, "{}", passed->why_not());
  co_return passed->entry();
}

os::Task<PassJoin::Reply> Joiner::answer(PassJoin request) {
  // One that is malformed must not spoil the others'.
  ledger::Change alone;
  *alone.mutable_joins()->add_joins() = request.join();
  ledger::check_form(alone);
  client_.learn(request.known());
  if (!gathering_) gathering_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = gathering_;
  if (batch->change.joins().joins_size() == ledger::kMostInChange)
    fail(Cause::kUnavailable, "the recorder is too busy with joins; try again");
  batch->change.MergeFrom(alone);
  changed_.notify();
  while (!batch->reply) co_await changed_.wait();
  co_return batch->reply.value_or(PassJoin::Reply());
}

os::Task<> Joiner::keep_sending() {
  for (;;) {
    while (!gathering_) co_await changed_.wait();
    co_await os::sleep(host_.loop, kGatheringTime);
    const std::shared_ptr<Batch> batch = std::exchange(gathering_, nullptr);
    os::Outcome<uint64_t> sent = co_await os::attempt(send(std::move(batch->change)));
    PassJoin::Reply& reply = batch->reply.emplace();
    sent ? reply.set_entry(*sent) : reply.set_why_not(sent.error().what());
    changed_.notify();
  }
}

os::Task<uint64_t> Joiner::send(ledger::Change batch) {
  const ledger::Client::Changed changed = co_await client_.change(batch.SerializeAsString());
  uint64_t entry = changed.entry;
  const auto answer = format::parse<ledger::Answer>(changed.answer, "the ledger's answer");
  if (answer.refusal() != ledger::Answer::MALFORMED) co_return entry;
  // A leader of 0.3.0 takes one at a time.
  for (const ledger::Join& join : batch.joins().joins()) entry = co_await send_alone(join);
  co_return entry;
}

os::Task<uint64_t> Joiner::send_alone(ledger::Join join) {
  ledger::Change change;
  *change.mutable_join() = std::move(join);
  const ledger::Client::Changed changed = co_await client_.change(change.SerializeAsString());
  co_return changed.entry;
}

}  // namespace tickrec::recorder
