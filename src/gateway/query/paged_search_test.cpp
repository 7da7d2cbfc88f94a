// Searches of marks that are on disk, against a plain reading of whole marks in memory.
#include <gmock/gmock.h>

#include <sstream>

#include "gateway/fake_fleet.hpp"
#include "gateway/index/find_text.hpp"
#include "gateway/query/search.hpp"
#include "gateway/query/summaries.hpp"
#include "protocol/edit_keys.hpp"
#include "protocol/mark_tags.hpp"

namespace tickrec::gateway {
namespace {

using namespace testing;
using protocol::MarkFilter;
using protocol::MarkSummary;

constexpr size_t kRecorders = 6;
constexpr std::array kTexts{"Gate",   "gateway", "ダメージが入らない", "メージ", "STRASSE",
                            "straße", "café",    "cafe\u0301",         "e",      "a b",
                            "none",   ""};

bool matches(const MarkFilter& filter, const Mark& mark) {
  const bool has_state = filter.states().empty()
                             ? mark.state && mark.state != MarkSummary::RELEASED
                             : mark.state && std::ranges::count(filter.states(), *mark.state) > 0;
  std::istringstream text(fold_case(filter.text()));
  for (std::string word; text >> word;) {
    const bool is_id = word.size() >= 8 && (mark.id.hex().starts_with(word) ||
                                            to_hex(mark.session.id()).starts_with(word));
    if (!is_id && words_of(mark).find(word) == std::string::npos) return false;
  }
  for (const auto& [key, value] : filter.facts()) {
    const std::string_view fact = mark.fact(key);
    if (fact != value && !(value.empty() && fact == "none") &&
        !(key == "proof" && fact.starts_with(value + ":")))
      return false;
  }
  const auto is_holder = [&](const Recorder* one) {
    return one->info.machine() == filter.holder();
  };
  const protocol::Tags tags = protocol::tags_of(mark.info, mark.fact(protocol::kTagEditsKey));
  return has_state && mark.id.hex().starts_with(filter.mark()) &&
         to_hex(mark.session.id()).starts_with(filter.session()) &&
         (filter.tester().empty() || filter.tester() == mark.info.tester()) &&
         (filter.tag().empty() || std::ranges::count(tags, filter.tag()) > 0) &&
         (filter.holder().empty() || std::ranges::any_of(mark.holders(), is_holder));
}

// `index` keeps all in memory, and `paged` hears the same.
struct PagedSearch : ::testing::TestWithParam<size_t>, FakeFleet {
  PagedSearch() {
    for (size_t i = 0; i < kRecorders; ++i)
      recorders.emplace_back(random, fmt::format("m{}", i), fmt::format("z{}", i % 3));
  }

  std::string any_text() { return kTexts.at(random.below(kTexts.size())); }
  std::string any_value() { return random.below(4) == 0 ? long_value : any_text(); }
  const format::Hold& any_hold() { return holds[random.below(holds.size())]; }
  void hear_row(const Bytes& key, const std::optional<Bytes>& value) {
    for (Index* each : {&index, &paged}) each->hear_row(key, value);
  }
  void pass_a_second() {
    universe.run_for(1s);
    for (FakeRecorder& recorder : recorders) {
      if (recorder.silent) continue;
      const protocol::Inventory inventory = recorder.take_inventory();
      for (Index* each : {&index, &paged}) each->hear(inventory, true);
    }
    for (Index* each : {&index, &paged}) each->check_presence();
  }

  void add(const format::Hold& hold) {
    const size_t first = random.below(kRecorders);
    for (size_t copy = random.below(8) == 0 ? 1 : 0; copy < 3; ++copy)
      recorders[(first + copy) % kRecorders].add(hold);
    holds.push_back(hold);
  }
  void add_mark() {
    format::Hold hold = fake_hold(random, fake_session(random), any_text() + any_text());
    hold.mutable_mark()->set_made_unix_ms(static_cast<int64_t>(random.below(50)));
    hold.mutable_mark()->set_tester(any_text());
    hold.mutable_mark()->add_tags(any_text());
    add(hold);
  }
  void change_something() {
    const format::Hold hold = any_hold();
    const MarkId id(hold.mark().id());
    FakeRecorder& recorder = recorders[random.below(kRecorders)];
    ledger::EditRow edit;
    switch (random.below(8)) {
      case 0:
        return add(follow_up(random, hold, format::Hold::AFTERMATH));
      case 1: {
        format::Hold wider = follow_up(random, hold, format::Hold::WIDENED);
        *wider.mutable_steps() = format::to_steps({Step(0), Step(1000 + random.below(3))});
        return add(wider);
      }
      case 2:
        return recorder.next.add_dropped_holds(hold.id());
      case 3:
        return hear_row(ledger::bin_key(id),
                        random.below(2) == 0 ? std::optional(Bytes()) : std::nullopt);
      case 4:
        edit.set_key("proof");
        edit.set_value(random.below(2) == 0 ? "verified" : "diverged: " + any_value());
        break;
      case 5:
        edit.set_key(protocol::kTagEditsKey);
        edit.set_value("+" + any_text());
        break;
      default:
        edit.set_key("owner");
        edit.set_value(any_value());
    }
    hear_row(ledger::edits_prefix(id) + ledger::big_endian(++edits), edit.SerializeAsString());
  }

