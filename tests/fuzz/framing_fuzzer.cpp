// A stream gives the same messages however it is cut up, and takes no more memory than it brings.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "net/framing.h"
#include "store/byte_stream.h"

namespace ferry::fuzz {
namespace {

// And whether the stream was Ferry's.
std::pair<std::vector<Bytes>, bool> messages_in(ByteView stream, size_t piece_bytes) {
  std::vector<Bytes> messages;
  FrameReader frames;
  for (size_t fed = 0; fed < stream.size();) {
    const ByteView piece = stream.subspan(fed, std::min(piece_bytes, stream.size() - fed));
    if (!frames.feed(piece, [&](ByteView message) { messages.push_back(copy_of(message)); }))
      return {messages, false};
    fed += piece.size();
    FERRY_ASSERT(frames.held_bytes() <= 2 * fed);
  }
  return {messages, true};
}

void attempt(ByteView input) {
  ByteReader reader(input);
  const size_t piece_bytes = 1 + reader.get<uint8_t>();
  FERRY_ASSERT(messages_in(reader.rest(), piece_bytes) == messages_in(reader.rest(), input.size()));
}

std::vector<Bytes> seeds() {
  Bytes input{2};
  append(input, bytes_of(kHello));
  for (const FrameLength length : {5, 0, 300}) {
    put(input, length);
    append(input, Bytes(length, 'x'));
  }
  return {input};
}

}  // namespace

const Target kTarget{attempt, seeds};

}  // namespace ferry::fuzz
