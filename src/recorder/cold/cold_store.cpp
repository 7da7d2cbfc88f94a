#include "recorder/cold/cold_store.hpp"

#include "base/log.hpp"
#include "base/text.hpp"
#include "protocol/copies.hpp"

namespace tickrec::recorder {
namespace {

using namespace std::chrono_literals;

constexpr os::Duration kProbePeriod = 10s;
constexpr os::Duration kLeastProbeGap = 2s;
constexpr os::Duration kRestAfterRefusal = 30s;

}  // namespace

ColdStore::ColdStore(os::Host& host, const ColdStoreOptions& options, os::Duration after)
    : host_(host),
      bucket_(options.open(host)),
      probed_(host.loop),
      doubted_(host.loop),
      task_(host.loop) {
  usage_.set_name(options.name);
  usage_.set_copies(options.copies);
  usage_.set_after_ms(after / 1ms);
  usage_.set_trouble(silence_);
  task_.spawn(probe());
}

void ColdStore::review_trouble() {
  const std::string trouble =
      silence_.empty() && usage_.has_many_unsound() ? "many of its packs cannot be read" : silence_;
  if (std::exchange(*usage_.mutable_trouble(), trouble) == trouble) return;
  if (trouble.empty()) {
    log::info("cold store in reach", "store", usage_.name(), "id", to_hex(id()));
  } else {
    log::warning("cold store in trouble", "store", usage_.name(), "why", trouble);
  }
}

// It gets the grace that a silent recorder does.
os::Task<> ColdStore::probe() {
  for (os::Time failing_since = os::kNever;;) {
    const os::Time began = host_.loop.now();
    os::Outcome<Bytes> found = co_await os::attempt(cold::PackStore::identify(host_, *bucket_));
    failing_since = found ? os::kNever : std::min(failing_since, began);
    if (host_.loop.now() >= refused_until_) usage_.clear_refusal();
    if (found) {
      usage_.set_id(*found);
      silence_.clear();
    } else if (id().empty() || host_.loop.now() >= failing_since + protocol::kGrace) {
      silence_ = printable(found.error().what());
    }
    review_trouble();
    was_probed_ = true;
    probed_.notify();
    co_await os::sleep(host_.loop, kLeastProbeGap);
    if (found || !silence_.empty()) co_await doubted_.wait_for(kProbePeriod - kLeastProbeGap);
  }
}

os::Task<> ColdStore::await_probe(os::Time deadline) {
  if (!was_probed_) co_await probed_.wait_until(deadline);
}

void ColdStore::note_refusal(const Error& error) {
  log::warning("could not move a mark to a cold store", "store", usage_.name(), "why",
               error.what());
  refused_until_ = host_.loop.now() + kRestAfterRefusal;
  usage_.set_refusal(printable(error.what()));
  doubt();
}

void ColdStore::set_unsound(const std::set<MarkId>& marks, bool too_many) {
  usage_.set_has_many_unsound(too_many);
  usage_.clear_unsound_marks();
  for (const MarkId& mark : marks) {
    if (!too_many) usage_.add_unsound_marks(mark.bytes());
  }
  review_trouble();
}

ColdStore* find(ColdStores& stores, BytesView id) {
  const auto found = std::ranges::find(stores, id, &ColdStore::id);
  return id.empty() || found == stores.end() ? nullptr : &*found;
}

}  // namespace tickrec::recorder
