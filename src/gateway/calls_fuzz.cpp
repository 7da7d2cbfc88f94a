#include "base/log.hpp"
#include "gateway/fake_inventories.hpp"
#include "gateway/gateway.hpp"
#include "gateway/index/timing.hpp"
#include "recorder/recorder.hpp"
#include "sim/universe.hpp"

using namespace tickrec;
using namespace tickrec::protocol;
using namespace std::chrono_literals;

namespace {

// A gateway and a recorder that holds one mark, in simulated time.
struct Cluster {
  Cluster() {
    const gateway::GatewayOptions gateway_options{.listen = "gateway:1", .copies = 1};
    const recorder::RecorderOptions recorder_options{.listen = "recorder:1",
                                                     .machine = "recorder",
                                                     .gateways = {"gateway:1"},
                                                     .data = "/data",
                                                     .budget_bytes = 2'000'000,
                                                     .copies = 1};
    gateway.start<gateway::Gateway>(gateway.host(), gateway_options, gateway.gatekeeper());
    recorder.start<recorder::Recorder>(recorder.host(), recorder_options, recorder.gatekeeper());
    universe.run_for(2 * gateway::kSettle);

    os::Random& random = user.host().random;
    format::SessionInfo session = gateway::testing::fake_session(random);
    session.set_id(new_session_id("user", random).bytes());
    *keep.mutable_hold() = gateway::testing::fake_hold(random, session);
    keep.add_objects("steps");
    *keep.mutable_hold()->add_pieces() =
        format::pack(format::Piece::LOG, {}, {format::Object("steps")}).piece;
    send("recorder:1", keep, {});
  }

  // Protobuf merges `damage` into the sound `request`, so it gets past the checks of ids.
  void send(const os::Address& to, const Message& request, BytesView damage) {
    user.run(os::attempt(user.host().network.call(
        to, detail::encode_request(request).append(damage), 5s, os::Lane::kUrgent)));
    universe.run_for(1500ms);
    TICKREC_ASSERT(!gateway.failure() && !recorder.failure());
  }

  sim::Universe universe;
  sim::Process gateway{universe, "gateway"};
  sim::Process recorder{universe, "recorder"};
  sim::Process user{universe, "user", Role::kOperator};
  Keep keep;
};

// A request that names the hold's mark or session, in whichever way its type does.
template <typename Request>
void send_about(Cluster& cluster, const os::Address& to, BytesView damage) {
  const format::Hold& hold = cluster.keep.hold();
  const auto name = [&](const Bytes& id) { return to == "gateway:1" ? to_hex(id) : id; };
  Request request;
  if constexpr (requires { request.set_mark(""); }) request.set_mark(name(hold.mark().id()));
  if constexpr (requires { request.set_session(""); }) {
    request.set_session(name(hold.session().id()));
  } else if constexpr (requires { request.session(); }) {
    *request.mutable_session() = hold.session();
  }
  if constexpr (requires { request.add_pieces(); }) *request.mutable_pieces() = hold.pieces();
  if constexpr (requires { request.add_objects(); }) request.add_objects("steps");
  if constexpr (std::is_same_v<Request, Keep>) {
    *request.mutable_hold() = hold;
    request.mutable_hold()->set_id(Bytes(HoldId::kSize, 'h'));
  }
  cluster.send(to, request, damage);
}

template <typename... Requests>
void send_one_of(Cluster& cluster, const os::Address& to, uint8_t choice, BytesView damage) {
  constexpr std::array kSenders{&send_about<Requests>...};
  kSenders[choice % kSenders.size()](cluster, to, damage);
}

}  // namespace

// No pair of requests that a person may make stops a server. The first two bytes choose the calls.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 3) return 0;
  log::set_level(log::Level::kOff);
  const BytesView damage(reinterpret_cast<const char*>(data) + 3, size - 3);
  const size_t cut = std::min<size_t>(data[2], damage.size());
  Cluster cluster;
  send_one_of<Keep, Store, Append, Fetch, ListPieces, ListHolds, WeighMarks, ListWorkers,
              ReadLedger, GetStanding, ledger::FindLedger, ledger::ConfirmMove, ledger::AdmitServer,
              ledger::Rebuild>(cluster, "recorder:1", data[0], damage.substr(0, cut));
  send_one_of<Place, LocateMark, LocateSteps, SearchMarks, DescribeMark, SearchSessions,
              DescribeSession, ReleaseMarks, ReleaseMatching, RestoreMarks, GetVersion, NoteSaved,
              Find, EditMark, GetStatus, Drain, RevokeToken, ListWorkers, ListQuotas, SetQuota>(
      cluster, "gateway:1", data[1], damage.substr(cut));
  return 0;
}
