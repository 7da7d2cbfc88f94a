// Each of the processor's SHA instructions waits for the one before it, so one message leaves the
// unit half idle. OpenSSL has no call that takes several. Here their rounds take turns for as long
// as the shortest message lasts, and OpenSSL finishes each.
#include "format/sha256.hpp"

// The EVP interface spends milliseconds loading providers in every new process, and a re-run is
// one.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <immintrin.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace tickrec::format {
namespace {

// FIPS 180-4, 4.2.2: the first 32 bits of the fractions of the first 64 primes' cube roots.
constexpr std::array<uint32_t, 64> kRoundConstants = [] {
  std::array<uint32_t, 64> constants{};
  size_t found = 0;
  for (uint32_t number = 2; found < constants.size(); ++number) {
    uint32_t divisor = 2;
    while (number % divisor != 0) ++divisor;
    if (divisor < number) continue;
    __uint128_t root = 0;  // With 32 bits of fraction, and at most 3 before them.
    for (int bit = 34; bit >= 0; --bit) {
      const __uint128_t tried = root | __uint128_t{1} << bit;
      if (tried * tried * tried <= __uint128_t{number} << 96) root = tried;
    }
    constants[found++] = static_cast<uint32_t>(root);
  }
  return constants;
}();

// A message that is being hashed.
struct Message {
  explicit Message(BytesView content) : rest(content) { SHA256_Init(&context); }

  ObjectId finish() {
    std::array<char, SHA256_DIGEST_LENGTH> digest;
    SHA256_Update(&context, rest.data(), rest.size());
    SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
    return ObjectId({digest.data(), digest.size()});
  }

  SHA256_CTX context;
  BytesView rest;
};

// The hash's eight words, A to H, in the order that the instructions take them.
struct State {
  __m128i abef;
  __m128i cdgh;
};

State load_state(const SHA256_CTX& context) {
  const auto word = [&](size_t index) { return static_cast<int>(context.h[index]); };
  return {_mm_set_epi32(word(0), word(1), word(4), word(5)),
          _mm_set_epi32(word(2), word(3), word(6), word(7))};
}

// Notes that `bytes` of a new message have been hashed, and led to `state`.
void advance(Message& message, const State& state, uint64_t bytes) {
  const auto [f, e, b, a, h, g, d, c] = std::bit_cast<std::array<uint32_t, 8>>(state);
  std::ranges::copy(std::array{a, b, c, d, e, f, g, h}, message.context.h);
  message.context.Nl = static_cast<uint32_t>(8 * bytes);
  message.context.Nh = static_cast<uint32_t>(8 * bytes >> 32);
  message.rest.remove_prefix(bytes);
}

// A block's last sixteen words, oldest first.
struct Schedule {
  __m128i first, second, third, fourth;
};

// Hashes the whole blocks that all the messages have. The loops are unrolled so that their arrays
// can be registers.
template <size_t Count>
[[gnu::target("sha,ssse3")]] void hash_together(std::span<Message*, Count> messages) {
  const __m128i big_endian = _mm_set_epi8(12, 13, 14, 15, 8, 9, 10, 11, 4, 5, 6, 7, 0, 1, 2, 3);
  size_t bytes = SIZE_MAX;
  std::array<State, Count> states;
  for (size_t i = 0; i < Count; ++i) {
    bytes = std::min(bytes, messages[i]->rest.size() / SHA256_CBLOCK * SHA256_CBLOCK);
    states[i] = load_state(messages[i]->context);
  }
  for (size_t at = 0; at < bytes; at += SHA256_CBLOCK) {
    const std::array<State, Count> before = states;
    std::array<Schedule, Count> schedules{};
#pragma GCC unroll 16
    for (size_t round = 0; round < kRoundConstants.size(); round += 4) {
      const __m128i constants =
          _mm_loadu_si128(reinterpret_cast<const __m128i*>(&kRoundConstants[round]));
#pragma GCC unroll 4
      for (size_t i = 0; i < Count; ++i) {
        const auto [first, second, third, fourth] = schedules[i];
        __m128i words;
        if (4 * round < SHA256_CBLOCK) {
          const auto* input = reinterpret_cast<const __m128i*>(&messages[i]->rest[at + 4 * round]);
          words = _mm_shuffle_epi8(_mm_loadu_si128(input), big_endian);
        } else {
          words = _mm_sha256msg1_epu32(first, second);
          words = _mm_add_epi32(words, _mm_alignr_epi8(fourth, third, 4));
          words = _mm_sha256msg2_epu32(words, fourth);
        }
        schedules[i] = {second, third, fourth, words};
        const __m128i sums = _mm_add_epi32(words, constants);
        auto& [abef, cdgh] = states[i];
        cdgh = _mm_sha256rnds2_epu32(cdgh, abef, sums);
        abef = _mm_sha256rnds2_epu32(abef, cdgh, _mm_unpackhi_epi64(sums, sums));
      }
    }
#pragma GCC unroll 4
    for (size_t i = 0; i < Count; ++i) {
      states[i].abef = _mm_add_epi32(states[i].abef, before[i].abef);
      states[i].cdgh = _mm_add_epi32(states[i].cdgh, before[i].cdgh);
    }
  }
  for (size_t i = 0; i < Count; ++i) advance(*messages[i], states[i], bytes);
}

// In groups of `Count`, and what is left over in one smaller group.
template <size_t Count>
void hash_in_groups(std::span<Message*> messages) {
  for (; messages.size() >= Count; messages = messages.subspan(Count))
    hash_together(messages.first<Count>());
  if constexpr (Count > 2) hash_in_groups<Count - 1>(messages);
}

}  // namespace

ObjectId object_id(BytesView content) { return Message(content).finish(); }

std::vector<ObjectId> object_ids(std::span<const Bytes> contents) {
  std::vector<Message> messages(contents.begin(), contents.end());
  if (__builtin_cpu_supports("sha")) {
    std::vector<Message*> longest_first(messages.size());
    std::iota(longest_first.begin(), longest_first.end(), messages.data());
    std::ranges::sort(longest_first, std::greater(),
                      [](const Message* message) { return message->rest.size(); });
    hash_in_groups<kHashedTogether>(longest_first);
  }
  std::vector<ObjectId> ids(messages.size());
  std::ranges::transform(messages, ids.begin(), &Message::finish);
  return ids;
}

}  // namespace tickrec::format
