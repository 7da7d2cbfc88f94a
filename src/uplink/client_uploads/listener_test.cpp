// Real clients and a real listener, over loopback, taking turns on one thread.
#include "uplink/client_uploads/listener.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

#include <tickrec/client.hpp>

#include "sdk/client/outbox.hpp"

namespace tickrec::client_uploads {
namespace {

using namespace std::chrono_literals;
using client::Upload;
using format::Piece;

constexpr Step kNewestStep(1000);

shared_memory::ClientKey key_of(uint32_t client) {
  return {static_cast<char>(client), 'k', 'e', 'y'};
}

struct FakeRoom : shared_memory::RoomFeed {
  shared_memory::RoomState state() override { return {.step = kNewestStep}; }
  std::string intake_address() const override { return address; }
  void set_intake_address(std::string_view given) override { address = given; }
  std::optional<shared_memory::ClientKey> client_key(uint32_t client) const override {
    return client <= 64 ? std::optional(key_of(client)) : std::nullopt;
  }

  MOCK_METHOD(const shared_memory::SessionStart&, start, (), (const, override));
  MOCK_METHOD(shared_memory::RoomStats, stats, (), (const, override));
  MOCK_METHOD(std::vector<StepRecord>, read_steps, (), (override));
  MOCK_METHOD(std::optional<StepRecord>, unfinished_step, (), (override));
  MOCK_METHOD(void, confirm, (Step), (override));
  MOCK_METHOD(std::vector<shared_memory::Press>, read_presses, (), (override));
  MOCK_METHOD(void, answer, (const MarkId&, const shared_memory::Answer&), (override));
  MOCK_METHOD(std::vector<Step>, checkpoints, (), (const, override));
  MOCK_METHOD(void, confirm_base, (Step), (override));
  MOCK_METHOD(void, want_checkpoint, (), (override));
  MOCK_METHOD(void, hurry_base, (), (override));
  MOCK_METHOD(os::Task<format::Packed>, pack,
              (Piece::Kind, Step, std::optional<Piece>, ObjectStore), (override));

  std::string address;
};

struct FakeSink : uplink::ClientSink {
  struct Offer {
    format::Packed packed;
    Importance importance;
    Settled settled;
  };

  void expect_screenshot(uplink::UploadId upload, Step step) override { expected[upload] = step; }
  std::map<uplink::UploadId, Step> expected_screenshots() const override { return expected; }
  void offer(format::Packed packed, std::vector<uplink::UploadId> uploads, Importance importance,
             Settled settled) override {
    expected.erase(uploads.at(0));
    offers.push_back({std::move(packed), importance, settled});
    if (stores_at_once) settled({});
  }
  void count_drop(Piece::Kind /*kind*/, uplink::UploadId upload, StepRange /*steps*/,
                  uint64_t count, std::string_view cause) override {
    expected.erase(upload);
    drops[{upload.client, std::string(cause)}] += count;
  }
  bool recall(uplink::UploadId /*upload*/, Settled settled) override {
    if (earlier_fate) settled(*earlier_fate);
    return earlier_fate.has_value();
  }

  bool stores_at_once = true;
  std::optional<std::string> earlier_fate;  // Of every upload.
  std::map<uplink::UploadId, Step> expected;
  std::vector<Offer> offers;
  std::map<std::pair<uint32_t, std::string>, uint64_t> drops;
};

bool settled(tickrec_client_counts counts) {
  return counts.offered == counts.stored + counts.dropped;
}

class UploadReceiverTest : public testing::Test {
 protected:
  UploadReceiverTest() { restart_listener(); }

  void restart_listener() { listener_.emplace(real_, room_, sink_, protocol::Settings()); }
  shared_memory::Ticket ticket(uint32_t id) const {
    return {.client = id, .key = key_of(id), .address = room_.address};
  }
  Client& connect(const shared_memory::Ticket& given) {
    return clients_.emplace_back(shared_memory::encode(given));
  }

