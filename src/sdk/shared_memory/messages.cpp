#include "sdk/shared_memory/messages.hpp"

#include <boost/pfr/core.hpp>

// Both ends of the link are on one machine and check each other's version, so a message is simply
// its fields in the order declared.
namespace tickrec::shared_memory {
namespace {

template <typename T>
concept Plain = std::is_trivially_copyable_v<T>;

void put(ByteWriter& out, const Plain auto& value) { out.fixed(value); }
void put(ByteWriter& out, const std::string& text) { out.sized(text); }
void put(ByteWriter& out, const std::vector<std::string>& texts) {
  out.varint(texts.size());
  for (const std::string& text : texts) out.sized(text);
}

template <Plain T>
void get(ByteReader& in, T& value) {
  value = in.fixed<T>();
}
void get(ByteReader& in, std::string& text) { text = in.sized(); }
void get(ByteReader& in, std::vector<std::string>& texts) {
  for (uint64_t left = in.varint(); left > 0; --left) texts.emplace_back(in.sized());
}

Bytes encode_fields(const auto& message) {
  Bytes bytes;
  ByteWriter out(bytes);
  boost::pfr::for_each_field(message, [&](const auto& field) { put(out, field); });
  return bytes;
}

template <typename Message>
Message decode_fields(BytesView bytes) {
  Message message;
  ByteReader in(bytes);
  boost::pfr::for_each_field(message, [&](auto& field) { get(in, field); });
  return message;
}

}  // namespace

Bytes encode(const SessionStart& start) { return encode_fields(start); }
Bytes encode(const Press& press) { return encode_fields(press); }
Bytes encode(const Answer& answer) { return encode_fields(answer); }
Bytes encode(const Ticket& ticket) { return encode_fields(ticket); }

SessionStart decode_session_start(BytesView bytes) { return decode_fields<SessionStart>(bytes); }
Press decode_press(BytesView bytes) { return decode_fields<Press>(bytes); }
Answer decode_answer(BytesView bytes) { return decode_fields<Answer>(bytes); }
Ticket decode_ticket(BytesView bytes) { return decode_fields<Ticket>(bytes); }

}  // namespace tickrec::shared_memory
