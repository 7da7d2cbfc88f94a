#pragma once

#include "gateway/index/codec.hpp"
#include "gateway/index/mark_age.hpp"
#include "gateway/index/mark_codec.hpp"

namespace tickrec::gateway {

// The same for texts that differ only in case, or in how their accents are encoded.
std::string fold_case(std::string text);

// What a search by text looks through: folded, with a newline after each part.
std::string words_of(const Mark& mark);
// All else that a search may ask of a mark, unless its likeness tells.
Bytes details_of(const Mark& mark, const Run& run);

// Reads those, and only as far as it must. It borrows them.
class Details {
 public:
  explicit Details(BytesView bytes) : bytes_(bytes) {}

  BytesView session() const { return field(kSession); }
  BytesView build() const { return field(kBuild); }
  std::string_view tester() const { return field(kTester); }
  std::string_view room() const { return field(kRoom); }
  bool has_tag(std::string_view tag) const;
  // As Mark::fact(). Nothing, if only the mark itself can tell.
  std::optional<std::string_view> fact(std::string_view key) const;
  // False if the fact is a long one, and surely not that.
  bool may_have_fact(std::string_view key, std::string_view value) const;
  uint64_t bytes() const { return Decoder(field(kBytes)).take<uint64_t>(); }
  int64_t released_unix_ms() const { return Decoder(field(kReleased)).take<int64_t>(); }
  Dates dates(const Run& run) const;

 private:
  enum Field : uint8_t {
    kSession,
    kTester,
    kRoom,
    kBytes,
    kFacts,
    kTags,
    kBuild,
    kDates,
    kReleased
  };

  BytesView field(Field wanted) const {
    Decoder in(bytes_);
    for (int before = 0; before < wanted; ++before) in.take<BytesView>();
    return in.take<BytesView>();
  }

  BytesView bytes_;
};

// What a search reads in place of a mark. Its views last until the next card.
struct Card {
  MarkId id;
  GroupId group = kNoGroup;
  int64_t made_unix_ms = 0;
  std::string_view words;
  Details details{{}};
};

}  // namespace tickrec::gateway
