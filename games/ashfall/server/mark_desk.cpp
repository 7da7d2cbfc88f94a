#include "server/mark_desk.hpp"

#include <fmt/format.h>

#include <sstream>

namespace ashfall {
namespace {

constexpr size_t kRememberedAnswers = 4096;

Json refusal(const std::string& reason, const std::string& text) {
  return {{"refused", reason}, {"text", text}};
}

Json describe(const tickrec::Room::Answer& answer) {
  if (answer.outcome == TICKREC_REFUSED) return refusal(answer.reason, answer.text);
  Json holders = Json::array();
  std::istringstream list(answer.holders);
  for (std::string holder; std::getline(list, holder, ',');) holders.push_back(holder);
  return {{"mark", answer.mark},
          {"step", answer.step},
          {"first_step", answer.first_step},
          {"last_step", answer.last_step},
          {"shortened", answer.outcome == TICKREC_SHORTENED ? Json(answer.reason) : Json()},
          {"text", answer.text},
          {"holders", holders}};
}

}  // namespace

void MarkDesk::press(uint32_t client, const std::string& tester, const Packet& packet) {
  const Key key{client, packet.number};
  const auto [entry, is_new] = presses_.try_emplace(key, Press{.arrived = Clock::now()});
  const std::string& answer = entry->second.answer;
  send_(client,
        {answer.empty() ? Packet::Kind::kPending : Packet::Kind::kAnswer, key.second, answer});
  if (!is_new) return;
  console_.report({{"event", "press"}, {"press", packet.number}, {"client", client}});
  try {
    const Json request = Json::parse(packet.body);
    // This port may have had another room a moment ago, whose steps had the same numbers.
    if (const std::string seen = request.value("session", "");
        !seen.empty() && seen != room_.session()) {
      return settle(
          key, refusal("ended",
                       fmt::format(
                           "That room has ended. An engineer can still mark step {} of session {}.",
                           request.at("step").get<uint64_t>(), seen)));
    }
    room_.mark({.client = client,
                .number = packet.number,
                .step = request.at("step"),
                .lead_steps = request.value("lead_steps", 0U),
                .note = request.value("note", ""),
                .tester = tester,
                .tags = request.value("tags", std::vector<std::string>())});
  } catch (const std::exception& error) {
    settle(key, refusal("invalid", error.what()));
  }
}

void MarkDesk::deliver_answers() {
  while (const auto answer = room_.next_answer())
    settle({answer->client, answer->number}, describe(*answer));
}

void MarkDesk::settle(Key key, const Json& answer) {
  const auto entry = presses_.find(key);
  if (entry == presses_.end() || !entry->second.answer.empty()) return;
  Press& press = entry->second;
  const std::chrono::duration<double, std::micro> took = Clock::now() - press.arrived;
  press.answer = to_text(answer);
  send_(key.first, {Packet::Kind::kAnswer, key.second, press.answer});

  Json event{{"event", "answer"}, {"press", key.second}, {"client", key.first}};
  event.update(answer);
  event["ack_us"] = took.count();
  console_.report(event, answer.contains("mark")
                             ? fmt::format("Client {} pressed F8: saved as {} in {:.0f} ms",
                                           key.first, answer.value("mark", ""), took.count() / 1000)
                             : fmt::format("Client {} pressed F8: refused ({})", key.first,
                                           answer.value("refused", "")));

  answered_.push_back(key);
  if (answered_.size() <= kRememberedAnswers) return;
  presses_.erase(answered_.front());
  answered_.pop_front();
}

}  // namespace ashfall
