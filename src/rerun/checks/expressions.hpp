#pragma once

#include <string_view>
#include <vector>

namespace tickrec::rerun {

bool is_among(std::string_view token, std::initializer_list<std::string_view> tokens);
bool is_comparison(std::string_view token);
bool is_bitwise(std::string_view token);

// Where the expressions of a Lua source begin and end. The source must compile, and outlive this.
class Expressions {
 public:
  // Of tokens. `end` is just past the last.
  struct Range {
    size_t first, end;
  };

  explicit Expressions(std::string_view source);

  size_t size() const { return tokens_.size(); }
  // Empty outside the source.
  std::string_view at(size_t index) const { return index < size() ? tokens_[index] : ""; }
  // The other end of a pair of brackets or of a block. Any other token is its own.
  size_t partner(size_t index) const { return partners_.at(index); }
  bool is_in_table(size_t index) const { return are_in_table_.at(index); }

  // The expression that begins there, in the parts that `and` and `or` join. None for a keyword
  // that begins no expression.
  std::vector<Range> operands_from(size_t first) const;
  // What a `not` before that token takes.
  Range negated_from(size_t first) const;
  // The first token of such as `a.b[c]` or `f(x).y`, given its last.
  size_t start_of_path(size_t last) const;
  // Those that are in no brackets of the range.
  std::vector<std::string_view> operators_in(Range range) const;

 private:
  bool ends_value(size_t index) const;
  bool ends_before(size_t index, size_t first) const;

  std::vector<std::string_view> tokens_;
  std::vector<size_t> partners_;
  std::vector<bool> are_in_table_;
};

}  // namespace tickrec::rerun
