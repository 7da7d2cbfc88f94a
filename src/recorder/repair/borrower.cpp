#include "recorder/repair/borrower.hpp"

#include "base/log.hpp"
#include "recorder/store/requests.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using Writer = Reclaimer::Writer;

constexpr size_t kSessionsAtOnce = 16;
// Sizes are the room's own claim, and making room for them evicts others' history.
constexpr uint64_t kBytesAtOnce = 32 * limits::kMiB;
// The room sends the objects itself meanwhile.
constexpr os::Duration kRestAfterFailure = 1s;
// For loans. After that, their sender does better to send the rest.
constexpr os::Duration kTimeForAny = 1s;
constexpr os::Duration kTimeForObject = 5ms;
// What can wait gives way to re-runs at its lenders too.
constexpr os::Duration kDeference = 1s;
constexpr int kMostLenders = 8;

}  // namespace

Borrower::Borrower(os::Host& host, Store& store, Directory& directory)
    : host_(host),
      store_(store),
      directory_(directory),
      loans_(host.loop, "the recorder is too busy with copies; try again", kSessionsAtOnce,
             kSessionsAtOnce),
      tasks_(host.loop) {}

void Borrower::borrow(const SessionId& session, const std::vector<ObjectId>& missing) {
  if (missing.empty() || busy_with_.size() >= kSessionsAtOnce || !busy_with_.insert(session).second)
    return;
  std::vector<protocol::Wanted> wanted;
  for (const ObjectId& id : missing) {
    if (const StoredObject* object = store_.objects.find(id))
      wanted.push_back({id, object->footprint()});
  }
  tasks_.spawn(run(session, std::move(wanted)));
}

os::Task<> Borrower::run(SessionId session, std::vector<protocol::Wanted> wanted) {
  const os::Outcome<> fetched = co_await os::attempt(fetch_from_any(session, std::move(wanted)));
  if (!fetched) {
    log::debug("could not borrow", "session", session, "why", fetched.error().what());
    co_await os::sleep(host_.loop, kRestAfterFailure);
  }
  busy_with_.erase(session);
}

os::Task<> Borrower::fetch_from_any(SessionId session, std::vector<protocol::Wanted> wanted) {
  std::vector<os::Address> lenders = co_await directory_.others_with(
      protocol::subject_of(session.hex(), protocol::Subject::SESSION));
  protocol::Fetcher fetcher(host_, std::move(lenders), {}, session.bytes());
  const bool has_any = co_await fetch_some(fetcher, wanted, ObjectTable::Arrival::kStream);
  if (!has_any) fail(Cause::kNotFound, "its other recorders gave nothing");
}

os::Task<> Borrower::take_loans(protocol::Borrow request) {
  if (request.loans_size() > kMostLenders)
    fail(Cause::kInvalid, "name up to {} lenders at a time", kMostLenders);
  os::Duration time = kTimeForAny + (request.can_wait() ? 4 * kDeference : 0s);
  for (const protocol::Borrow::Loan& loan : request.loans())
    time += kTimeForObject * loan.objects_size();
  os::Group<bool> fetching(host_.loop);
  fetching.add(true, loans_.pass(fetch_loans(std::move(request))));
  const auto fetched = co_await fetching.next(host_.loop.now() + time);
  if (fetched && !fetched->outcome) throw Error(fetched->outcome.error());
}

os::Task<> Borrower::fetch_loans(protocol::Borrow request) {
  std::optional<std::vector<os::Address>> with_session;
  std::vector<protocol::Wanted> wanted;
  for (const protocol::Borrow::Loan& loan : request.loans()) {
    if (!directory_.roster().has(loan.lender())) {
      if (!with_session) {
        with_session = co_await directory_.others_with(
            protocol::subject_of(to_hex(request.session()), protocol::Subject::SESSION));
      }
      if (std::ranges::count(*with_session, loan.lender()) == 0) continue;
    }
    for (const ObjectId& id : to_ids<ObjectId>(loan.objects())) {
      if (const StoredObject* object = store_.objects.find(id);
          object != nullptr && !object->placed())
        wanted.push_back(
            {id, object->footprint(), loan.lender(), protocol::Wanted::Where::kOnlyThere});
    }
  }
  std::ranges::shuffle(wanted, host_.random);  // So that each batch keeps all lenders at work.
  protocol::Fetcher fetcher(host_, {}, request.can_wait() ? kDeference : 0s, request.session());
  const auto arrival =
      request.is_for_a_hold() ? ObjectTable::Arrival::kHold : ObjectTable::Arrival::kStream;
  for (bool goes_on = true; goes_on && !wanted.empty();)
    goes_on = co_await fetch_some(fetcher, wanted, arrival);
}

os::Task<bool> Borrower::fetch_some(protocol::Fetcher& fetcher,
                                    std::vector<protocol::Wanted>& wanted,
                                    ObjectTable::Arrival arrival) {
  uint64_t bytes = 0;
  auto end = wanted.begin();
  while (end != wanted.end() && bytes < kBytesAtOnce) bytes += (end++)->bytes;
  std::vector<protocol::Wanted> first(wanted.begin(), end);
  wanted.erase(wanted.begin(), end);

  co_await store_.reclaimer.make_room(bytes, Writer::kStream);
  bool has_any = false;
  const protocol::Fetcher::Take take = [&](const format::Object& object) {
    const std::span one(&object, 1);
    if (!store_.reclaimer.has_room(store_.objects.cost(one), Writer::kStream))
      fail(Cause::kDiskFull, "other writers took the room");
    store_.objects.put(one, arrival);
    has_any = true;
  };
  co_await fetcher.fetch(std::move(first), take);
  co_return has_any;
}

}  // namespace tickrec::recorder