  os::Task<> pause() { co_await os::sleep(real_.loop(), 1ms); }
  void run_until(const std::function<bool()>& done) {
    for (const os::Time deadline = real_.loop().now() + 60s; !done(); real_.run(pause())) {
      ASSERT_LT(real_.loop().now(), deadline);
      for (Client& each : clients_) each.poll();
    }
  }
  void run_until_settled(Client& client) {
    run_until(
        [&] { return settled(client.status().frames) && settled(client.status().screenshots); });
  }

  // A client that speaks the protocol without the SDK's good manners.
  client::SecureStream& connect_raw(const shared_memory::Ticket& given) {
    raw_.emplace(client::SocketAddress::resolve(given.address).front(), given);
    run_until([&] { return pump_raw() && raw_->established(); });
    return *raw_;
  }
  // False once the receiver has hung up.
  bool pump_raw() try {
    raw_->receive(raw_unread_);
    raw_->flush();
    return true;
  } catch (const Error&) {
    return false;
  }
  std::string raw_receipt(BytesView uploads) {
    raw_->send(uploads);
    std::optional<client::Receipt> receipt;
    run_until([&] { return !pump_raw() || (receipt = client::take_receipt(raw_unread_)); });
    return receipt ? receipt->drop_cause : "hung up";
  }

