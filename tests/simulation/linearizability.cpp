#include "simulation/linearizability.hpp"

#include <algorithm>
#include <boost/dynamic_bitset.hpp>

#include "base/fmt.hpp"

namespace tickrec::simulation {
namespace {

using Set = boost::dynamic_bitset<>;

constexpr size_t kMostPrefixes = 300'000;

// The start of an order: the operations in it, and the state that they leave.
struct Prefix {
  Set answered;
  Set unanswered;
  Registers state;
};

// Which to try first, of two prefixes that explain as many answers in a row.
enum class Preference { kFewestOperations, kMostAnswers };

// Goes on from the prefix that explains the most answers in a row. One that needs more unanswered
// operations than another to reach the same place can explain no more.
class Search {
 public:
  Search(std::vector<Operation> history, Preference preference) : preference_(preference) {
    std::ranges::stable_sort(history, {}, &Operation::ended);
    for (Operation& operation : history)
      (operation.answered ? answered_ : unanswered_).push_back(std::move(operation));
  }

  std::optional<std::string> run() {
    Prefix longest{Set(answered_.size()), Set(unanswered_.size())};
    queue(longest);
    for (size_t tried = 0; !waiting_.empty() && tried < kMostPrefixes; ++tried) {
      const Prefix prefix = std::move(waiting_.extract(waiting_.begin()).mapped());
      if (prefix.answered.all()) return std::nullopt;
      if (!is_new(prefix)) continue;
      if (explained(prefix) > explained(longest)) longest = prefix;
      for (Prefix& longer : extend(prefix)) queue(std::move(longer));
    }
    std::string state;
    for (const auto& [key, value] : longest.state) state += fmt::format(" {}={}", key, value);
    const Operation& stuck = first_to_end(longest);
    const std::chrono::duration<double> time = stuck.ended.time_since_epoch();
    return fmt::format("\"{}\" at {:.3f} s cannot follow{}{}", stuck.text, time.count(),
                       state.empty() ? " the start" : state,
                       gave_up() ? ", in the orders that there was time for" : "");
  }

  // After a run that found no order: whether some were left untried.
  bool gave_up() const { return !waiting_.empty(); }

 private:
  size_t explained(const Prefix& prefix) const {
    return std::min((~prefix.answered).find_first(), answered_.size());
  }
  const Operation& first_to_end(const Prefix& prefix) const { return answered_[explained(prefix)]; }

  void queue(Prefix prefix) {
    const size_t answers = prefix.answered.count();
    const size_t cost = preference_ == Preference::kFewestOperations
                            ? prefix.unanswered.count() + answers
                            : (prefix.unanswered.count() + 1) * answered_.size() - answers;
    const std::pair turn(answered_.size() - explained(prefix), cost);
    waiting_.emplace(turn, std::move(prefix));
  }

  bool is_new(const Prefix& prefix) {
    std::vector<Set>& ways = seen_[{prefix.answered, prefix.state}];
    const auto is_as_short = [&](const Set& way) { return way.is_subset_of(prefix.unanswered); };
    if (std::ranges::any_of(ways, is_as_short)) return false;
    ways.push_back(prefix.unanswered);
    return true;
  }

  bool loses_a_needed_value(Registers before, Prefix& after) const {
    for (size_t index = 0; index < answered_.size(); ++index) {
      if (after.answered[index]) continue;
      for (const auto& [key, value] : answered_[index].needs) {
        if (before[key] == value && after.state[key] != value) return true;
        if (before[key] != value && after.state[key] == value &&
            is_replaced_before(answered_[index].began, key, after))
          return true;
      }
    }
    return false;
  }

  bool is_replaced_before(os::Time time, const std::string& key, const Prefix& prefix) const {
    for (size_t index = 0; index < answered_.size() && answered_[index].ended < time; ++index) {
      if (!prefix.answered[index] && answered_[index].replaces.contains(key)) return true;
    }
    return false;
  }

  std::vector<Prefix> extend(const Prefix& prefix) const {
    std::vector<Prefix> longer;
    const os::Time latest_start = first_to_end(prefix).ended;
    const auto add = [&](const Operation& operation, size_t index) {
      if (operation.began > latest_start) return false;
      Prefix next = prefix;
      (operation.answered ? next.answered : next.unanswered).set(index);
      if (!operation.apply(next.state) || loses_a_needed_value(prefix.state, next)) return false;
      std::erase_if(next.state, [](const auto& entry) { return entry.second.empty(); });
      longer.push_back(std::move(next));
      return true;
    };
    std::map<std::string, os::Time> last_begun;  // By kind.
    for (size_t index = 0; index < answered_.size(); ++index) {
      const Operation& operation = answered_[index];
      if (prefix.answered[index]) {
        last_begun[operation.kind] = std::max(last_begun[operation.kind], operation.began);
      } else if (add(operation, index) && operation.only_reads &&
                 longer.back().state == prefix.state) {
        return {longer.back()};  // Nothing is gained by putting it off.
      }
    }
    for (size_t index = 0; index < unanswered_.size(); ++index) {
      const Operation& operation = unanswered_[index];
      const auto came_later = [&](const auto& kind) { return last_begun[kind] > operation.ended; };
      if (!prefix.unanswered[index] && std::ranges::none_of(operation.would_undo, came_later))
        add(operation, index);
    }
    return longer;
  }

  const Preference preference_;
  std::vector<Operation> answered_;  // Both in the order of their ends.
  std::vector<Operation> unanswered_;
  std::multimap<std::pair<size_t, size_t>, Prefix> waiting_;
  std::map<std::pair<Set, Registers>, std::vector<Set>> seen_;
};

}  // namespace

std::optional<std::string> find_unexplained(std::vector<Operation> history) {
  Search search(history, Preference::kFewestOperations);
  std::optional<std::string> unexplained = search.run();
  if (!unexplained || !search.gave_up()) return unexplained;
  // When an outage ends, the first change to be answered may have to follow twenty others.
  return Search(std::move(history), Preference::kMostAnswers).run();
}

}  // namespace tickrec::simulation
