#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "gateway/hooks/event_names.hpp"
#include "gateway/hooks/retry_after.hpp"
#include "gateway/hooks/signature.hpp"
#include "gateway/small_cluster.hpp"
#include "ledger/hook_rows.hpp"
#include "sim/web.hpp"

namespace tickrec::gateway {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

class Webhooks : public testing::SmallCluster {
 protected:
  struct Receiver {
    std::function<sim::Web::Answer(const std::string& from, const std::string& mark)> answer;
    std::map<std::string, std::string> mark_by_id;  // Of the events that it has taken.
    std::vector<std::string> taken;                 // Their marks, with repeats.
    size_t attempts = 0;
  };

  Webhooks() {
    for (const char* name : {"east", "west"}) start_courier(name);
    universe.run_for(2 * kSettle);
  }

  void start_courier(const std::string& name) {
    sim::Process& process = restart(name);
    auto& web = process.start<sim::Web>(process.host().loop,
                                        std::bind_front(&Webhooks::receive, this, name));
    const GatewayOptions options{.listen = name + ":1", .peers = {"east:1", "west:1"}};
    process.start<Gateway>(process.host(), options, process.gatekeeper())
        .hooks()
        .start_delivering(web, "https://" + name);
  }

  sim::Web::Answer receive(const std::string& from, const http::Call& call) {
    Receiver& receiver = receivers.at(call.url);
    const auto data = nlohmann::json::parse(call.body)["data"];
    const std::string mark = data.contains("mark") ? data["mark"]["id"] : "";
    const sim::Web::Answer answer = receiver.answer(from, mark);
    ++receiver.attempts;
    if (answer.reply && answer.reply->ok() && !mark.empty()) {
      receiver.mark_by_id[call.headers.at("webhook-id")] = mark;
      receiver.taken.push_back(mark);
    }
    return answer;
  }

  static sim::Web::Answer with(int status, os::Duration after = 20ms) {
    return {http::Reply{status}, after};
  }
  static auto always(sim::Web::Answer answer) {
    return [answer](const std::string&, const std::string&) { return answer; };
  }

  Receiver& add_hook(decltype(Receiver::answer) answer) {
    const std::string url = fmt::format("https://receiver-{}/", receivers.size());
    EXPECT_TRUE(ask(adding(parse_hook(url, "", "", {}), user.host().random)));
    return receivers[url] = {std::move(answer)};
  }
  std::vector<std::string> save_marks(size_t count, os::Duration apart = {}) {
    std::vector<std::string> marks;
    for (; marks.size() < count; universe.run_for(apart))
      marks.push_back(save_mark({"a", "b", "c"}));
    return marks;
  }
  protocol::HookState state(int hook = 0) {
    return ask(protocol::ListHooks())->hooks(hook).state();
  }
  std::vector<std::string> warnings() {
    const auto status = *ask(protocol::GetStatus());
    return {status.warnings().begin(), status.warnings().end()};
  }

