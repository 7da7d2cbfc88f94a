#pragma once

#include "gateway/index/index.hpp"

namespace tickrec::gateway {

// Judges marks by a filter: what their likeness tells once for each group, and the rest by their
// cards. It is good until the index changes.
class MarkMatcher {
 public:
  // Both must outlive it. Throws kInvalid.
  MarkMatcher(const protocol::MarkFilter& filter, const Index& index, const Now& now);

  // Visits the card of each mark that matches by date. It has its details if those are asked for.
  void for_each(bool with_details, const MarkTable::Visit& visit) const;
  // As far as the filter asks for that.
  bool is_age_sure(const Card& card) const;
  bool matches(const Mark& mark) const;
  // As Mark::fact(). It is valid until the next call, or the next card.
  std::string_view fact(const Card& card, std::string_view key) const;

 private:
  bool needs_details() const;
  std::string_view most_telling_text() const;
  bool has_state(std::optional<MarkState> state) const;
  bool asks_for_holders() const;
  bool has_holders(const Mark& mark) const;
  bool is_short_without(const Mark& mark) const;
  bool matches_by_date(const Card& card) const;
  bool has_words(const Card& card) const;
  bool has_ids(const Card& card) const;
  bool has_names(const Card& card) const;
  bool has_age(const Card& card) const;
  bool has_facts(const Card& card) const;

  struct Word {
    std::string text;
    bool may_be_an_id = false;
  };

  const protocol::MarkFilter& filter_;
  const Index& index_;
  Now now_;
  Prefix<MarkId> mark_;
  Prefix<SessionId> session_;
  Prefix<BuildId> build_;
  std::string folded_tag_;
  std::vector<Word> words_;
  std::vector<std::pair<std::string, std::string>> facts_;
  mutable std::string long_fact_;
};

// Whether `name` is its machine, its address, its host or the start of its id.
bool is_called(const protocol::RecorderInfo& recorder, const std::string& name);

}  // namespace tickrec::gateway
