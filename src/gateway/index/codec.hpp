#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "base/step.hpp"
#include "os/loop.hpp"

// Both classes have the same calls, so one function that names a value's fields serves to write and
// to read it. A zero takes one byte. Only what this program has written may be read.
namespace tickrec::gateway {

class Encoder {
 public:
  static constexpr bool kReads = false;

  explicit Encoder(Bytes& out) : out_(out) {}

  template <typename... Fields>
  void operator()(const Fields&... fields) {
    (put(fields), ...);
  }
  template <typename... Flags>
  void flags(const Flags&... flags) {
    uint64_t bits = 0;
    ((bits = 2 * bits + (flags ? 1 : 0)), ...);
    put(bits);
  }
  template <typename Item, typename Fields>
  void each(const std::vector<Item>& items, Fields fields) {
    put(items.size());
    for (const Item& item : items) fields(item);
  }
  template <typename Item, typename Fields>
  void each(const std::optional<Item>& item, Fields fields) {
    put(item.has_value());
    if (item) fields(*item);
  }

 private:
  template <typename Number>
    requires std::is_integral_v<Number> || std::is_enum_v<Number>
  void put(Number number) {
    auto rest = static_cast<uint64_t>(number);
    for (; rest >= 0x80; rest >>= 7U) out_ += static_cast<char>(rest | 0x80U);
    out_ += static_cast<char>(rest);
  }
  void put(BytesView bytes) {
    put(bytes.size());
    out_ += bytes;
  }
  template <typename Tag, size_t Size>
  void put(const Id<Tag, Size>& id) {
    put(id.view().substr(0, id.view().find_last_not_of('\0') + 1));
  }
  void put(const google::protobuf::MessageLite& message) {
    const size_t size = message.ByteSizeLong();
    put(size);
    out_.resize(out_.size() + size);
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(out_.data()) + out_.size() -
                                            size);
  }
  void put(StepRange steps) { (*this)(steps.first.number(), steps.last.number()); }
  // One value's times are close together, so their first bits are the same.
  void put(os::Time time) {
    if (time == os::Time::min()) return put(0);
    const auto ticks = static_cast<uint64_t>(time.time_since_epoch().count());
    put((ticks ^ std::exchange(last_ticks_, ticks)) + 1);
  }
  template <typename Item>
  void put(const std::optional<Item>& item) {
    each(item, [this](const Item& value) { put(value); });
  }
  template <typename Item>
  void put(const std::shared_ptr<const Item>& item) {
    put(item != nullptr);
    if (item) put(*item);
  }

  Bytes& out_;
  uint64_t last_ticks_ = 0;
};

class Decoder {
 public:
  static constexpr bool kReads = true;

  explicit Decoder(BytesView in) : rest_(in) {}

  template <typename... Fields>
  void operator()(Fields&... fields) {
    (get(fields), ...);
  }
  template <typename... Flags>
  void flags(Flags&... flags) {
    const auto bits = take<uint64_t>();
    size_t place = sizeof...(flags);
    ((flags = (bits >> --place & 1U) != 0), ...);
  }
  template <typename Item, typename Fields>
  void each(std::vector<Item>& items, Fields fields) {
    items.resize(take<size_t>());
    for (Item& item : items) fields(item);
  }
  template <typename Item, typename Fields>
  void each(std::optional<Item>& item, Fields fields) {
    if (take<bool>()) fields(item.emplace());
  }
  template <typename Field>
  Field take() {
    Field field{};
    get(field);
    return field;
  }
  bool done() const { return rest_.empty(); }

 private:
  template <typename Number>
    requires std::is_integral_v<Number> || std::is_enum_v<Number>
  void get(Number& number) {
    uint64_t value = 0;
    for (unsigned shift = 0;; shift += 7) {
      TICKREC_ASSERT(!rest_.empty());
      const auto byte = static_cast<uint8_t>(rest_.front());
      rest_.remove_prefix(1);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) break;
    }
    number = static_cast<Number>(value);
  }
  void get(BytesView& bytes) {
    const auto size = take<size_t>();
    bytes = rest_.substr(0, size);
    rest_.remove_prefix(bytes.size());
  }
  void get(Bytes& bytes) { bytes = take<BytesView>(); }
  template <typename Tag, size_t Size>
  void get(Id<Tag, Size>& id) {
    std::array<char, Size> bytes{};
    take<BytesView>().copy(bytes.data(), Size);
    id = Id<Tag, Size>({bytes.data(), Size});
  }
  void get(google::protobuf::MessageLite& message) {
    const auto bytes = take<BytesView>();
    if (!bytes.empty()) message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  }
  void get(StepRange& steps) {
    steps.first = Step(take<uint64_t>());
    steps.last = Step(take<uint64_t>());
  }
  void get(os::Time& time) {
    const auto change = take<uint64_t>();
    time = change == 0 ? os::Time::min() : os::Time(os::Duration(last_ticks_ ^= change - 1));
  }
  template <typename Item>
  void get(std::optional<Item>& item) {
    each(item, [this](Item& value) { get(value); });
  }
  template <typename Item>
  void get(std::shared_ptr<const Item>& item) {
    if (take<bool>()) item = std::make_shared<Item>(take<Item>());
  }

  BytesView rest_;
  uint64_t last_ticks_ = 0;
};

}  // namespace tickrec::gateway
