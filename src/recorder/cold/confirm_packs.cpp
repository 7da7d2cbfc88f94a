#include "recorder/cold/confirm_packs.hpp"

#include "os/scope.hpp"
#include "protocol/cold_copies.hpp"
#include "protocol/rpc.hpp"

namespace tickrec::recorder {
namespace {

constexpr os::Duration kAnswerTime = std::chrono::seconds(3);

}  // namespace

os::Task<std::vector<std::string>> confirm_packs(os::Host& host, protocol::DropSpares order,
                                                 unsigned copies) {
  os::Group<int, protocol::ConfirmPacks::Reply> calls(host.loop);
  for (int note = 0; note < order.packed_size(); ++note) {
    protocol::ConfirmPacks question;
    question.set_mark(order.mark());
    question.set_note(order.packed(note).note());
    *question.mutable_holds() = order.holds();
    for (const protocol::RecorderInfo& keeper : order.packed(note).keepers())
      calls.add(note, protocol::call(host, keeper.address(), question, kAnswerTime));
  }
  std::vector<std::vector<protocol::ConfirmPacks::Reply>> answers(order.packed_size());
  std::string why = "too few were asked";
  while (auto answer = co_await calls.next()) {
    if (answer->outcome) answers[answer->key].push_back(std::move(*answer->outcome));
    if (!answer->outcome) why = answer->outcome.error().what();
  }
  std::vector<std::string> places;
  for (const auto& of_note : answers) {
    protocol::Spread keys;
    size_t machines = copies;
    for (const protocol::ConfirmPacks::Reply& answer : of_note) {
      keys.add(answer.recorder());
      machines = std::min(machines, protocol::machines_of(answer.store(), copies));
    }
    if (keys.machines() < copies)
      fail(Cause::kUnavailable, "the hot copy stays, since its packs are not confirmed: {}", why);
    TICKREC_ASSERT(machines < copies && machines <= 2);
    std::ranges::move(protocol::places_of(of_note.front().store().id(), machines),
                      std::back_inserter(places));
  }
  co_return places;
}

}  // namespace tickrec::recorder
