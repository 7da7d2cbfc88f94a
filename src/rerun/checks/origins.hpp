#pragma once

#include <map>
#include <set>

#include "rerun/checks/expressions.hpp"

namespace tickrec::rerun {

// Where the values of a check's expressions can come from, as far as its source shows. Variables
// and fields are known by their names alone, so it errs towards too many origins.
class Origins {
 public:
  // Of the world's fields and the check's variables, and these two.
  using Names = std::set<std::string_view>;
  // An element, a parameter or a call's result.
  static constexpr std::string_view kAny = "*";
  // What `&` and its like give, or a packet's bytes.
  static constexpr std::string_view kBits = "&";

  // That must outlive it.
  explicit Origins(const Expressions& source);

  // Empty for what the check itself makes: a literal, a count, a key, a sum or a comparison.
  Names of(Expressions::Range operand) const;
  // The fields that are only ever compared, calculated with, printed or used as keys, so that kAny
  // is none of them.
  const Names& consumed_fields() const { return consumed_; }
  // The variable or field that is given that very expression. Empty if there is none.
  std::string_view target_of(size_t first) const;

 private:
  void add_direct(Expressions::Range operand, Names& names) const;
  void add_results(size_t first, Names& names) const;
  void read_assignment(size_t equals);
  void read_variables(size_t keyword);

  const Expressions& source_;
  std::map<std::string_view, Names> assigned_;
  std::map<size_t, std::string_view> targets_;
  Names consumed_;
};

}  // namespace tickrec::rerun
