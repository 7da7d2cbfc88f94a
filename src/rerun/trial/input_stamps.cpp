#include "rerun/trial/input_stamps.hpp"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "tickrec/game.h"

namespace tickrec::rerun {
namespace {

using Field = InputStamps::Field;
using enum Field::Form;

// Of one client. Fewer may go up by chance.
constexpr uint64_t kFewestInputs = 8;
constexpr size_t kMostPlaces = 32;

// Empty if that input has no such field.
BytesView bytes_of(Field field, BytesView input) {
  constexpr BytesView kDigits = "0123456789";
  if (field.form != kDecimal)
    return field.place + field.bytes <= input.size() ? input.substr(field.place, field.bytes) : "";
  for (size_t number = 0;; ++number) {
    input.remove_prefix(std::min(input.find_first_of(kDigits), input.size()));
    const BytesView digits = input.substr(0, input.find_first_not_of(kDigits));
    if (number == field.place) return digits;
    input.remove_prefix(digits.size());
  }
}

size_t shift_of(Field field, size_t byte) {
  return 8 * (field.form == kLittleEndian ? byte : field.bytes - 1 - byte);
}

std::optional<uint64_t> read(Field field, BytesView input) {
  const BytesView bytes = bytes_of(field, input);
  if (bytes.empty()) return std::nullopt;
  uint64_t value = 0;
  if (field.form == kDecimal) {
    const auto parsed = std::from_chars(bytes.begin(), bytes.end(), value);
    return parsed.ec == std::errc() ? std::optional(value) : std::nullopt;
  }
  for (size_t byte = 0; byte < bytes.size(); ++byte)
    value |= uint64_t{static_cast<uint8_t>(bytes[byte])} << shift_of(field, byte);
  return value;
}

void write(Field field, uint64_t value, Bytes& input) {
  const BytesView old = bytes_of(field, input);
  Bytes bytes = field.form == kDecimal ? std::to_string(value) : Bytes();
  for (size_t byte = 0; byte < field.bytes; ++byte)
    bytes += static_cast<char>(value >> shift_of(field, byte));
  input.replace(old.data() - input.data(), old.size(), bytes);
}

std::vector<Field> possible_fields() {
  std::vector<Field> fields;
  for (size_t place = 0; place < kMostPlaces; ++place) fields.push_back({kDecimal, place, 0});
  for (const size_t bytes : {4, 2}) {
    for (const Field::Form form : {kLittleEndian, kBigEndian}) {
      for (size_t place = 0; place < kMostPlaces; ++place) fields.push_back({form, place, bytes});
    }
  }
  return fields;
}

// An input is text or it is not.
bool clash(Field one, Field other) {
  if (one.form == kDecimal || other.form == kDecimal) return one.form != other.form;
  return one.place < other.place + other.bytes && other.place < one.place + one.bytes;
}

}  // namespace

uint64_t InputStamps::Course::at(Step step, std::optional<uint64_t> previous) const {
  if (gap != 0) return previous ? *previous + gap : first;
  const uint64_t steps = std::max<uint64_t>(last_step - first_step, 1);
  const uint64_t by_time =
      first + (last - first) * (std::max(step, first_step) - first_step) / steps;
  return previous ? std::max(by_time, *previous + 1) : by_time;
}

uint64_t InputStamps::Stamp::rise() const {
  uint64_t sum = 0;
  for (const auto& [client, course] : courses) sum += course.last - course.first;
  return sum;
}

std::optional<InputStamps::Stamp> InputStamps::follow(Field field,
                                                      const std::deque<StepRecord>& recorded) {
  Stamp stamp{field};
  bool has_enough = false;
  for (const StepRecord& record : recorded | std::views::drop(1)) {
    for (const Action& action : unpack_actions(record.actions)) {
      if (action.kind != TICKREC_ACTION_INPUT) continue;
      const std::optional<uint64_t> value = read(field, action.data);
      Course& course = stamp.courses[action.client];
      if (!value || (course.count > 0 && *value <= course.last)) return std::nullopt;
      if (course.count == 0) course = {record.step, record.step, *value, *value};
      const uint64_t gap = *value - course.last;
      course.gap = course.count <= 1 || gap == course.gap ? gap : 0;
      course.last_step = record.step;
      course.last = *value;
      has_enough |= ++course.count >= kFewestInputs;
    }
  }
  return has_enough ? std::optional(std::move(stamp)) : std::nullopt;
}

// Bytes that straddle a number go up with it, but by more.
InputStamps::InputStamps(const std::deque<StepRecord>& recorded) {
  std::vector<Stamp> found;
  for (const Field field : possible_fields()) {
    if (auto stamp = follow(field, recorded)) found.push_back(*std::move(stamp));
  }
  std::ranges::stable_sort(found, {}, [](const Stamp& one) {
    return std::pair(one.field.form != kDecimal, one.rise());
  });
  for (Stamp& stamp : found) {
    const auto clashes = [&](const Stamp& kept) { return clash(kept.field, stamp.field); };
    if (std::ranges::none_of(stamps_, clashes)) stamps_.push_back(std::move(stamp));
  }
}

std::deque<StepRecord> InputStamps::renewed(std::deque<StepRecord> records) const {
  for (const auto& [field, courses] : stamps_) {
    std::map<uint32_t, std::optional<uint64_t>> given;
    for (StepRecord& record : records | std::views::drop(1)) {
      Bytes packed;
      for (Action action : unpack_actions(record.actions)) {
        Bytes input(action.data);
        const auto course = courses.find(action.client);
        if (action.kind == TICKREC_ACTION_INPUT && course != courses.end() && read(field, input)) {
          std::optional<uint64_t>& value = given[action.client];
          value = course->second.at(record.step, value);
          write(field, *value, input);
        }
        action.data = input;
        append_action(packed, action);
      }
      record.actions = std::move(packed);
    }
  }
  return records;
}

}  // namespace tickrec::rerun
