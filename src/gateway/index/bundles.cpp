#include "gateway/index/bundles.hpp"

#include "base/limits.hpp"
#include "format/compression.hpp"
#include "format/records.hpp"

namespace tickrec::gateway {
namespace {

constexpr os::Duration kLongWait = std::chrono::seconds(1);
// Each delegate has one in flight, and even a recorder that finds none is its own.
constexpr size_t kMostWaiting = 20'000;

}  // namespace

Bundles::Bundles(os::Loop& loop, Hear hear)
    : loop_(loop),
      hear_(std::move(hear)),
      line_(loop, "this gateway is behind with its reports", 1, kMostWaiting) {}

os::Task<protocol::Bundle::Reply> Bundles::answer(protocol::Bundle bundle, os::Time gives_up) {
  return line_.pass(open(std::move(bundle), loop_.now()), {}, gives_up);
}

os::Task<protocol::Bundle::Reply> Bundles::open(protocol::Bundle bundle, os::Time came) {
  const auto bundled = format::parse<protocol::Bundle::Inventories>(
      format::decompress(bundle.inventories(), limits::kMessageBytes), "the bundle");
  protocol::Relay::Reply answers;
  for (const Bytes& inventory : bundled.inventories()) {
    co_await os::yield(loop_);
    if (loop_.now() > came + kLongWait) behind_until_ = loop_.now() + kLongWait;
    protocol::Delivery& delivery = *answers.add_deliveries();
    try {
      if (!inventory_.ParseFromString(inventory)) fail(Cause::kInvalid, "the report is malformed");
      delivery.set_reply(hear_(inventory_).SerializeAsString());
    } catch (const Error& error) {
      delivery.set_failure(error.what());
    }
  }
  protocol::Bundle::Reply reply;
  reply.set_deliveries(format::compress(answers.SerializeAsString()));
  co_return reply;
}

}  // namespace tickrec::gateway
