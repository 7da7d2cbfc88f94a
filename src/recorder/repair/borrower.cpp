#include "recorder/repair/borrower.hpp"

#include "base/log.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;
using Writer = Reclaimer::Writer;

constexpr size_t kSessionsAtOnce = 16;
// Sizes are the room's own claim, and making room for them evicts others' history.
constexpr uint64_t kBytesAtOnce = 32 * limits::kMiB;
// The room sends the objects itself meanwhile.
constexpr os::Duration kRestAfterFailure = 1s;

}  // namespace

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
  const os::Outcome<> fetched = co_await os::attempt(fetch(session, std::move(wanted)));
  if (!fetched) {
    log::debug("could not borrow", "session", session, "why", fetched.error().what());
    co_await os::sleep(host_.loop, kRestAfterFailure);
  }
  busy_with_.erase(session);
}

os::Task<> Borrower::fetch(SessionId session, std::vector<protocol::Wanted> wanted) {
  uint64_t bytes = 0;
  size_t count = 0;
  while (count < wanted.size() && bytes < kBytesAtOnce) bytes += wanted[count++].bytes;
  wanted.resize(count);

  std::vector<os::Address> lenders = co_await directory_.others_with(
      protocol::subject_of(session.hex(), protocol::Subject::SESSION));
  co_await store_.reclaimer.make_room(bytes, Writer::kStream);
  const protocol::Fetcher::Take take = [this](const format::Object& object) {
    const std::span one(&object, 1);
    if (!store_.reclaimer.has_room(store_.objects.cost(one), Writer::kStream))
      fail(Cause::kDiskFull, "other writers took the room");
    store_.objects.put(one, ObjectTable::Arrival::kStream);
  };
  protocol::Fetcher fetcher(host_, std::move(lenders));
  const std::vector<ObjectId> lacking = co_await fetcher.fetch(std::move(wanted), take);
  if (lacking.size() == count) fail(Cause::kNotFound, "its other recorders gave nothing");
}

}  // namespace tickrec::recorder