  os::RealHost real_;
  testing::StrictMock<FakeRoom> room_;
  FakeSink sink_;
  std::optional<Listener> listener_;
  std::list<Client> clients_;
  std::optional<client::SecureStream> raw_;
  Bytes raw_unread_;
};

// Its announcement and all its parts.
Bytes screenshot(uint64_t number, Step step, BytesView image, bool for_mark = false) {
  client::Outbox outbox(number);
  outbox.add_screenshot(step, image, for_mark);
  Bytes uploads;
  while (const auto upload = outbox.send_next()) uploads += encode(*upload);
  return uploads;
}

TEST_F(UploadReceiverTest, AScreenshotArrivesWithItsClientAndStep) {
  Client& client = connect(ticket(5));
  const Bytes image = real_.host().random.bytes(300'000);
  client.screenshot(77, image, true);
  run_until_settled(client);

  ASSERT_EQ(sink_.offers.size(), 1);
  const auto& [packed, importance, unused] = sink_.offers[0];
  EXPECT_EQ(importance, FakeSink::Importance::kWithPress);
  EXPECT_EQ(packed.piece.client(), 5);
  EXPECT_EQ(format::to_range(packed.piece.steps()), (StepRange{Step(77), Step(77)}));
  EXPECT_EQ(format::decode_label(packed.objects.at(0).content()).step, Step(77));
  EXPECT_EQ(packed.objects.at(1).content(), image);
  EXPECT_EQ(client.status().screenshots.stored, 1);
}

TEST_F(UploadReceiverTest, EveryClientsFramesArriveOnce) {
  for (uint32_t id = 1; id <= 8; ++id) {
    Client& client = connect(ticket(id));
    for (uint32_t step = 0; step < 500; ++step) {
      client.sent(step, "input");
      client.frame(step);
    }
  }
  for (Client& client : clients_) run_until_settled(client);

  std::map<uint32_t, size_t> frames;
  for (const FakeSink::Offer& offer : sink_.offers) {
    for (const auto& batch : format::decode_batches(offer.packed.objects.at(0).content()))
      frames[batch.client] += format::decode_frames(batch.frames).size();
  }
  EXPECT_EQ(frames.size(), 8);
  EXPECT_THAT(frames, testing::Each(testing::Pair(testing::_, 500)));
}

TEST_F(UploadReceiverTest, TheTesterHearsWhyTheUplinkDroppedAScreenshot) {
  sink_.stores_at_once = false;
  Client& client = connect(ticket(1));
  client.screenshot(1, "image");
  run_until([&] { return !sink_.offers.empty(); });
  EXPECT_FALSE(settled(client.status().screenshots));
  sink_.offers[0].settled("buffer_full");
  run_until_settled(client);
  EXPECT_EQ(client.status().screenshots.dropped, 1);
  EXPECT_STREQ(client.status().last_drop_cause, "buffer_full");
}

TEST_F(UploadReceiverTest, WhatADeadUplinkNeverConfirmedEndsAsDropped) {
  sink_.stores_at_once = false;
  Client& client = connect(ticket(1));
  client.screenshot(1, "image");
  run_until([&] { return !sink_.offers.empty(); });
  listener_.reset();
  EXPECT_FALSE(client.finish(10ms));
  EXPECT_EQ(client.status().screenshots.dropped, 1);
  EXPECT_STREQ(client.status().last_drop_cause, "unconfirmed");
}

TEST_F(UploadReceiverTest, TheNextUplinkIsOfferedTheSamePiece) {
  sink_.stores_at_once = false;
  Client& client = connect(ticket(1));
  client.screenshot(1, "image");
  run_until([&] { return !sink_.offers.empty(); });
  sink_.stores_at_once = true;
  restart_listener();
  run_until_settled(client);
  ASSERT_EQ(sink_.offers.size(), 2);
  EXPECT_EQ(sink_.offers[0].packed.objects[0].id(), sink_.offers[1].packed.objects[0].id());
}

TEST_F(UploadReceiverTest, WhatAnEarlierUplinkSettledIsNotTakenOrCountedAgain) {
  sink_.earlier_fate = "uplink_buffer_full";
  Client& client = connect(ticket(1));
  client.screenshot(1, "image");
  run_until_settled(client);
  EXPECT_EQ(client.status().screenshots.dropped, 1);
  EXPECT_TRUE(sink_.offers.empty());
  EXPECT_TRUE(sink_.drops.empty());
}

TEST_F(UploadReceiverTest, AFloodLosesOnlyItsOwnScreenshotsAndEveryOneIsCounted) {
  Client& flooder = connect(ticket(1));
  Client& tester = connect(ticket(2));
  for (int i = 0; i < 200; ++i) {
    flooder.screenshot(1, Bytes(100'000, 'x'), true);
    real_.run(pause());
  }
  tester.screenshot(2, "what I saw", true);
  run_until_settled(tester);
  EXPECT_EQ(tester.status().screenshots.stored, 1);

  run_until_settled(flooder);
  const tickrec_client_counts flood = flooder.status().screenshots;
  run_until([&] { return sink_.drops[{1, "client_link"}] == flood.dropped; });
  EXPECT_GT(flood.dropped, 0);
  EXPECT_EQ(sink_.offers.size(), flood.stored + 1);
  EXPECT_GT(std::ranges::count(sink_.offers, FakeSink::Importance::kRoutine,
                               &FakeSink::Offer::importance),
            0);
}

TEST_F(UploadReceiverTest, OneClientCannotFillTheUplinksBuffer) {
  sink_.stores_at_once = false;
  connect_raw(ticket(1)).send(screenshot(1, Step(1), Bytes(1'100'000, 'x')));
  EXPECT_EQ(raw_receipt(screenshot(2, Step(2), "one too many")), "client_quota");
  EXPECT_EQ(sink_.offers.size(), 1);
}

TEST_F(UploadReceiverTest, ARoutineScreenshotNeverCostsThatOfAPress) {
  sink_.stores_at_once = false;
  const Bytes image(3'000'000, 'x');
  connect_raw(ticket(1)).send(screenshot(1, Step(1), image) + screenshot(2, Step(2), image, true) +
                              screenshot(3, Step(3), image, true));
  EXPECT_EQ(raw_receipt(screenshot(4, Step(4), image, true)), "client_quota");
  EXPECT_EQ(sink_.offers.size(), 3);
}

TEST_F(UploadReceiverTest, AnEmptyScreenshotIsInvalid) {
  connect_raw(ticket(1));
  EXPECT_EQ(raw_receipt(screenshot(1, Step(1), "")), "invalid");
}

TEST_F(UploadReceiverTest, AnEndedRoomLeavesItsPortToTheNext) {
  const std::string address = room_.address;
  real_.run(listener_->drain(0s));
  const Listener next(real_, room_, sink_, {.listen = address});
  EXPECT_EQ(room_.address, address);
}

TEST_F(UploadReceiverTest, ARoomTakesItsAdvertisedPortOnceThatIsFree) {
  const std::string address = room_.address;
  FakeSink next_sink;
  const Listener next(real_, room_, next_sink, {.listen = address, .advertise = address});
  real_.run(listener_->drain(0s));
  Client& client = connect(ticket(1));
  client.screenshot(1, "image");
  run_until_settled(client);
  EXPECT_EQ(next_sink.offers.size(), 1);
}

TEST_F(UploadReceiverTest, AnUploadSentTwiceCountsOnce) {
  connect_raw(ticket(1));
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(raw_receipt(screenshot(1, Step(1), "image")), "");
    EXPECT_EQ(raw_receipt(screenshot(2, kNewestStep + 1, "of the future")), "invalid");
  }
  EXPECT_EQ(sink_.offers.size(), 1);
  EXPECT_EQ((sink_.drops[{1, "invalid"}]), 1);
}

TEST_F(UploadReceiverTest, AScreenshotCutShortIsSentAgainOrCounted) {
  const Bytes first = screenshot(1, Step(1), Bytes(40'000, 'x'));
  const Bytes second = screenshot(2, Step(2), Bytes(40'000, 'y'));
  const Bytes marker = screenshot(3, kNewestStep + 1, "");
  for (const Bytes& uploads : {first, second}) {
    connect_raw(ticket(1)).send(
        uploads.substr(0, 2 * sizeof(Upload::Header) + client::kMaxBodyBytes));
    ASSERT_EQ(raw_receipt(marker), "invalid");
  }
  connect_raw(ticket(1));
  EXPECT_EQ(raw_receipt(first), "");
  raw_.reset();
  real_.run(listener_->drain(60s));

  ASSERT_EQ(sink_.offers.size(), 1);
  EXPECT_EQ(sink_.offers[0].packed.objects.at(1).content(), Bytes(40'000, 'x'));
  EXPECT_EQ((sink_.drops[{1, "disconnected"}]), 1);
}

TEST_F(UploadReceiverTest, AScreenshotAnnouncedToADeadUplinkIsSentAgainOrCounted) {
  const Bytes uploads = screenshot(1, Step(1), "image");
  for (const uint32_t client : {1, 2}) {
    connect_raw(ticket(client)).send(uploads.substr(0, sizeof(Upload::Header)));
    ASSERT_EQ(raw_receipt(screenshot(2, kNewestStep + 1, "")), "invalid");
  }
  restart_listener();
  connect_raw(ticket(1));
  EXPECT_EQ(raw_receipt(uploads), "");
  raw_.reset();
  real_.run(listener_->drain(60s));

  EXPECT_EQ(sink_.offers.size(), 1);
  EXPECT_EQ((sink_.drops[{1, "disconnected"}]), 0);
  EXPECT_EQ((sink_.drops[{2, "disconnected"}]), 1);
}

TEST_F(UploadReceiverTest, MalformedFramesAreDroppedAndAnOversizedUploadEndsTheConnection) {
  connect_raw(ticket(1));
  const auto frames = [](uint64_t number, Bytes body) {
    return encode(Upload{{.number = number, .kind = Upload::Kind::kFrames}, std::move(body)});
  };
  EXPECT_EQ(raw_receipt(frames(1, "nonsense")), "invalid");
  EXPECT_EQ(raw_receipt(frames(2, Bytes(client::kMaxBodyBytes + 1, 'x'))), "hung up");
}

TEST_F(UploadReceiverTest, AnotherClientsKeyOrAnUnknownIdIsTurnedAway) {
  shared_memory::Ticket borrowed = ticket(1);
  borrowed.client = 2;
  for (const shared_memory::Ticket& bad : {borrowed, ticket(99)}) {
    raw_.emplace(client::SocketAddress::resolve(bad.address).front(), bad);
    run_until([&] { return !pump_raw(); });
    EXPECT_FALSE(raw_->established());
  }
}

}  // namespace
}  // namespace tickrec::client_uploads