  MarkFilter any_filter() {
    MarkFilter filter;
    const auto sometimes = [&] { return random.below(6) == 0; };
    if (sometimes()) filter.set_text(any_text() + " " + any_text());
    if (sometimes()) filter.set_text(to_hex(any_hold().session().id()).substr(0, 9));
    if (sometimes()) filter.set_tester(any_text());
    if (sometimes()) filter.set_tag(any_text());
    if (sometimes()) filter.set_mark(to_hex(any_hold().mark().id()).substr(0, random.below(3)));
    if (sometimes())
      filter.set_session(to_hex(any_hold().session().id()).substr(0, random.below(3)));
    if (sometimes()) filter.set_holder(fmt::format("m{}", random.below(kRecorders)));
    if (sometimes()) (*filter.mutable_facts())["owner"] = any_value();
    if (sometimes()) (*filter.mutable_facts())["proof"] = sometimes() ? "diverged" : "verified";
    if (sometimes()) filter.add_states(static_cast<MarkState>(random.below(4)));
    return filter;
  }

  size_t check(const MarkFilter& filter) {
    std::map<std::pair<int64_t, MarkId>, const Mark*, std::greater<>> wanted;
    for (const format::Hold& hold : holds) {
      const Mark* mark = index.marks().find(MarkId(hold.mark().id()));
      if (mark != nullptr && matches(filter, *mark))
        wanted[{mark->info.made_unix_ms(), mark->id}] = mark;
    }
    protocol::SearchMarks request;
    *request.mutable_filter() = filter;
    request.set_limit(100);
    auto next = wanted.begin();
    do {
      const protocol::SearchMarks::Reply page = search(paged, request, {universe.now()});
      EXPECT_EQ(page.total(), wanted.size());
      for (const MarkSummary& found : page.marks()) {
        if (next == wanted.end()) return ADD_FAILURE() << "too many", 0;
        const MarkSummary expected = summarize(*next++->second);
        EXPECT_EQ(found.mark().id(), expected.mark().id());
        EXPECT_EQ(found.state(), expected.state());
        EXPECT_EQ(found.holders_size(), expected.holders_size());
        EXPECT_EQ(found.facts_size(), expected.facts_size());
      }
      request.set_after(page.next());
    } while (!request.after().empty());
    EXPECT_EQ(next, wanted.end());
    return wanted.size();
  }

  const std::string long_value = std::string(100, 'x');
  Index paged{process.host().loop,
              3,
              protocol::kTombstoneRecency,
              {},
              {.marks = 0, .sessions = 0, .card_bytes = GetParam(), .page_bytes = 0}};
  std::vector<format::Hold> holds;
  uint64_t edits = 0;
};

TEST_P(PagedSearch, FindsWhatAReadingOfEveryMarkFinds) {
  size_t found = 0;
  for (int second = 0; second < 60 && !HasFailure(); ++second) {
    for (int count = 0; count < 10; ++count) add_mark();
    pass_a_second();
    for (int count = 0; count < 20; ++count) change_something();
    FakeRecorder& recorder = recorders[random.below(kRecorders)];
    if (second % 3 == 0) recorder.silent = !recorder.silent;
    if (second % 20 == 19) recorder.restart();
    pass_a_second();
    ASSERT_EQ(paged.marks().in_memory(), 0);
    for (int count = 0; count < 10; ++count) found += check(any_filter());
  }
  EXPECT_GT(found, 10'000);
}

// No card stays in memory, a block or two do, or all.
INSTANTIATE_TEST_SUITE_P(CardBytes, PagedSearch, ::testing::Values(0, 40'000, 10'000'000));

TEST(FindText, FindsWhatTheStandardLibraryFinds) {
  sim::SeededRandom random(1);
  const auto text_of = [&](size_t size) {
    std::string text;
    while (text.size() < size) text += "ab\xe3"[random.below(3)];
    return text;
  };
  for (int tries = 0; tries < 10'000; ++tries) {
    const std::string text = text_of(random.below(100));
    const std::string part = text_of(1 + random.below(6));
    const size_t from = random.below(text.size() + 1);
    ASSERT_EQ(find_text(text, part, from), text.find(part, from));
  }
}

}  // namespace
}  // namespace tickrec::gateway
