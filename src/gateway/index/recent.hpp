#pragma once

#include <list>
#include <unordered_map>
#include <utility>

namespace tickrec::gateway {

// Values by id, in the order in which they were last found. They never move in memory.
template <typename Id, typename Value>
class Recent {
 public:
  // Or null. It becomes the most recent.
  Value* find(const Id& id) {
    const auto found = places_.find(id);
    if (found == places_.end()) return nullptr;
    values_.splice(values_.end(), values_, found->second);
    return &*found->second;
  }
  // The same, but the order stays.
  Value* peek(const Id& id) {
    const auto found = places_.find(id);
    return found == places_.end() ? nullptr : &*found->second;
  }
  // It must be new.
  Value& add(const Id& id) { return *(places_[id] = values_.emplace(values_.end())); }
  void erase(Id id) { values_.erase(places_.extract(id).mapped()); }
  std::list<Value> take_all() {
    places_.clear();
    return std::exchange(values_, {});
  }

  size_t size() const { return values_.size(); }
  // The least recent comes first.
  auto begin() { return values_.begin(); }
  auto end() { return values_.end(); }

 private:
  std::list<Value> values_;
  std::unordered_map<Id, typename std::list<Value>::iterator> places_;
};

}  // namespace tickrec::gateway
