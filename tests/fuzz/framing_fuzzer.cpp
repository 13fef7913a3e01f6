// A stream gives the same messages however it is cut up, and takes no more memory than it brings.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "net/framing.h"
#include "net/link_tls.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

// And whether the stream was Ferry's.
std::pair<std::vector<Bytes>, bool> messages_in(ByteView stream, size_t piece_bytes) {
  FrameReader frames;
  std::vector<Bytes> messages;
  for (size_t fed = 0; fed < stream.size();) {
    const ByteView piece = stream.subspan(fed, std::min(piece_bytes, stream.size() - fed));
    if (!frames.feed(piece, [&](ByteView message) { messages.push_back(copy_of(message)); }))
      return {messages, false};
    fed += piece.size();
    FERRY_ASSERT(frames.held_bytes() <= 2 * fed);
  }
  return {messages, true};
}

// Whatever a stranger says to a listener with the farm's key, it is not answered, and none of it
// is passed on.
void expect_to_stay_a_stranger(ByteView stream, size_t piece_bytes) {
  static const LinkTls node({}, "node:1", {});
  const std::unique_ptr<TlsSession> session = node.accept();
  for (size_t fed = 0; fed < stream.size(); fed += piece_bytes) {
    Bytes answer;
    const ByteView piece = stream.subspan(fed, std::min(piece_bytes, stream.size() - fed));
    if (!session->receive(piece, answer, [](ByteView) -> bool { std::abort(); })) return;
    FERRY_ASSERT(answer.empty() && !session->has_keyed_hello());
    FERRY_ASSERT(session->held_bytes() <= TlsSession::kMaxClientHelloBytes);
  }
}

void attempt(ByteView input) {
  ByteReader reader(input);
  const size_t piece_bytes = 1 + reader.get<uint8_t>();
  const ByteView stream = reader.rest();
  FERRY_ASSERT(messages_in(stream, piece_bytes) == messages_in(stream, stream.size()));
  expect_to_stay_a_stranger(stream, piece_bytes);
}

std::vector<Bytes> seeds() {
  Bytes input{2};
  append(input, bytes_of(kHello));
  for (const FrameLength length : {5, 0, 300}) {
    put(input, length);
    append(input, Bytes(length, 'x'));
  }
  Bytes client_hello{255};
  LinkTls({1}, "stranger:1", {}).dial("node:1")->receive({}, client_hello, {});
  return {input, client_hello};
}

}  // namespace

const Target kTarget{attempt, seeds};

}  // namespace ferry::fuzz