  std::map<std::string, Receiver> receivers;
};

TEST(Signature, IsThatOfTheReferenceLibrary) {
  const http::Fields headers = signed_headers("msg_1", 1'700'000'000'999, "{}", Bytes(32, 'k'));
  EXPECT_EQ(headers.at("webhook-timestamp"), "1700000000");
  EXPECT_EQ(headers.at("webhook-signature"), "v1,3sOcjp9LSFloZNG4djSBtbk6gHDplP0wungD5l+W7DU=");
}

TEST(RetryAfter, IsSecondsOrADateAndAtMostAnHour) {
  const auto asked_s = [](http::Fields headers) {
    constexpr int64_t kNowUnixMs = 1'699'170'000'000;  // 07:40 on 5 November 2023.
    return retry_after_ms({503, std::move(headers)}, kNowUnixMs) / 1000;
  };
  for (const char* text : {"90", "Sun, 05 Nov 2023 07:41:30 GMT", "Sunday, 05-Nov-23 07:41:30 GMT",
                           "Sun Nov  5 07:41:30 2023"})
    EXPECT_EQ(asked_s({{"retry-after", text}}), 90U) << text;
  for (const char* text : {"3601", "99999999999999999999999", "Mon, 06 Nov 2023 07:40:00 GMT"})
    EXPECT_EQ(asked_s({{"retry-after", text}}), 3600U) << text;
  for (const char* text : {"", "soon", "-5", "Sun, 05 Nov 2023 07:39:00 GMT"})
    EXPECT_EQ(asked_s({{"retry-after", text}}), 0U) << text;
  EXPECT_EQ(asked_s({{"retry-after", "Sun, 05 Nov 2023 03:00:20 GMT"},
                     {"date", "Sun, 05 Nov 2023 03:00:00 GMT"}}),
            20U);
}

TEST_F(Webhooks, SendEachEventOnceWhileNothingFails) {
  const Receiver& receiver = add_hook(always(with(200)));
  const std::vector<std::string> marks = save_marks(300, 10ms);
  universe.run_for(5s);
  EXPECT_THAT(receiver.taken, ::testing::UnorderedElementsAreArray(marks));
  EXPECT_EQ(state().waiting_bytes(), 0U);
}

TEST_F(Webhooks, MakeNoChangesWhileNothingWaits) {
  add_hook(always(with(200)));
  save_marks(1);
  universe.run_for(5s);
  hold_back([](const std::string&, const ledger::Change& change) { return change.has_deliver(); });
  universe.run_for(1min);
  EXPECT_THAT(held_back, IsEmpty());
}

TEST_F(Webhooks, AreNotHeldUpByAnothersSlowReceiver) {
  add_hook(always({.after = 1h}));
  const Receiver& quick = add_hook(always(with(200)));
  for (size_t marks = 1; marks <= 40; ++marks) {
    save_marks(1, 2s);
    ASSERT_EQ(quick.taken.size(), marks);
  }
}

TEST_F(Webhooks, WaitOutAnOutageQuietlyAndSaySo) {
  Receiver& receiver = add_hook(always({}));
  const std::vector<std::string> marks = save_marks(100);
  universe.run_for(10min);
  EXPECT_LT(receiver.attempts, 30U);
  EXPECT_EQ(state().waiting(), marks.size());
  EXPECT_THAT(warnings(), Contains(HasSubstr("has been failing")));
  receiver.answer = always(with(200));
  universe.run_for(70s);
  EXPECT_THAT(receiver.taken, ::testing::UnorderedElementsAreArray(marks));
  EXPECT_EQ(state().failure(), "");
  EXPECT_THAT(warnings(), Not(Contains(HasSubstr("hook"))));
}

TEST_F(Webhooks, AreSaidToFailThoughNoGatewayLivesToSeeIt) {
  add_hook(always({.after = 1h}));
  save_marks(1);
  for (int round = 0; round < 8; ++round) {
    universe.run_for(10s);
    for (const char* name : {"east", "west"}) start_courier(name);
  }
  universe.run_for(2 * kSettle);
  EXPECT_THAT(warnings(), Contains(HasSubstr("has been failing")));
}

TEST_F(Webhooks, GoPastAnEventThatIsRefusedAndKeepTryingIt) {
  std::string refused;
  const Receiver& receiver = add_hook([&](const std::string&, const std::string& mark) {
    return with(mark == refused ? 400 : 200);
  });
  refused = save_marks(1)[0];
  for (size_t marks = 1; marks <= 20; ++marks) {
    save_marks(1, 3s);
    ASSERT_EQ(receiver.taken.size(), marks);
  }
  EXPECT_THAT(state().failure(), HasSubstr("400"));
  refused.clear();
  universe.run_for(2min);
  EXPECT_EQ(receiver.taken.size(), 21U);
}

TEST_F(Webhooks, GoPastAnEventThatHangsItsReceiver) {
  std::string fatal;
  const Receiver& receiver = add_hook(
      [&](const std::string&, const std::string& mark) { return with(mark == fatal ? 504 : 200); });
  fatal = save_marks(1)[0];
  universe.run_for(5s);
  save_marks(3);
  universe.run_for(10min);
  EXPECT_EQ(receiver.taken.size(), 3U);
}

TEST_F(Webhooks, AreSentByTheGatewayThatHasAWay) {
  for (const std::string cut_off : {"east", "west"}) {
    const Receiver& receiver = add_hook([cut_off](const std::string& from, const std::string&) {
      return from == cut_off ? sim::Web::Answer() : with(200);
    });
    save_marks(5, 2s);
    universe.run_for(10s);
    EXPECT_EQ(receiver.taken.size(), 5U);
  }
}

TEST_F(Webhooks, HeedRetryAfter) {
  sim::Web::Answer busy = with(429);
  busy.reply->headers["retry-after"] = "120";
  const Receiver& receiver = add_hook(always(busy));
  save_marks(1, 110s);
  EXPECT_EQ(receiver.attempts, 1U);
  universe.run_for(20s);
  EXPECT_EQ(receiver.attempts, 2U);
}

TEST_F(Webhooks, StopAt410UntilATestPasses) {
  Receiver& receiver = add_hook(always(with(410)));
  save_marks(2, 5min);
  EXPECT_EQ(receiver.attempts, 1U);
  receiver.answer = always(with(200));
  protocol::TestHook test;
  test.set_id(state().id());
  EXPECT_EQ(ask(test)->failure(), "");
  universe.run_for(3s);
  EXPECT_EQ(receiver.taken.size(), 2U);
}

TEST_F(Webhooks, KeepTheirSecretsFromWhoeverReadsTheLedger) {
  add_hook(always(with(200)));
  protocol::ReadLedger everything;
  everything.add_ranges()->set_end("\xff");
  const Bytes rows = ask(everything, "a")->SerializeAsString();
  EXPECT_THAT(rows, HasSubstr(ledger::hook_key(state().id())));
  EXPECT_THAT(rows, Not(HasSubstr("receiver-0")));
}

TEST_F(Webhooks, ReachTheirReceiverThroughKillsPausesAndCuts) {
  os::Random& random = universe.random();
  Receiver& receiver = add_hook([&](const std::string&, const std::string&) {
    constexpr std::array kStatuses{200, 200, 200, 200, 200, 200, 500, 503};
    return with(kStatuses.at(random.below(kStatuses.size())), random.up_to(3s));
  });
  std::set<std::string> saved;
  const auto go_on = [&] {
    std::ranges::copy(save_marks(8, 1s), std::inserter(saved, saved.end()));
  };
  for (int round = 0; round < 24; ++round) {
    const std::string gateway = random.below(2) == 0 ? "east" : "west";
    const std::string keeper(1, static_cast<char>('d' + random.below(3)));
    if (round % 3 == 0) {
      running.erase(gateway);
      go_on();
      start_courier(gateway);
    } else if (round % 3 == 1) {
      running.at(gateway).pause();
      running.erase(keeper);
      go_on();
      running.at(gateway).resume();
      start_recorder(keeper);
    } else {
      cut({gateway.c_str()}, {"a", "b", "c", "d", "e", "f"});
      go_on();
      universe.wires.heal();
    }
  }
  receiver.answer = always(with(200));
  universe.run_for(12min);
  EXPECT_EQ(std::set(receiver.taken.begin(), receiver.taken.end()), saved);
  EXPECT_EQ(receiver.mark_by_id.size(), saved.size());
  EXPECT_EQ(state().delivered(), saved.size());
}

}  // namespace
}  // namespace tickrec::gateway
