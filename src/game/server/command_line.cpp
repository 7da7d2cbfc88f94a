// getopt() and its kin. libc's keep their place, and their four variables, outside the world.
#include <getopt.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <string_view>
#include <utility>

extern "C" {
char* __wrap_optarg = nullptr;
int __wrap_optind = 1;
int __wrap_opterr = 1;
int __wrap_optopt = '?';
}

namespace tickrec::ingame {
namespace {

// The rest of a word such as -abc.
char* unread_letters = nullptr;
// The operands that have been passed over, and are moved behind each option that follows.
int first_operand = 1;
int operands_end = 1;

class OptionReader {
 public:
  OptionReader(int count, char** words, const char* letters, const option* names, int* index)
      : count_(count), words_(words), letters_(letters), names_(names), index_(index) {
    if (*letters_ == '+' || *letters_ == '-') order_ = *letters_++;
  }

  int next(bool takes_one_dash) {
    __wrap_optarg = nullptr;
    if (at_ == 0) at_ = first_operand = operands_end = 1, unread_letters = nullptr;
    if (unread_letters != nullptr) return read_letter();
    if (!find_word()) return -1;
    char* const word = words_[at_];
    if (is_operand(word)) return order_ == '-' ? (__wrap_optarg = words_[at_++], 1) : -1;
    if (names_ != nullptr && word[1] == '-') return read_name(word + 2);
    const bool is_letter = std::strchr(letters_, word[1]) != nullptr;
    if (names_ != nullptr && takes_one_dash &&
        (!is_letter || (word[2] != '\0' && option_named(word + 1) != nullptr)))
      return read_name(word + 1);
    unread_letters = word + 1;
    return read_letter();
  }

 private:
  static bool is_operand(const char* word) { return word[0] != '-' || word[1] == '\0'; }

  void move_operands() const {
    std::rotate(words_ + first_operand, words_ + operands_end, words_ + at_);
    first_operand += at_ - std::exchange(operands_end, at_);
  }

  // False once the options are over.
  bool find_word() {
    if (at_ > count_) return false;
    operands_end = std::min(operands_end, at_);
    first_operand = std::min(first_operand, at_);
    move_operands();
    while (order_ == '\0' && at_ < count_ && is_operand(words_[at_])) operands_end = ++at_;
    if (at_ < count_ && std::strcmp(words_[at_], "--") != 0) return true;
    if (at_ < count_) ++at_, move_operands();
    at_ = first_operand;
    return false;
  }

  int complain(int which, const char* what, std::string_view given,
               bool lacks_value = false) const {
    __wrap_optopt = which;
    if (*letters_ == ':') return lacks_value ? ':' : '?';
    if (__wrap_opterr != 0) {
      std::fprintf(stderr, "%s: option '%.*s' %s\n", words_[0], static_cast<int>(given.size()),
                   given.data(), what);
    }
    return '?';
  }

  int read_letter() {
    char* const place = std::exchange(unread_letters, nullptr);
    const char* const rule = *place != ':' ? std::strchr(letters_, *place) : nullptr;
    const bool takes_value = rule != nullptr && rule[1] == ':';
    if (place[1] != '\0') (takes_value ? __wrap_optarg : unread_letters) = place + 1;
    if (unread_letters == nullptr) ++at_;
    if (rule == nullptr) return complain(*place, "is not known", {place, 1});
    if (takes_value && rule[2] != ':' && __wrap_optarg == nullptr) {
      if (at_ == count_) return complain(*place, "needs a value", {place, 1}, true);
      __wrap_optarg = words_[at_++];
    }
    return *place;
  }

  // A name may be shortened, as long as it means only one thing.
  const option* option_named(const char* text) const {
    const std::string_view name(text, std::strcspn(text, "="));
    const option* found = nullptr;
    bool is_ambiguous = false;
    for (const option* next = names_; next->name != nullptr; ++next) {
      if (next->name == name) return next;
      if (!std::string_view(next->name).starts_with(name)) continue;
      if (found == nullptr) found = next;
      is_ambiguous |=
          found->has_arg != next->has_arg || found->flag != next->flag || found->val != next->val;
    }
    return is_ambiguous ? nullptr : found;
  }

  int read_name(char* text) {
    const char* const word = words_[at_++];
    const option* const rule = option_named(text);
    if (rule == nullptr) return complain(0, "is not known", word);
    if (char* const sign = std::strchr(text, '=')) {
      if (rule->has_arg == no_argument) return complain(rule->val, "takes no value", word);
      __wrap_optarg = sign + 1;
    } else if (rule->has_arg == required_argument) {
      if (at_ == count_) return complain(rule->val, "needs a value", word, true);
      __wrap_optarg = words_[at_++];
    }
    if (index_ != nullptr) *index_ = static_cast<int>(rule - names_);
    return rule->flag != nullptr ? (*rule->flag = rule->val, 0) : rule->val;
  }

  int& at_ = __wrap_optind;
  int count_;
  char** words_;
  const char* letters_;
  const option* names_;
  int* index_;
  char order_ = '\0';
};

}  // namespace

extern "C" {

int __wrap_getopt_long(int count, char** words, const char* letters, const option* names,
                       int* index) {
  return OptionReader(count, words, letters, names, index).next(false);
}

int __wrap_getopt_long_only(int count, char** words, const char* letters, const option* names,
                            int* index) {
  return OptionReader(count, words, letters, names, index).next(true);
}

int __wrap_getopt(int count, char** words, const char* letters) {
  return __wrap_getopt_long(count, words, letters, nullptr, nullptr);
}

}  // extern "C"
}  // namespace tickrec::ingame
